package io.isochron.torture.history;

import static io.isochron.torture.history.Event.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.torture.history.Event.Outcome;
import io.isochron.torture.history.Event.Span;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each test plants one violation in a history that has none, or adds what only looks like one. */
class CheckerTest {
  private static final String T = "t";
  private static final String OLD = "1\t10\tn10é";
  private static final String NEW = "1\t20\tn20é";
  private static final Query KEY = new Query.Point(1);

  private final List<Event> events = new ArrayList<>();

  /** Delta 1 is acknowledged at time 20, and delta 2 at time 40. Each replaces key 1. */
  CheckerTest() {
    commit("a", 1, 10, new Change.Put(T, 1, 10), new Change.Put(T, 2, 15));
    commit("b", 2, 30, new Change.Put(T, 1, 25), new Change.Delete(T, 2), new Change.Put(T, 1, 20));
  }

  /** Takes its table at {@code start}, sends COMMIT 5 later, and has its answer after 5 more. */
  private void write(
      String label, Outcome outcome, long delta, long snapshot, long start, Change... changes) {
    var grant = new Event.Grant(T, new Span(start, start + 1));
    events.add(
        new Event.Write(
            label,
            List.of(changes),
            snapshot,
            List.of(grant),
            new Span(start + 5, start + 10),
            outcome,
            delta));
  }

  private void ledger(long delta, String label) {
    events.add(new Event.Delta(delta, Instant.ofEpochSecond(delta), label));
  }

  private void commit(String label, long delta, long start, Change... changes) {
    write(label, Outcome.COMMITTED, delta, NONE, start, changes);
    ledger(delta, label);
  }

  private void read(Query query, long asked, long start, long delta, String... lines) {
    events.add(
        new Event.Read(T, query, "row", asked, new Span(start, start + 2), delta, List.of(lines)));
  }

  private void fail(long asked, long start, String state) {
    events.add(new Event.Failure(T, asked, false, new Span(start, start + 2), state, ""));
  }

  private void assertBreaks(Rule... rules) {
    Verdict verdict = Checker.check(events);
    assertThat(verdict.broken())
        .as("%s", verdict.problems(Map.of()))
        .containsExactlyInAnyOrder(rules);
  }

  @Test
  void rightAnswersOfEveryKindPass() {
    commit("c", 3, 50, new Change.Increase(T, 0, 9), new Change.Patch(T, 3, 7));
    read(KEY, NONE, 37, 1, OLD);
    read(KEY, NONE, 37, 2, NEW);
    read(KEY, 1, 70, 1, OLD);
    read(new Query.Range(0, 9), NONE, 70, 3, "1\t21\tn20é", "3\t7\t\\N");
    read(new Query.Totals(), 1, 70, 1, "2\t25");
    read(new Query.Scan(), 2, 70, 2, Checksum.EMPTY.plus(NEW).line());
    read(new Query.Versions(1), 2, 70, 2, OLD + "\t1\t2", NEW + "\t2\t\\N");
    fail(NONE, 70, "55000");
    assertBreaks();
  }

  @Test
  void aMonotonicReadMayBeOldButNotOlderThanItsConnectionKnewOf() {
    events.add(new Event.Read(T, KEY, "row", NONE, new Span(70, 72), 1, List.of(OLD), 1));
    assertBreaks();
    events.add(new Event.Read(T, KEY, "row", NONE, new Span(80, 82), 1, List.of(OLD), 2));
    assertBreaks(Rule.NEVER_GOES_BACK);
  }

  @Test
  void theChecksumIsTheDocumentedOne() {
    Checksum sum =
        Checksum.EMPTY
            .plus("1\ta\\tb\t2027-01-05 11:00:00+00")
            .plus("2\t\t\\N")
            .plus("3\t\\N\t\\N");
    assertThat(sum.line()).isEqualTo("3\t6de2498598543c4bd9de9eabc2be2d4d");
  }

