package io.isochron.bench.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes. Each run fails unless its faults fired and its history keeps every promise. */
class TortureTest {
  private static final String SMALL_TABLE = "--rows=64000";
  private static final String FEW_READS = "--rate=200";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  private void assertPasses(String... options) {
    List<String> all = new ArrayList<>(List.of(options));
    all.add("--work=" + work);
    all.add("--port=" + Integer.getInteger("isochron.torture.port", 0));
    assertThat(Torture.run(all.toArray(String[]::new)))
        .as("the exit code; the output says why")
        .isZero();
  }

  @Test
  void promisesHoldUnderEveryKindOfFault() {
    assertPasses("--seconds=60");
  }

  @Test
  void aDeltaThatAnEngineHadHalfAppliedIsFinishedAfterItsCrash() {
    assertPasses("--case=half-applied", SMALL_TABLE, FEW_READS);
  }

  @Test
  void lookupsSeeADeltaWhileItsStageDrains() {
    assertPasses("--case=drain", SMALL_TABLE, FEW_READS);
  }

  @Test
  void theCommitEntryAloneDecidesADeadGatewaysWrite() {
    assertPasses("--case=gateway-at-commit");
  }

  @Test
  void aWriteCannotCommitWithoutTheRestOfADeadStream() {
    assertPasses("--case=joined-stream");
  }

  @Test
  void aWipedSealerDoesNotCountAsADisk() {
    assertPasses("--case=sealer-wiped");
  }

  @Test
  void historyMovesUnchangedPastALaggingEngineWhileNodesDie() {
    assertPasses("--case=history-moves");
  }

  @Test
  void promisesHoldWhileRealServersAreKilledPausedEmptiedAndSetBack() {
    assertPasses("--case=real-engines", "--seconds=0");
  }

  @Test
  void aDeposedLeaderGivesNoStaleDelta() {
    assertPasses("--case=deposed-leader");
  }
}
