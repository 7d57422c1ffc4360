package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.raft.GateModel.Design;
import io.isochron.catalog.raft.VotersModel.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GateModelTest {
  private static final String LOST = "a committed entry was replaced";
  private static final String SPLIT = "two leaders in one term";
  private static final String ROUND = "raise a term, raise a term, end a round";
  private static final String LAST_ROUND = "raise a term, raise a term, pass behind the fence";

  /** {@code -Drestarts=2 -Delections=2} visits 40 million states, in some minutes and 2 GB. */
  @Test
  void noRunLosesAnEntryOrHasTwoLeadersInATerm() {
    int restarts = Integer.getInteger("restarts", 1);
    GateModel start =
        GateModel.start(Design.AS_BUILT, Integer.getInteger("elections", 2), restarts, restarts);
    ModelChecker.Result result = ModelChecker.check(start);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.states()).isGreaterThan(100_000);
  }

  @Test
  void withEveryMemberAnsweringTwoOldDisksLoseNothing() {
    GateModel start = GateModel.start(Design.TWO_OLD_DISKS_WITHOUT_ABSENCE, 2, 2, 2);
    assertThat(ModelChecker.check(start).counterexample()).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "NO_FENCE, 1",
    "THREE_REPLIES, 1",
    "LOGS_READ_FIRST, 1",
    "KEEPS_OWN_LOG, 1",
    "ONE_JUMP, 2",
    "TERM_NOT_STORED, 2"
  })
  void theSearchFindsAPlantedBug(Design design, int restarts) {
    assertThat(ModelChecker.check(GateModel.start(design, 2, restarts, 1)).counterexample())
        .last()
        .isIn(LOST, SPLIT);
  }

  /** Two fences that get no further than their own member leave that one two gaps ahead. */
  @Test
  void aJumpFromATermThatFewHaveStoredIsABug() {
    assertThat(
            endOf(
                GateModel.start(Design.JUMPS_AT_ONCE, 2, 3, 1),
                "restart, survey, restart, survey, pass with every member, stand, vote, roll back",
                "survey, elect",
                ROUND,
                LAST_ROUND,
                "stand, vote, elect"))
        .isEqualTo(SPLIT);
  }

  /** The limit that the manual states. */
  @Test
  void twoOldDisksAndAnAbsentMemberCanLoseAnEntry() {
    assertThat(
            endOf(
                GateModel.start(Design.TWO_OLD_DISKS, 2, 2, 2),
                "stand, vote, elect, append, append, roll back, roll back, survey",
                ROUND,
                ROUND,
                LAST_ROUND,
                "stand, vote, elect, append, append"))
        .isEqualTo(LOST);
  }

  /** {@code -Dentries=5 -Dstops=3} goes further. */
  @Test
  void oldDisksHideNoChangeOfVoters() {
    VotersModel start =
        VotersModel.start(
            Rule.AS_BUILT, Integer.getInteger("entries", 4), Integer.getInteger("stops", 2));
    ModelChecker.Result result = ModelChecker.check(start);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.states()).isGreaterThan(10_000);
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"AS_BUILT", "NO_SPARES_FOR_TWO_VOTERS"})
  void theSearchFindsAGateThatAsksTooFew(Rule rule) {
    assertThat(ModelChecker.check(VotersModel.start(rule, 4, 2)).counterexample())
        .last()
        .isEqualTo(LOST);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"AS_BUILT", "CLONED_MEMORY"})
  void aMemberThatGoesByItsMemoryLosesNothing(MemoryModel.Design design) {
    ModelChecker.Result result =
        ModelChecker.check(MemoryModel.start(design, 3, Integer.getInteger("restarts", 2)));

    assertThat(result.counterexample()).isEmpty();
    assertThat(result.states()).isGreaterThan(10_000);
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"AS_BUILT", "CLONED_MEMORY"})
  void theSearchFindsAMemoryThatProvesTooLittle(MemoryModel.Design design) {
    assertThat(ModelChecker.check(MemoryModel.start(design, 3, 2)).counterexample())
        .last()
        .isIn(LOST, SPLIT);
  }

  /** Both voters go back to before the third had its vote again. */
  @Test
  void twoVotersNeedTheSparesUnlessOneOfThemRuns() {
    List<String> steps =
        List.of(
            "demote",
            "append",
            "promote",
            "append",
            "roll back",
            "roll back",
            "pass",
            "pass",
            "elect");

    assertThat(
            ModelChecker.check(VotersModel.start(Rule.NO_SPARES_FOR_TWO_VOTERS, 5, 2), steps)
                .counterexample())
        .last()
        .isEqualTo(LOST);
  }

  private static String endOf(GateModel start, String... steps) {
    List<String> script = List.of(String.join(", ", steps).split(", "));
    return ModelChecker.check(start, script).counterexample().getLast();
  }
}
