package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Sequences;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.schema.DataType;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountersTest {
  private Script script = new Script();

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
    assertThat(restoredAfter(0).sequences().counterOf(sequence).last()).isEqualTo(101_000_001);
  }

  /** Takes all the numbers that it can for some seconds, and returns the last. */
  private long drain(Sequence sequence, int seconds) {
    Command take = new Command.TakeNumbers(sequence, 0, Sequences.MOST_AT_ONCE);
    for (int second = 0; second < seconds; second++) {
      script.clock = script.clock.plusSeconds(1);
      assertThatThrownBy(() -> IntStream.range(0, 200).forEach(_ -> script.submit(take)))
          .hasMessageContaining("numbers a second");
    }
    return script.state().sequences().counterOf(sequence).last();
  }

  @Test
  void aSerialIsSkippedPastAllThatItCanGiveInTheLostTime() {
    Sequence sequence = create(DataType.INTEGER, Integer.MAX_VALUE);
    CatalogState restored = restoredAfter(601);
    assertThat(restored.sequences().inDoubt()).isEmpty();
    assertThat(drain(sequence, 600))
        .isBetween(245_000_000L, restored.sequences().counterOf(sequence).last() - 1);
  }

  @Test
  void aRecoveredSerialStaysBehindALaterRestoreOfTheSameLog() {
    Sequence sequence = create(DataType.INTEGER, Integer.MAX_VALUE);
    CatalogState restored = restoredAfter(70);
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, script.clock);
    script.log(new Request.Recover(List.of(), List.of(), List.of(), 0, now)).accepted();
    assertThat(drain(sequence, 60))
        .isBetween(110_000_000L, restored.sequences().counterOf(sequence).last() - 1);
  }

  @Test
  void aSerialThatCouldHaveGivenOutHalfOfItsRestStops() {
    Sequence sequence = create(DataType.INTEGER, Integer.MAX_VALUE);
    assertThat(restoredAfter(3600).sequences().inDoubt()).isEmpty();
    assertThat(restoredAfter(7200).sequences().inDoubt()).containsExactly("s");
    script.clock = script.clock.plusSeconds(30 * 86_400);
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, script.clock);
    script.log(new Request.Recover(List.of(), List.of(), List.of(), 0, now)).accepted();
    assertThatThrownBy(() -> script.submit(new Command.TakeNumbers(sequence, 0, 1)))
        .hasMessageContaining("run SELECT setval('\"public\".\"s\"', N)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSkipCoversALostSetvalOrRestartWithinTheBurst(boolean restarts) {
    Sequence made = create(DataType.INTEGER, Integer.MAX_VALUE);
    long skipped = restoredAfter(11).sequences().counterOf(made).last();
    script.submit(
        restarts
            ? new Command.As(
                "ada", new Command.AlterSequence(made, "s", made.options(), null, 90_000_000L))
            : new Command.SetCounter(made, 0, 90_000_000, true));
    assertThat(drain(script.state().sequences().byName().get("s"), 10))
        .isBetween(100_000_000L, skipped - 1);
  }

  @Test
  void anUnpacedSequenceGoesPastWhatAGatewayCouldTakeOrElseToItsEnd() {
    script = new Script(4);
    create(DataType.INTEGER, Integer.MAX_VALUE);
    IntFunction<List<Long>> after =
        seconds ->
            LostNumbers.unpaced(script.state(), Duration.ofSeconds(seconds)).values().stream()
                .map(Sequences.Counter::last)
                .toList();
    assertThat(after.apply(5)).isEmpty();
    assertThat(after.apply(30)).containsExactly(481_000_001L);
    assertThat(after.apply(90)).containsExactly((long) Integer.MAX_VALUE);
  }

  @Test
  void aWideSequenceIsNotPaced() {
    Sequence sequence = create(DataType.BIGINT, Long.MAX_VALUE);
    Command take = new Command.TakeNumbers(sequence, 0, Sequences.MOST_AT_ONCE);
    IntStream.range(0, 200).forEach(_ -> script.submit(take));
    assertThat(script.submit(take).answer()).isEqualTo(200_000_001);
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