  @Test
  void aChecksumHasTheColumnsOfItsDelta() {
    commit("c", 3, 50, new Change.Alter(T, "ADD COLUMN spare TEXT DEFAULT 'x'", 1, "x"));
    commit("d", 4, 70, new Change.Alter(T, "DROP COLUMN spare", -1, "x"));
    String narrow = Checksum.EMPTY.plus(NEW).line();
    read(new Query.Check(), 2, 90, 2, narrow);
    read(new Query.Check(), 3, 90, 3, Checksum.EMPTY.plus(NEW + "\tx").line());
    read(new Query.Check(), 4, 90, 4, narrow);
    assertBreaks();
    read(new Query.Check(), 3, 90, 3, narrow);
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsAChangeThatIsMissingFromChanges() {
    Checksum upsert = Checksum.EMPTY.plus(NEW + "\t0");
    read(new Query.Changes(1), 2, 50, 2, upsert.plus("2\t\\N\t\\N\t1").line());
    assertBreaks();
    read(new Query.Changes(1), 2, 50, 2, upsert.line());
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsAWrongCountOfChangedRows() {
    commit(
        "c", 3, 50, new Change.Put(T, 2, 5), new Change.Increase(T, 0, 9), new Change.Count(T, 2));
    assertBreaks();
    commit("d", 4, 70, new Change.Delete(T, 2), new Change.Delete(T, 2), new Change.Count(T, 1));
    assertBreaks(Rule.COUNTS_ARE_EXACT);
  }

  @Test
  void anUnknownOutcomeMayGoEitherWay() {
    write("lost", Outcome.UNKNOWN, NONE, NONE, 50, new Change.Put(T, 1, 99));
    write("saved", Outcome.UNKNOWN, NONE, NONE, 70, new Change.Delete(T, 1));
    ledger(3, "saved");
    read(KEY, NONE, 90, 2, NEW);
    read(KEY, NONE, 95, 3);
    assertBreaks();
  }

  @Test
  void findsALostWrite() {
    write("c", Outcome.COMMITTED, 3, NONE, 50, new Change.Put(T, 1, 30));
    assertBreaks(Rule.ACKNOWLEDGED_IS_SAVED);
  }

  @Test
  void findsADeltaNumberUsedTwice() {
    write("c", Outcome.COMMITTED, 3, NONE, 50, new Change.Put(T, 1, 30));
    commit("d", 3, 70, new Change.Put(T, 1, 40));
    assertBreaks(Rule.ACKNOWLEDGED_IS_SAVED);
  }

  @Test
  void findsALostDeltaThatOnlyAReaderSaw() {
    read(KEY, NONE, 50, 3, NEW);
    assertBreaks(Rule.ACKNOWLEDGED_IS_SAVED);
  }

  @Test
  void findsALabelWronglyCalledCommitted() {
    write("c", Outcome.DUPLICATE, NONE, NONE, 50);
    assertBreaks(Rule.ACKNOWLEDGED_IS_SAVED);
  }

  @Test
  void findsARefusedWriteThatWasSaved() {
    write("c", Outcome.NOT_SAVED, NONE, NONE, 50, new Change.Put(T, 1, 30));
    ledger(3, "c");
    assertBreaks(Rule.REFUSED_IS_NOT_SAVED);
  }

  @Test
  void findsALabelThatCommittedAfterItWasAbsent() {
    events.add(new Event.Absent("b", 50));
    assertBreaks(Rule.REFUSED_IS_NOT_SAVED);
  }

  @Test
  void findsARetryThatLoadedTwice() {
    write("c", Outcome.UNKNOWN, NONE, NONE, 50, new Change.Put(T, 1, 30));
    ledger(3, "c");
    commit("c", 4, 70, new Change.Put(T, 1, 30));
    assertBreaks(Rule.LABEL_COMMITS_ONCE);
  }

  /** Delta 3 is acknowledged and read, and then lost. */
  private void loseDelta3(long next) {
    write("lost", Outcome.COMMITTED, 3, NONE, 50, new Change.Put(T, 1, 30));
    read(KEY, NONE, 62, 3, "1\t30\tn30é");
    events.add(new Event.Recovery(45, 70, 2, 2, next));
    ledger(next, "");
  }

  @Test
  void aRecoveryMayLoseWhatItsLogLackedIfThatIsRefusedFromThenOn() {
    loseDelta3(100);
    read(KEY, NONE, 80, 100, NEW);
    fail(3, 80, "72000");
    assertBreaks();
    read(KEY, 3, 80, 3, NEW);
    assertBreaks(Rule.NUMBER_NAMES_ONE_STATE);
  }

  @Test
  void findsARecoveryThatGivesOutANumberAgain() {
    loseDelta3(3);
    assertBreaks(Rule.NUMBER_NAMES_ONE_STATE, Rule.READ_IS_EXACT);
  }

  @Test
  void findsARecoveryThatLosesAWriteWhichItsLogHad() {
    write("early", Outcome.COMMITTED, 3, NONE, 50, new Change.Put(T, 1, 30));
    events.add(new Event.Recovery(65, 70, 2, 2, 100));
    ledger(100, "");
    assertBreaks(Rule.ACKNOWLEDGED_IS_SAVED);
  }

  @Test
  void findsAGapInTheDeltas() {
    ledger(4, "");
    assertBreaks(Rule.DELTAS_ARE_IN_SEQUENCE);
  }

  @Test
  void findsACommitTimeThatGoesBack() {
    events.add(new Event.Delta(3, Instant.EPOCH, ""));
    assertBreaks(Rule.DELTAS_ARE_IN_SEQUENCE);
  }

  @Test
  void findsAStagedRow() {
    write("c", Outcome.NOT_SAVED, NONE, NONE, 50, new Change.Put(T, 1, 30));
    read(KEY, NONE, 52, 2, "1\t30\tn30é");
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsTheWrongWinnerOfARepeatedKey() {
    read(KEY, NONE, 50, 2, "1\t25\tn25é");
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsAHalfAppliedDelta() {
    read(new Query.Totals(), NONE, 50, 2, "2\t35");
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsAnEngineThatSkippedADelta() {
    read(new Query.Check(), 2, 50, 2, Checksum.EMPTY.plus(OLD).line());
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsADoubledVersion() {
    read(new Query.Versions(1), NONE, 50, 2, OLD + "\t1\t2", OLD + "\t1\t2", NEW + "\t2\t\\N");
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsAVersionLostFromRetainedHistory() {
    read(new Query.Versions(1), NONE, 50, 2, NEW + "\t2\t\\N");
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsATransactionThatLeftItsDelta() {
    read(KEY, 1, 50, 2, NEW);
    assertBreaks(Rule.READ_IS_EXACT);
  }

  @Test
  void findsAReadOlderThanAnAcknowledgement() {
    read(KEY, NONE, 41, 1, OLD);
    assertBreaks(Rule.LATEST_IS_FRESH);
  }

  @Test
  void findsAReadOlderThanAnotherClientsRead() {
    read(KEY, NONE, 35, 2, NEW);
    read(KEY, NONE, 38, 1, OLD);
    assertBreaks(Rule.LATEST_IS_FRESH);
  }

  @Test
  void findsADeltaSeenBeforeItsCommitWasSent() {
    read(KEY, NONE, 32, 2, NEW);
    assertBreaks(Rule.WRITES_KEEP_REAL_ORDER);
  }

  @Test
  void findsTwoCommitsThatHeldOneTable() {
    commit("c", 3, 31, new Change.Put(T, 1, 30));
    assertBreaks(Rule.ONE_OPEN_WRITE);
  }

  @Test
  void findsARivalThatWasLetIn() {
    write("c", Outcome.NOT_SAVED, NONE, NONE, 32, new Change.Put(T, 1, 30));
    assertBreaks(Rule.ONE_OPEN_WRITE);
  }

  @Test
  void aWriteThatWasRolledBackMayBeOvertaken() {
    write("c", Outcome.NOT_SAVED, NONE, NONE, 28, new Change.Put(T, 1, 30));
    assertBreaks();
  }

  @Test
  void findsALostUpdate() {
    write("c", Outcome.COMMITTED, 3, 1, 50, new Change.Put(T, 1, 11));
    ledger(3, "c");
    assertBreaks(Rule.SNAPSHOT_ISOLATION);
  }

  @Test
  void aTruncationOfUnknownOutcomeMayHaveHappened() {
    events.add(new Event.Truncation(T, 2, new Span(50, 55), false));
    read(KEY, 1, 60, 1, OLD);
    fail(1, 70, "72000");
    read(new Query.Versions(1), NONE, 70, 2, NEW + "\t2\t\\N");
    assertBreaks();
  }

  @Test
  void findsAnAnswerFromTruncatedHistory() {
    events.add(new Event.Truncation(T, 2, new Span(50, 55), true));
    read(KEY, 1, 60, 1, OLD);
    assertBreaks(Rule.RETENTION_IS_EXACT);
  }

  @Test
  void aReadOfHistoryMayBeRefusedOnlyIfATruncationOvertakesIt() {
    events.add(new Event.Truncation(T, 2, new Span(50, 55), true));
    events.add(new Event.Failure(T, NONE, true, new Span(52, 58), "72000", ""));
    assertBreaks();
    events.add(new Event.Failure(T, NONE, true, new Span(60, 62), "72000", ""));
    assertBreaks(Rule.RETENTION_IS_EXACT);
  }

  @Test
  void findsRetainedHistoryRefused() {
    events.add(new Event.Truncation(T, 2, new Span(50, 55), true));
    fail(2, 60, "72000");
    assertBreaks(Rule.RETENTION_IS_EXACT);
  }

  @Test
  void findsAKnownDeltaCalledUnknown() {
    fail(2, 60, "22023");
    assertBreaks(Rule.ERRORS_ARE_DOCUMENTED);
  }

  @Test
  void aThinHistoryIsNoPass() {
    Verdict verdict = Checker.check(events);
    assertThat(verdict.problems(Map.of("writes committed", 2))).isEmpty();
    assertThat(verdict.problems(Map.of("point reads", 1)))
        .singleElement()
        .asString()
        .contains("too little");
  }
}
