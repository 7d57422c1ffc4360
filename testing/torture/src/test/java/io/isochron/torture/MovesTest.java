package io.isochron.torture;

import org.junit.jupiter.api.Test;

class MovesTest extends TortureRuns {
  @Test
  void historyMovesUnchangedPastALaggingEngineWhileNodesDie() {
    assertPasses("--case=history-moves");
  }

  @Test
  void aZoneIsLostWithItsDisksAndTheOthersHeal() {
    assertPasses("--case=zone-lost", "--seconds=0");
  }

  @Test
  void noNumberNamesTwoStatesThoughTheCatalogIsRecoveredFromAMemberThatWasDown() {
    assertPasses("--case=catalog-lost", "--seconds=0");
  }

  @Test
  void noReadFailsWhileNodesAreReplacedAndMovesOutliveTheirNodes() {
    assertPasses("--case=moves", SMALL_TABLE, FEW_READS);
  }
}
