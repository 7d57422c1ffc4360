package io.isochron.torture;

import org.junit.jupiter.api.Test;

class DefinitionFaultsTest extends TortureRuns {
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
}
