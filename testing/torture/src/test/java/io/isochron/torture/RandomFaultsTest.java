package io.isochron.torture;

import org.junit.jupiter.api.Test;

class RandomFaultsTest extends TortureRuns {
  @Test
  void promisesHoldUnderEveryKindOfFault() {
    assertPasses("--seconds=60");
  }

  @Test
  void aTransactionThatDefinesAndLoadsTablesCommitsWholeOrLeavesNothing() {
    assertPasses("--case=migrations", "--seconds=20", "--faults=KILL,KILL_LEADER,RESTART_ALL");
  }

  @Test
  void aTableKeepsEveryDeltaThroughRebuildsRenamesAndSwaps() {
    assertPasses("--case=reshaping", "--seconds=15", "--faults=KILL,KILL_LEADER");
  }

  @Test
  void everyReceiptStaysAndVerifies() {
    assertPasses("--case=receipts", "--seconds=15", "--faults=KILL,KILL_LEADER");
  }

  @Test
  void eachRunOfABatchGivesItsOwnCountAndItsTransactionIsSavedWholeOrNotAtAll() {
    assertPasses("--case=batches", "--seconds=15", "--faults=KILL,KILL_LEADER");
  }

  @Test
  void noReadUnderALeaseMissesACommit() {
    assertPasses(
        "--case=leases",
        "--seconds=20",
        "--faults=PAUSE_GATEWAY,PARTITION,ISOLATE_LEADER,KILL_LEADER");
  }

  @Test
  void statementsThatCompeteForKeysLoseNoUpdateAndBreakNoConstraint() {
    assertPasses("--case=contention", "--seconds=15", "--faults=KILL,KILL_LEADER");
  }

  @Test
  void aPreparedWriteShowsWhatItSavesAndNoLateRowIsSaved() {
    assertPasses("--case=safe-loads", "--seconds=15", "--faults=KILL,KILL_LEADER");
  }

  @Test
  void promisesHoldWhileRealServersAreKilledPausedEmptiedAndSetBack() {
    assertPasses("--case=real-engines", "--seconds=0");
  }
}
