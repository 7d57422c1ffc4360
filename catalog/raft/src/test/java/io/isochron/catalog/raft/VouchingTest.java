package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who must have heard of a run of member "b" in a new memory. A name is also an address. */
class VouchingTest {
  private record AllBut(String deaf) implements Network {
    @Override
    @SuppressWarnings("unchecked") // Only the news of a run is sent.
    public <Q, R> CompletableFuture<R> call(
        String address, Method<Q, R> method, Q request, Duration timeout) {
      return address.equals(deaf)
          ? CompletableFuture.failedFuture(SqlState.NODE_UNREACHABLE.error("cut off by the test"))
          : CompletableFuture.completedFuture((R) new MemberMethods.Told(Set.of(address)));
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}
  }

  /** A change may end either way, and the one that has not heard then makes a majority with it. */
  @ParameterizedTest
  @CsvSource({"abc, '', a", "bcd, abc, d", "bcd, abc, a", "abcd, abc, a", "abc, bc, a"})
  void oneThatCouldVouchAloneUnderEitherVotersMustHear(String current, String former, String deaf) {
    assertThatThrownBy(() -> announce(current, former, deaf)).hasMessageContaining(deaf + "]");
  }

  @ParameterizedTest
  @CsvSource({"abcde, '', e", "abcde, abcd, a", "abcd, abc, d", "ab, b, nobody", "b, '', nobody"})
  void anyOtherNeedNot(String current, String former, String deaf) {
    announce(current, former, deaf);
  }

  private static void announce(String current, String former, String deaf) {
    Voters voters = new Voters(1, members(current), members(former));
    Snapshot snapshot = new Snapshot(new Position(1, 1), voters, false, null);
    List<String> others = Members.without(List.copyOf(voters.all().keySet()), "b");
    new Vouching(new Peers(new AllBut(deaf), null), Optional::empty)
        .announce("b", new Gate.Verdict.Start(new RaftImage(1, snapshot, List.of()), others, null));
  }

  private static Map<String, String> members(String letters) {
    return letters
        .chars()
        .mapToObj(Character::toString)
        .collect(Collectors.toMap(it -> it, it -> it));
  }
}
