package io.isochron.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AskingMembersTest {
  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "OUTCOME_UNKNOWN"})
  void aMemberThatIsCutOffFromTheOthersIsPassedOver(SqlState cutOff, @TempDir Path folder) {
    try (PretendMembers members = new PretendMembers(folder, 2);
        Operator operator = new Operator(members.file)) {
      AtomicInteger wasted = new AtomicInteger();
      members
          .ports
          .getFirst()
          .serve(
              OperatorMethods.COPIES,
              _ -> {
                wasted.incrementAndGet();
                throw cutOff.error("no majority answered");
              });
      members
          .ports
          .getLast()
          .serve(OperatorMethods.COPIES, _ -> CompletableFuture.completedFuture(7L));

      assertThat(operator.ask(OperatorMethods.COPIES, "row-1")).isEqualTo(7);
      assertThat(operator.ask(OperatorMethods.COPIES, "row-1")).isEqualTo(7);
      assertThat(wasted).hasValueLessThan(2);
    }
  }
}
