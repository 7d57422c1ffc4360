package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.schema.DataType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CountersTest {
  private final Script script = new Script();

  private Sequence create(DataType type, long max) {
    Sequence.Options options = new Sequence.Options(type, 1, 1, 1, max, 1, false);
    script.submit(new Command.As("ada", new Command.CreateSequence("s", options, null)));
    return script.state().sequences().byName().get("s");
  }

  @Test
  void aRepeatedRequestGetsItsOwnNumbersAgainEvenAfterARestart() {
    Command take = new Command.TakeNumbers(create(DataType.BIGINT, Long.MAX_VALUE), 0, 10);
    Request.Submit request = script.request("gateway-1", take);
    assertThat(script.log(request).accepted().answer()).isEqualTo(1);
    script.restartFromSnapshot();
    assertThat(script.submit("gateway-2", take).answer()).isEqualTo(11);
    assertThat(script.log(request).accepted().answer()).isEqualTo(1);
    assertThat(script.submit(take).answer()).isEqualTo(21);
  }

  @Test
  void aRecoverySkipsMoreNumbersThanTheLostTimeCouldUse() {
    Sequence sequence = create(DataType.BIGINT, Long.MAX_VALUE);
    long hourLater = ChronoUnit.MICROS.between(Instant.EPOCH, script.clock.plusSeconds(3600));
    script.log(new Request.Recover(List.of(), List.of(), List.of(), 0, hourLater)).accepted();
    assertThat(script.state().sequences().counterOf(sequence).last())
        .isBetween(3600 * 15_000_000L, 1L << 53);
  }

  @Test
  void aRestoreSkipsNumbersButLeavesANarrowSequenceMostOfItsOwn() {
    Sequence sequence = create(DataType.INTEGER, Integer.MAX_VALUE);
    CatalogState restored = restoredAfter(0);
    assertThat(restored.sequences().counterOf(sequence).last())
        .isBetween(100_000_000L, 200_000_000L);
  }

  @Test
  void aSecondRestoreOfOneBackupPassesTheNumbersOfTheFirst() {
    Sequence sequence = create(DataType.BIGINT, Long.MAX_VALUE);
    assertThat(restoredAfter(120).sequences().counterOf(sequence).last())
        .isGreaterThan(restoredAfter(60).sequences().counterOf(sequence).last() + 60 * 15_000_000L);
  }

  @Test
  void aSequenceThatIsTooNarrowToSkipGivesNoNumberUntilItIsSet() {
    Sequence made = create(DataType.INTEGER, 99_999);
    assertThat(restoredAfter(0).sequences().inDoubt()).containsExactly("s");
    script.log(new Request.Recover(List.of(), List.of(), List.of(), 0, 1L << 50)).accepted();
    script.restartFromSnapshot();
    Sequence.Options wider = new Sequence.Options(DataType.INTEGER, 1, 1, 1, 999_999, 1, false);
    script.submit(new Command.As("ada", new Command.AlterSequence(made, "s", wider, null, null)));
    Sequence sequence = script.state().sequences().byName().get("s");
    Command take = new Command.TakeNumbers(sequence, 0, 1);
    assertThatThrownBy(() -> script.submit(take)).hasMessageContaining("too narrow");
    script.submit(new Command.SetCounter(sequence, 0, 10_001, true));
    assertThat(script.submit(take).answer()).isEqualTo(10_002);
  }

  @Test
  void oneThatHasRoomSkipsAHundredMillion() {
    Sequence sequence = create(DataType.INTEGER, 300_000_000);
    assertThat(restoredAfter(0).sequences().inDoubt()).isEmpty();
    assertThat(restoredAfter(0).sequences().counterOf(sequence).last()).isEqualTo(100_000_001);
  }

  private CatalogState restoredAfter(long seconds) {
    return RestoredState.skipping(
        RestoredState.of(
            script.state(),
            new UUID(3, 4),
            List.of(Script.node("row-1")),
            _ -> TableHistory.whole(null, null),
            _ -> true),
        ChronoUnit.MICROS.between(Instant.EPOCH, script.clock.plusSeconds(seconds)));
  }
}
