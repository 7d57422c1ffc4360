package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Visits every order of one read's looks at where the logs of members 0 and 1 end, among elections,
 * appends, truncations and restarts. The reader knows that entry 0 has committed, and takes it for
 * the last. The looks check no term, which makes the real ones only stricter.
 */
class LogEndModelTest {
  private static final int MEMBERS = 3;
  private static final int LAST_TERM = 3;

  enum Bug {
    NONE,
    ENTRY_IS_SHOWN_AFTER_IT_IS_ACKNOWLEDGED,
    LEADER_DOES_NOT_SHOW_WHAT_IT_SENDS,
    NEW_RUN_DOES_NOT_SHOW_ITS_LOG,
    ENDED_RUN_COUNTS,
    ONE_LOG_IS_ENOUGH
  }

  private static final class World implements ModelChecker.State<World> {
    final Bug bug;
    int[] term = {1, 1, 1};
    int leader = 2;

    /** The term of each log's entry 1, or 0 if it has none. */
    int[] logged = new int[MEMBERS];

    /** Whether each member's first run, and its second, shows entry 1. */
    int[] shown = new int[2 * MEMBERS];

    int[] run = new int[MEMBERS];

    /** The runs whose beacons the reader knows. */
    int[] known = new int[MEMBERS];

    boolean isTold;
    boolean isOwed;
    int looks;

    World(Bug bug) {
      this.bug = bug;
    }

    World with(Consumer<World> change) {
      World next = new World(bug);
      next.term = term.clone();
      next.leader = leader;
      next.logged = logged.clone();
      next.shown = shown.clone();
      next.run = run.clone();
      next.known = known.clone();
      next.isTold = isTold;
      next.isOwed = isOwed;
      next.looks = looks;
      change.accept(next);
      return next;
    }

    @Override
    public void forEachStep(BiConsumer<String, World> next) {
      for (int member = 0; member < MEMBERS; member++) {
        stepsOf(member, next);
      }
      if (leader >= 0 && logged[leader] == 0) {
        next.accept("the leader logs", with(it -> it.logged[leader] = term[leader]));
      }
      if (looks < 5 && passes()) {
        next.accept("the read takes step " + looks, with(World::look));
      }
    }

    private void stepsOf(int member, BiConsumer<String, World> next) {
      if (run[member] == 0) {
        next.accept(member + " restarts", with(it -> it.restart(member)));
      } else if (looks == 0) {
        next.accept("the reader finds " + member, with(it -> it.known[member] = 1));
      }
      if (logged[member] > 0 && bug == Bug.ENTRY_IS_SHOWN_AFTER_IT_IS_ACKNOWLEDGED) {
        next.accept(member + " shows what it has put off", with(it -> it.show(member)));
      }
      if (leader >= 0 && member != leader && term[member] <= term[leader]) {
        next.accept(member + " follows", with(it -> it.follow(member)));
      }
      for (int voter = 0; voter < MEMBERS; voter++) {
        int other = voter;
        int later = Math.max(term[member], term[voter]) + 1;
        if (voter != member && later <= LAST_TERM && logged[member] >= logged[voter]) {
          next.accept(
              member + " is elected",
              with(
                  it -> {
                    it.term[member] = later;
                    it.term[other] = later;
                    it.leader = member;
                  }));
        }
      }
    }

    private void restart(int member) {
      run[member] = 1;
      leader = leader == member ? -1 : leader;
      if (logged[member] > 0 && bug != Bug.NEW_RUN_DOES_NOT_SHOW_ITS_LOG) {
        show(member);
      }
    }

    /**
     * With the leader that is a majority, so an entry of its term commits, and a client is told.
     */
    private void follow(int member) {
      term[member] = term[leader];
      logged[member] = logged[leader];
      if (logged[leader] > 0) {
        if (bug != Bug.LEADER_DOES_NOT_SHOW_WHAT_IT_SENDS) {
          show(leader);
        }
        if (bug != Bug.ENTRY_IS_SHOWN_AFTER_IT_IS_ACKNOWLEDGED) {
          show(member);
        }
        isTold |= logged[leader] == term[leader];
      }
    }

    private void show(int member) {
      shown[2 * member + run[member]] = 1;
    }

    /** Step 0 begins the read. Then it takes each beacon's word, and checks that its run lives. */
    private boolean passes() {
      int member = (looks - 1) / 2;
      if (looks == 0 || (member == 1 && bug == Bug.ONE_LOG_IS_ENOUGH)) {
        return true;
      }
      return looks % 2 == 1
          ? shown[2 * member + known[member]] == 0
          : known[member] == run[member] || bug == Bug.ENDED_RUN_COUNTS;
    }

    private void look() {
      isOwed = looks++ == 0 ? isTold : isOwed;
    }

    @Override
    public long fingerprint() {
      long hash = 0;
      int[] scalars = {leader, isTold ? 1 : 0, isOwed ? 1 : 0, looks};
      for (int[] part : new int[][] {term, logged, shown, run, known, scalars}) {
        for (int value : part) {
          hash = ModelChecker.mix(hash, value + 2L);
        }
      }
      return hash;
    }

    @Override
    public String broken() {
      return looks == 5 && isOwed ? "a read misses an entry that a client was told of" : null;
    }

    @Override
    public String toString() {
      return "terms %s, logs %s".formatted(Arrays.toString(term), Arrays.toString(logged));
    }
  }

  @Test
  void noReadMissesAnEntryThatAClientWasToldOf() {
    ModelChecker.Result result = ModelChecker.check(new World(Bug.NONE));
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.states()).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aPlantedBugIsFound(Bug bug) {
    assertThat(ModelChecker.check(new World(bug)).counterexample()).isNotEmpty();
  }
}
