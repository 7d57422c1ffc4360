package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Visits every order of one connection's statements, among commits by others and a feed that lags.
 * A proof is taken at its word, which {@link BeaconModelTest} checks.
 */
class ReadFloorModelTest {
  private static final int LAST_DELTA = 4;

  // The words of a state. The flags are 0 or 1.
  private static final int LATEST = 0;
  private static final int HEARD = 1;
  private static final int LOGGED_IN = 2;
  private static final int HAS_PROOF = 3;
  private static final int HIGHEST = 4;
  private static final int MIN_DELTA = 5;

  /** What the connection was promised, and whether a read has fallen short of it. */
  private static final int OWED = 6;

  private static final int FELL_SHORT = 7;

  enum Bug {
    NONE,
    LOGIN_WITHOUT_A_PROOF_COUNTS,
    OWN_COMMIT_IS_NOT_NOTED,
    DELTA_FROM_A_PROOF_IS_NOT_NOTED,
    DISCARD_FORGETS_THE_FLOOR,
    MIN_DELTA_IS_NOT_WAITED_FOR
  }

  private static final class World implements ModelChecker.State<World> {
    final Bug bug;
    final int[] at;

    World(Bug bug, int[] at) {
      this.bug = bug;
      this.at = at;
    }

    private World with(Consumer<int[]> change) {
      int[] next = at.clone();
      change.accept(next);
      return new World(bug, next);
    }

    @Override
    public void forEachStep(BiConsumer<String, World> next) {
      if (at[LATEST] < LAST_DELTA) {
        next.accept("another commits", with(it -> it[LATEST]++));
      }
      if (at[HEARD] < at[LATEST]) {
        next.accept("the gateway hears", with(it -> it[HEARD]++));
      }
      if (at[LOGGED_IN] == 0) {
        next.accept("a login with a proof", with(it -> logIn(it, true)));
        next.accept("a login without one", with(it -> logIn(it, false)));
        return;
      }
      next.accept("DISCARD ALL", with(this::discard));
      if (at[MIN_DELTA] < LAST_DELTA) {
        next.accept("min_delta rises", with(it -> it[MIN_DELTA]++));
      }
      if (at[HEARD] < at[MIN_DELTA] && bug != Bug.MIN_DELTA_IS_NOT_WAITED_FOR) {
        return;
      }
      if (at[LATEST] < LAST_DELTA) {
        next.accept("it commits", with(this::commit));
      }
      next.accept("a lookup with a proof", with(this::readProven));
      if (at[HAS_PROOF] == 1 && at[HEARD] >= at[HIGHEST]) {
        next.accept("a read without one", with(it -> read(it, it[HEARD], true)));
      }
    }

    private void logIn(int[] it, boolean proves) {
      it[LOGGED_IN] = 1;
      it[OWED] = it[LATEST];
      it[HEARD] = proves ? it[LATEST] : it[HEARD];
      it[HAS_PROOF] = proves || bug == Bug.LOGIN_WITHOUT_A_PROOF_COUNTS ? 1 : 0;
    }

    private void discard(int[] it) {
      it[MIN_DELTA] = 0;
      it[HIGHEST] = bug == Bug.DISCARD_FORGETS_THE_FLOOR ? 0 : it[HIGHEST];
    }

    /** A small commit is acknowledged before the gateway hears of it. */
    private void commit(int[] it) {
      it[OWED] = ++it[LATEST];
      it[HIGHEST] = bug == Bug.OWN_COMMIT_IS_NOT_NOTED ? it[HIGHEST] : it[LATEST];
    }

    /** It does not wait to hear of commits to other tables. */
    private void readProven(int[] it) {
      it[HAS_PROOF] = 1;
      read(it, it[LATEST], bug != Bug.DELTA_FROM_A_PROOF_IS_NOT_NOTED);
    }

    private static void read(int[] it, int delta, boolean notes) {
      it[FELL_SHORT] = delta < Math.max(it[OWED], it[MIN_DELTA]) ? 1 : 0;
      it[OWED] = delta;
      it[HIGHEST] = notes ? delta : it[HIGHEST];
    }

    @Override
    public long fingerprint() {
      return Arrays.stream(at)
          .asLongStream()
          .reduce(0, (hash, it) -> ModelChecker.mix(hash, it + 1));
    }

    @Override
    public String broken() {
      return at[FELL_SHORT] == 1 ? "a read is older than its connection was promised" : null;
    }

    @Override
    public String toString() {
      return Arrays.toString(at);
    }
  }

  private static ModelChecker.Result check(Bug bug) {
    return ModelChecker.check(new World(bug, new int[FELL_SHORT + 1]));
  }

  @Test
  void noReadIsOlderThanItsConnectionWasPromised() {
    ModelChecker.Result result = check(Bug.NONE);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.states()).isGreaterThan(200);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aPlantedBugIsFound(Bug bug) {
    assertThat(check(bug).counterexample()).isNotEmpty();
  }
}
