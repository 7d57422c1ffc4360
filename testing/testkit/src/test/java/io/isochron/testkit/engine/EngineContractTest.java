package io.isochron.testkit.engine;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.engine.EngineProvider;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The contract passes a right engine, and fails each wrong one. */
class EngineContractTest extends EngineContract {
  private PlainEngine engine = new PlainEngine();

  @Override
  protected EngineProvider provider() {
    return engine;
  }

  @SuppressWarnings("JUnitMethodInvoked") // The tests themselves are under test.
  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aPlantedFaultIsFound(PlainEngine.Fault fault) {
    engine = new PlainEngine(fault);
    assertThatThrownBy(
            () -> {
              switch (fault) {
                case KEEPS_DROPPED_HISTORY -> droppedHistoryGivesItsSpaceBack();
                case SCANS_LAZILY -> aCursorOutlivesAppliesMergesAndDrops();
                case PUBLISHES_EARLY -> aStalledApplyShowsNothingAndHoldsUpNobody();
                case CHECKPOINTS_IN_TWO_STEPS -> aCrashAtAnyDiskOperationLosesNothingDurable();
                case VERIFIES_NOTHING -> aFlippedBitGivesTheRightAnswerOrDamaged();
                case LEAKS_A_HANDLE -> closingFreesEveryHandleAndWritesNothing();
                default -> smallRandomHistoriesGiveTheModelsAnswers();
              }
            })
        .hasMessageContaining("-Dseed=")
        .hasRootCauseInstanceOf(AssertionError.class);
  }
}
