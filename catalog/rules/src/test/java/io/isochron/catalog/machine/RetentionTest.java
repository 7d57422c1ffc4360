package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private final Script script = new Script();
  private final int table = script.create("t");

  RetentionTest() {
    IntStream.range(0, 9).forEach(_ -> script.write(table, 0));
  }

  private TableHistory history() {
    return script.state().tables().get(table).history();
  }

  private Command.Archive move(long after, long through) {
    ColdFile file =
        new ColdFile(
            after + "-" + through,
            0,
            1,
            1,
            0,
            new ColdFile.Extent(0, 1, 0),
            Bytes.EMPTY,
            Bytes.EMPTY,
            1,
            false);
    return new Command.Archive(
        table, history().epoch(), new ColdRange(after, through, List.of(file)));
  }

  private List<String> files() {
    return history().files().map(ColdFile::name).toList();
  }

  @Test
  void onlyTheFirstMoveOfAnEpochIsRecordedAndNoneOnceItHasEnded() {
    Command.Archive loser = move(0, 6);
    script.submit(move(0, 4));
    assertThat(script.refusal(loser).state()).isEqualTo(SqlState.ROLLED_BACK);
    Command.Archive late = move(4, 6);
    script.submit(new Command.EndEpoch(table, late.epoch()));
    assertThat(script.refusal(late).state()).isEqualTo(SqlState.ROLLED_BACK);
    assertThat(files()).containsExactly("0-4");
    assertThat(history().horizon()).isEqualTo(4);
    assertThat(script.state().lastDelta()).isEqualTo(10);
  }

  @Test
  void aMoveLeavesNoGapAndReplacesOnlyWholeRanges() {
    script.submit(move(0, 4));
    script.submit(move(4, 6));
    for (Command bad : List.of(move(7, 8), move(2, 6), move(0, 5), move(6, 11), move(6, 6))) {
      assertThat(script.refusal(bad).state()).isEqualTo(SqlState.INVALID_PARAMETER);
    }
    script.submit(new Command.RaiseFloor(table, 2));
    script.submit(move(2, 4));
    assertThat(files()).containsExactly("2-4", "4-6");
    assertThat(history().horizon()).isEqualTo(6);
  }

  @Test
  void aFloorOnlyRisesAndLetsGoOfTheRangesBelowIt() {
    script.submit(move(0, 4));
    script.submit(move(4, 6));
    script.submit(new Command.RaiseFloor(table, 4));
    script.submit(new Command.RaiseFloor(table, 3));
    assertThat(history().floor()).isEqualTo(4);
    assertThat(files()).containsExactly("4-6");
  }

  @Test
  void policiesSurviveASnapshot() {
    Command.SetPolicies set =
        new Command.SetPolicies(table, Age.parse("1000 deltas"), Age.parse(" 1 YEAR"));
    script.submit(set);
    script.restartFromSnapshot();
    assertThat(history().hotFor()).hasToString("1000 deltas");
    assertThat(history().retainFor()).hasToString("1 year");
  }

  @Test
  void aPolicyMakesAnEventAtMostOnceAnHour() {
    for (int floor = 2; floor < 9; floor++) {
      script.submit(new Command.RaiseFloor(table, floor));
      script.clock = script.clock.plus(Duration.ofMinutes(25));
    }
    assertThat(script.events)
        .allMatch(event -> event.user() == null)
        .extracting(event -> event.deed().detail().replaceAll("[^0-9]", ""))
        .containsExactly("2", "5", "8");
  }

  @Test
  void anEntryOfFormatOneMakesNoEvent() {
    Request truncate =
        script.request("gateway-1", new Command.As("ada", new Command.RaiseFloor(table, 3)));
    Step step =
        Rules.apply(script.state(), 1000, new Entry(script.clock, truncate, false), Labels.NONE);
    assertThat(step.state().tables().get(table).floor()).isEqualTo(3);
    assertThat(step.events()).isEmpty();
    assertThat(step.state().audit()).isEqualTo(script.state().audit());
  }
}
