package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Visits every order of one gateway's requests for a lease on a table, among commits to it, an
 * election, and messages that are late or lost. A read may come at any moment, so the lease must
 * never be usable while the gateway's state lacks a commit. A proof of a term is taken at its word,
 * which {@link BeaconModelTest} checks.
 */
class LeaseModelTest {
  /** In ticks. Each clock counts down what is left of a wait. */
  private static final int LENGTH = 2;

  private static final int MOST_CHANGES = 2;
  private static final int MOST_REQUESTS = 2;

  // The log. Changes are counted from 1, and the second leader has replaced the first or not.
  private static final int LOGGED = 0;
  private static final int COMMITTED = 1;
  private static final int LEADER = 2;

  // The gateway.
  private static final int HEARD = 3;
  private static final int LEASE_LEFT = 4;
  private static final int LEASE_INDEX = 5;
  private static final int REQUESTS = 6;

  // Its request, which a newer one may not replace.
  private static final int PHASE = 7;
  private static final int REQUEST_LEFT = 8;
  private static final int GRANTER = 9;
  private static final int GRANTED_INDEX = 10;
  private static final int IS_OVERTAKEN = 11;

  // The books, two words each: one for each leader.
  private static final int HOLDING_LEFT = 12;
  private static final int REVOCATION = 14;
  private static final int APPLIED = 16;

  /** The second leader's wait, and whether a revocation has not yet ended the present holding. */
  private static final int INHERITED_LEFT = 18;

  private static final int IS_SAME_HOLDING = 19;

  private static final int NONE = 0;
  private static final int SENT = 1;
  private static final int ANSWERED = 2;
  private static final int CONFIRMED = 3;

  enum Bug {
    NONE,
    /** The gateway only trusts its last proof for a while. */
    COMMITS_DO_NOT_WAIT,
    A_SENT_REVOCATION_COUNTS,
    A_NEW_LEADER_DOES_NOT_WAIT,
    THE_TERM_IS_NOT_CONFIRMED,
    GRANTED_WHILE_A_CHANGE_IS_IN_FLIGHT,
    COUNTED_FROM_THE_REPLY,
    A_GRANT_OUTLIVES_THE_REVOCATION_THAT_OVERTOOK_IT,
    A_LATE_ANSWER_ENDS_A_LATER_GRANT,
    THE_STATE_MAY_BE_BEHIND_THE_GRANT,
    /** No bug, but what leases rest on. */
    THE_GATEWAYS_CLOCK_STOPS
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
      next.accept("time passes", with(it -> tick(it, true)));
      if (bug == Bug.THE_GATEWAYS_CLOCK_STOPS) {
        next.accept("time passes elsewhere", with(it -> tick(it, false)));
      }
      logSteps(next);
      requestSteps(next);
      for (int leader = 0; leader <= at[LEADER]; leader++) {
        revocationSteps(leader, next);
      }
    }

    private static void tick(int[] it, boolean atGateway) {
      for (int word : new int[] {HOLDING_LEFT, HOLDING_LEFT + 1, INHERITED_LEFT}) {
        it[word] = Math.max(0, it[word] - 1);
      }
      if (atGateway) {
        it[LEASE_LEFT] = Math.max(0, it[LEASE_LEFT] - 1);
        it[REQUEST_LEFT] = Math.max(0, it[REQUEST_LEFT] - 1);
      }
    }

    private void logSteps(BiConsumer<String, World> next) {
      int leader = at[LEADER];
      boolean isFree =
          bug == Bug.COMMITS_DO_NOT_WAIT
              || at[INHERITED_LEFT] == 0
                  && (at[HOLDING_LEFT + leader] == 0
                      || bug == Bug.A_SENT_REVOCATION_COUNTS && at[REVOCATION + leader] != NONE);
      if (isFree && at[LOGGED] < MOST_CHANGES) {
        next.accept("a change is logged", with(it -> it[LOGGED]++));
      }
      if (at[COMMITTED] < at[LOGGED]) {
        next.accept("it commits", with(it -> it[COMMITTED]++));
      }
      if (at[APPLIED + leader] < at[COMMITTED]) {
        next.accept("the leader applies it", with(it -> it[APPLIED + leader]++));
      }
      if (at[HEARD] < at[COMMITTED]) {
        next.accept("the gateway hears of it", with(it -> it[HEARD]++));
      }
      for (int kept = at[COMMITTED]; leader == 0 && kept <= at[LOGGED]; kept++) {
        int end = kept;
        next.accept("another leads, from change " + end, with(it -> elect(it, end)));
      }
    }

