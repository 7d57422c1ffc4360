package io.isochron.torture;

import org.junit.jupiter.api.Test;

class StatementFaultsTest extends TortureRuns {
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
}
