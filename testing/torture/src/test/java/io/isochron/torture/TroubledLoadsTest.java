package io.isochron.torture;

import org.junit.jupiter.api.Test;

class TroubledLoadsTest extends TortureRuns {
  @Test
  void noLoadStartsOverForOneLostOrSlowGateway() {
    assertPasses("--case=troubled-loads", SMALL_TABLE, FEW_READS);
  }

  @Test
  void aLoadOfSeveralTablesShowsWholeAndOnlyIfItIsSaved() {
    assertPasses("--case=checked-loads", "--seconds=1");
  }
}
