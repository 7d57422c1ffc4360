package io.isochron.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.ColdRoom;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    for (Command bad : List.of(move(7, 8), move(2, 6), move(0, 5), move(6, 11), move(7, 7))) {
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
  void whatAPolicyTruncatesStaysStoredUntilItIsLetGoOrAUserTruncatesIt() {
    script.submit(move(0, 4));
    script.submit(move(4, 6));
    Age policy = Age.parse("1 delta");
    script.submit(new Command.SetPolicies(table, null, policy));
    script.submit(new Command.RaiseFloor(table, 8, policy));
    assertThat(history().floor()).isEqualTo(8);
    assertThat(files()).containsExactly("0-4", "4-6");
    assertThat(script.refusal(move(8, 9)).state()).isEqualTo(SqlState.INVALID_PARAMETER);

    script.submit(new Command.LetGo(table, 4));
    assertThat(files()).containsExactly("4-6");
    script.submit(new Command.RaiseFloor(table, 7));
    assertThat(files()).isEmpty();
    script.submit(new Command.LetGo(table, 10));
    assertThat(history().keptHot()).isEqualTo(8);
  }

  private Command.Archive move(long after, long through, int files) {
    Command.Archive one = move(after, through);
    List<ColdFile> many = Collections.nCopies(files, one.range().files().getFirst());
    return new Command.Archive(table, one.epoch(), one.range().withFiles(many));
  }

  @Test
  void aMoveInPartsTakesEffectWithItsLastAndMixesWithNoOther() {
    script.submit(new Command.ArchivePart(move(0, 4, 2), 1, 0, false));
    script.submit(new Command.ArchivePart(move(0, 6, 5), 2, 0, false));
    assertThat(files()).isEmpty();
    assertThat(history().horizon()).isZero();
    assertThat(script.refusal(new Command.ArchivePart(move(0, 4, 1), 1, 3, true)).state())
        .isEqualTo(SqlState.INVALID_PARAMETER);
    Command loser = new Command.ArchivePart(move(0, 6, 1), 2, 5, true);

    script.submit(new Command.ArchivePart(move(0, 4, 1), 1, 2, true));

    assertThat(files()).containsExactly("0-4", "0-4", "0-4");
    assertThat(script.refusal(loser).state()).isEqualTo(SqlState.ROLLED_BACK);
    assertThat(history().arriving()).isEmpty();
  }

  /** A new range, a rewritten one and a snapshot, each of more than any one entry can hold. */
  @ParameterizedTest
  @CsvSource({"4, 6", "0, 4", "4, 4"})
  void theLastPartOfAMoveDoesNotLogTheOthersAgain(long after, long through) {
    List.copyOf(script.state().nodes().keySet()).forEach(node -> script.start(node, 1L << 30));
    script.submit(move(0, 4));
    long epoch = through > 4 ? history().epoch() : history().compactionEpoch();
    Random random = new Random(1);
    List<ColdFile> all = new ArrayList<>();

    for (int part = 1; part <= 12; part++) {
      int before = all.size();
      for (int left = 400; left > 0; left--) {
        byte[][] keys = new byte[2][1000];
        random.nextBytes(keys[0]);
        random.nextBytes(keys[1]);
        var index = new ColdFile.Extent(0, 1, 0);
        all.add(new ColdFile("f" + all.size(), 0, 1, 1, 0, index, keys[0], keys[1], 1, false));
      }
      var some = new ColdRange(after, through, List.copyOf(all.subList(before, all.size())));
      var archive = new Command.Archive(table, epoch, some);
      script.submit(new Command.ArchivePart(archive, -7, before, part == 12));
    }

    assertThat(history().files().map(ColdFile::name).filter(name -> name.startsWith("f")))
        .containsExactlyElementsOf(all.stream().map(ColdFile::name).toList());
  }

  @Test
  void aFullListOfColdFilesRefusesMovesAndStillTakesRewrites() {
    script.start("gateway-1", 32_000_000);
    script.submit(move(0, 4, 20_000));
    assertThat(script.refusal(move(4, 6)).state()).isEqualTo(SqlState.OUT_OF_MEMORY);
    assertThat(script.refusal(new Command.ArchivePart(move(0, 4, 20_000), 1, 0, false)).state())
        .isEqualTo(SqlState.OUT_OF_MEMORY);
    script.submit(move(0, 4, 10));
    script.submit(move(4, 6));
    assertThat(history().horizon()).isEqualTo(6);
  }

  private Command.ListFiles listing(String name) {
    ColdRange range = history().cold().getLast();
    ColdListing listing = ColdListing.of(name, history().epoch(), new byte[1], 0, range.files());
    return new Command.ListFiles(table, history().epoch(), range.through(), List.of(listing));
  }

  @Test
  void theCatalogCanListSevenYearsOfKestrelsColdFiles() {
    List.copyOf(script.state().nodes().keySet()).forEach(node -> script.start(node, 64L << 30));
    script.submit(move(0, 4, 64));
    script.submit(listing("x".repeat(80)));
    script.restartFromSnapshot();
    assertThat(history().sum(ColdRange::fileCount)).isEqualTo(64);

    // At worst each load, one in two minutes, is moved alone and never joined to another.
    long ranges = 720L * 365 * 7;
    ColdRoom list = ColdRoom.of(script.state());
    assertThat(list.room()).isGreaterThan(ranges * list.used());
  }

  @Test
  void listingsReplaceOnlyTheFilesThatTheyWereMadeOfAndOnlyInTheirEpoch() {
    script.submit(move(0, 4, 3));
    Command.ListFiles late = listing("late");
    script.submit(new Command.EndEpoch(table, late.epoch()));
    Command.ListFiles right = listing("right");
    ColdListing tooFew = ColdListing.of("few", 2, new byte[1], 0, move(0, 4, 2).range().files());
    ColdListing others = ColdListing.of("others", 2, new byte[1], 0, move(1, 4, 3).range().files());
    for (Command bad :
        List.of(
            late,
            new Command.ListFiles(table, right.epoch(), 4, List.of(tooFew)),
            new Command.ListFiles(table, right.epoch(), 4, List.of(others)))) {
      assertThat(script.refusal(bad).state()).isEqualTo(SqlState.ROLLED_BACK);
    }
    script.submit(new Command.MarkColdFile(table, "0-4", true));
    assertThat(script.refusal(right).state()).isEqualTo(SqlState.ROLLED_BACK);
    script.submit(new Command.MarkColdFile(table, "0-4", false));
    Command.Archive underWay = move(4, 6);

    script.submit(right);

    assertThat(script.refusal(right).state()).isEqualTo(SqlState.ROLLED_BACK);
    script.submit(underWay);
    assertThat(history().cold().stream().flatMap(ColdRange::names)).containsExactly("right", "4-6");
    assertThat(history().sum(ColdRange::rows)).isEqualTo(4);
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
        .extracting(event -> event.action().detail().replaceAll("[^0-9]", ""))
        .containsExactly("2", "5", "8");
  }

  @Test
  void anEntryOfFormatOneMakesNoEvent() {
    Request truncate =
        script.request("gateway-1", new Command.As("ada", new Command.RaiseFloor(table, 3)));
    Step step =
        io.isochron.catalog.format4.Rules.apply(
            script.state(), 1000, new Entry(script.clock, truncate, false, 0, 0), Labels.NONE);
    assertThat(step.state().tables().get(table).floor()).isEqualTo(3);
    assertThat(step.events()).isEmpty();
    assertThat(step.state().audit()).isEqualTo(script.state().audit());
  }
}