    /** It leads once it has committed and applied all that it has. */
    private void elect(int[] it, int end) {
      it[LEADER] = 1;
      it[LOGGED] = end;
      it[COMMITTED] = end;
      it[APPLIED + 1] = end;
      it[INHERITED_LEFT] = bug == Bug.A_NEW_LEADER_DOES_NOT_WAIT ? 0 : LENGTH;
    }

    private void requestSteps(BiConsumer<String, World> next) {
      if (at[PHASE] != NONE) {
        next.accept("the request is lost", with(it -> it[PHASE] = NONE));
      }
      if (at[PHASE] == NONE && at[REQUESTS] < MOST_REQUESTS) {
        next.accept("the gateway asks", with(World::ask));
      } else if (at[PHASE] == SENT) {
        for (int leader = 0; leader <= at[LEADER]; leader++) {
          int granter = leader;
          if (leader < at[LEADER]
              || at[APPLIED + leader] == at[LOGGED]
              || bug == Bug.GRANTED_WHILE_A_CHANGE_IS_IN_FLIGHT) {
            next.accept("leader " + leader + " grants", with(it -> grant(it, granter)));
          }
        }
      } else if (at[PHASE] == ANSWERED
          && (at[GRANTER] == at[LEADER] || bug == Bug.THE_TERM_IS_NOT_CONFIRMED)) {
        next.accept("its term is confirmed", with(it -> it[PHASE] = CONFIRMED));
      } else if (at[PHASE] == CONFIRMED) {
        next.accept("the grant arrives", with(this::receive));
      }
    }

    private static void ask(int[] it) {
      it[REQUESTS]++;
      it[PHASE] = SENT;
      it[REQUEST_LEFT] = LENGTH;
      it[IS_OVERTAKEN] = 0;
    }

    private static void grant(int[] it, int leader) {
      it[PHASE] = ANSWERED;
      it[GRANTER] = leader;
      it[GRANTED_INDEX] = it[APPLIED + leader];
      it[HOLDING_LEFT + leader] = LENGTH;
      it[IS_SAME_HOLDING + leader] = 0;
    }

    private void receive(int[] it) {
      it[PHASE] = NONE;
      if (it[IS_OVERTAKEN] == 0 || bug == Bug.A_GRANT_OUTLIVES_THE_REVOCATION_THAT_OVERTOOK_IT) {
        it[LEASE_LEFT] = bug == Bug.COUNTED_FROM_THE_REPLY ? LENGTH : it[REQUEST_LEFT];
        it[LEASE_INDEX] = bug == Bug.THE_STATE_MAY_BE_BEHIND_THE_GRANT ? 0 : it[GRANTED_INDEX];
      }
    }

    private void revocationSteps(int leader, BiConsumer<String, World> next) {
      int word = REVOCATION + leader;
      if (at[word] == NONE && at[HOLDING_LEFT + leader] > 0) {
        next.accept(
            "leader " + leader + " revokes",
            with(
                it -> {
                  it[word] = SENT;
                  it[IS_SAME_HOLDING + leader] = 1;
                }));
      } else if (at[word] == SENT) {
        next.accept(
            "the revocation arrives",
            with(
                it -> {
                  it[word] = ANSWERED;
                  it[LEASE_LEFT] = 0;
                  it[IS_OVERTAKEN] = 1;
                }));
      } else if (at[word] == ANSWERED) {
        next.accept(
            "its answer arrives",
            with(
                it -> {
                  it[word] = NONE;
                  if (it[IS_SAME_HOLDING + leader] == 1
                      || bug == Bug.A_LATE_ANSWER_ENDS_A_LATER_GRANT) {
                    it[HOLDING_LEFT + leader] = 0;
                  }
                }));
      }
      if (at[word] != NONE) {
        next.accept("the revocation is lost", with(it -> it[word] = NONE));
      }
    }

    @Override
    public long fingerprint() {
      return Arrays.stream(at)
          .asLongStream()
          .reduce(0, (hash, it) -> ModelChecker.mix(hash, it + 1));
    }

    @Override
    public String broken() {
      return at[LEASE_LEFT] > 0 && at[HEARD] >= at[LEASE_INDEX] && at[HEARD] < at[COMMITTED]
          ? "a read under the lease misses a commit"
          : null;
    }

    @Override
    public String toString() {
      return Arrays.toString(at);
    }
  }

  private static ModelChecker.Result check(Bug bug) {
    return ModelChecker.check(new World(bug, new int[IS_SAME_HOLDING + 2]));
  }

  @Test
  void noReadUnderALeaseMissesACommit() {
    ModelChecker.Result result = check(Bug.NONE);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.states()).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aPlantedBugIsFound(Bug bug) {
    assertThat(check(bug).counterexample()).isNotEmpty();
  }
}
