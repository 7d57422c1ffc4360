package io.isochron.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Visits every order of one read's looks at the beacons, among elections, commits, restarts and
 * changes of voters. A probe once confirmed member 0 as the leader of 0, 1 and 2, with 1's support.
 * Member 2 had led before. Raft is taken at its word: an entry commits at once on a majority that
 * knows no later term. The read has both their beacons, or one's beacon and the other's reply.
 */
class BeaconModelTest {
  private static final int MEMBERS = 4;
  private static final int LAST_TERM = 2;
  private static final int LAST_DELTA = 1;
  private static final int MOST_CHANGES = 2;

  /** Whose beacon is on the reader's machine. */
  enum Near {
    BOTH,
    LEADER,
    FOLLOWER,
    /** The follower's is read first, there or by a lookout, and then the leader's by a lookout. */
    FOLLOWER_AND_LOOKOUT
  }

  enum Bug {
    NONE,
    TERM_IS_SHOWN_AFTER_THE_VOTE,
    DELTA_IS_SHOWN_AFTER_IT_IS_TOLD,
    DELTA_IS_SHOWN_BEFORE_PROBES_HAVE_IT,
    ENDED_RUN_COUNTS,
    VOTERS_ARE_NOT_SHOWN,
    ONLY_THE_LEADER_IS_READ,
    DEPOSED_LEADER_TELLS,
    LEADER_TELLS_BEFORE_IT_HAS_APPLIED,
    PREVIEW_IS_TAKEN_AT_ONCE,
    INDEX_IS_READ_AFTER_THE_TERMS
  }

  private static final class World implements ModelChecker.State<World> {
    final Near near;
    final Bug bug;
    int[] term = {1, 1, 1, 0};
    int[] ledTerm = {1, 0, 0, 0};
    int[] published = new int[MEMBERS];
    int voters = 0b0111;
    int changes;
    int committed;
    int committedIn;

    /** The last delta that another gateway has replayed from a preview. */
    int prepared;

    /** The last delta that any client has been told of. */
    int told;

    // The beacons of the first runs of members 0 and 1.
    int[] shownTerm = {1, 1};
    int[] ended = {0, 0};
    int shownDelta;
    int shownChanges;

    // The read.
    int looks;
    int owed;
    int seen;
    int repliedIn = 1;
    int proven = -1;

    World(Near near, Bug bug) {
      this.near = near;
      this.bug = bug;
    }

    World with(Consumer<World> change) {
      World next = new World(near, bug);
      next.term = term.clone();
      next.ledTerm = ledTerm.clone();
      next.published = published.clone();
      next.voters = voters;
      next.changes = changes;
      next.committed = committed;
      next.committedIn = committedIn;
      next.prepared = prepared;
      next.told = told;
      next.shownTerm = shownTerm.clone();
      next.ended = ended.clone();
      next.shownDelta = shownDelta;
      next.shownChanges = shownChanges;
      next.looks = looks;
      next.owed = owed;
      next.seen = seen;
      next.repliedIn = repliedIn;
      next.proven = proven;
      change.accept(next);
      return next;
    }

    @Override
    public void forEachStep(BiConsumer<String, World> next) {
      // Beacons only rise, so a look that would fail now always will, and the read probes instead.
      if (proven >= 0 || !IntStream.rangeClosed(looks, 3).allMatch(this::mayPass)) {
        return;
      }
      for (int member = 0; member < MEMBERS; member++) {
        stepsOf(member, next);
        for (int group = 0; group < 1 << MEMBERS; group++) {
          if (has(group, member)
              && (group & ~voters) == 0
              && 2 * Integer.bitCount(group) > Integer.bitCount(voters)) {
            stepsWithMajority(member, group, next);
          }
        }
      }
      int taken = bug == Bug.PREVIEW_IS_TAKEN_AT_ONCE ? prepared : Math.min(prepared, shownDelta);
      next.accept("a gateway tells", with(it -> it.tell(taken)));
      if (bug == Bug.DELTA_IS_SHOWN_BEFORE_PROBES_HAVE_IT) {
        next.accept("0 shows", with(it -> it.shownDelta = committed));
      }
      if (passes(looks)) {
        next.accept("the read takes step " + looks, with(World::look));
      }
    }

    private void stepsOf(int member, BiConsumer<String, World> next) {
      if (published[member] < committed) {
        next.accept(member + " applies", with(it -> it.apply(member)));
        if (leads(member)) {
          next.accept(member + " previews", with(it -> it.prepared = published[member] + 1));
        }
      }
      if (leads(member) || (bug == Bug.DEPOSED_LEADER_TELLS && member == 2)) {
        int delta = bug == Bug.LEADER_TELLS_BEFORE_IT_HAS_APPLIED ? committed : published[member];
        next.accept(
            member + " tells",
            with(
                it -> {
                  if (member == 0 && bug != Bug.DELTA_IS_SHOWN_AFTER_IT_IS_TOLD) {
                    it.shownDelta = Math.max(shownDelta, published[0]);
                  }
                  it.tell(delta);
                }));
      }
      if (isRead(member)) {
        next.accept(
            member + " restarts",
            with(
                it -> {
                  it.ended[member] = 1;
                  it.ledTerm[member] = 0;
                }));
        next.accept(
            member + " shows what it has put off",
            with(
                it -> {
                  it.shownTerm[member] = term[member];
                  it.shownDelta = member == 0 ? published[0] : shownDelta;
                }));
      }
    }

    private void stepsWithMajority(int member, int group, BiConsumer<String, World> next) {
      int highest = highestTermIn(group);
      if (highest < LAST_TERM) {
        next.accept(
            member + " is elected",
            with(
                it -> {
                  it.hear(group, highest + 1);
                  it.ledTerm[member] = highest + 1;
                }));
      }
      if (!leads(member) || highest > term[member]) {
        return;
      }
      if (committed < LAST_DELTA) {
        next.accept(
            member + " commits",
            with(
                it -> {
                  it.hear(group, highest);
                  it.committed++;
                  it.committedIn = highest;
                }));
      }
      for (int other = 0; other < MEMBERS && changes < MOST_CHANGES; other++) {
        int changed = voters ^ 1 << other;
        next.accept(member + " changes the voters", with(it -> it.change(member, changed)));
      }
    }

    private static boolean has(int group, int member) {
      return (group >> member & 1) != 0;
    }

    private int highestTermIn(int group) {
      int highest = 0;
      for (int member = 0; member < MEMBERS; member++) {
        highest = Math.max(highest, has(group, member) ? term[member] : 0);
      }
      return highest;
    }

    private boolean leads(int member) {
      return ledTerm[member] > 0 && ledTerm[member] == term[member];
    }

    private boolean isRead(int member) {
      return member < ended.length && ended[member] == 0;
    }

    private void hear(int group, int later) {
      for (int member = 0; member < MEMBERS; member++) {
        if (has(group, member)) {
          term[member] = later;
          if (isRead(member) && bug != Bug.TERM_IS_SHOWN_AFTER_THE_VOTE) {
            shownTerm[member] = later;
          }
        }
      }
    }

    /** An entry comes with its leader's term. */
    private void apply(int member) {
      if (term[member] < committedIn) {
        hear(1 << member, committedIn);
      }
      published[member]++;
    }

    private void change(int leader, int changed) {
      voters = changed;
      changes++;
      if (leader == 0 && isRead(0) && bug != Bug.VOTERS_ARE_NOT_SHOWN) {
        shownChanges = changes;
      }
    }

    private void tell(int delta) {
      told = Math.max(told, delta);
    }

    /** The leader's reply names its voters of that moment, so it may pass later. */
    private boolean mayPass(int look) {
      return near == Near.FOLLOWER && look == 3 ? leads(0) : passes(look);
    }

    private boolean passes(int look) {
      boolean ignoresFollower = bug == Bug.ONLY_THE_LEADER_IS_READ;
      return switch (near) {
        case BOTH ->
            switch (look) {
              case 1 -> confirms(0);
              case 2 -> confirms(1) || ignoresFollower;
              case 3 -> shownChanges == 0;
              default -> true;
            };
        case LEADER ->
            switch (look) {
              case 1 -> confirms(0);
              case 2 -> shownChanges == 0;
              case 3 -> term[1] <= 1 || ignoresFollower;
              default -> true;
            };
        case FOLLOWER_AND_LOOKOUT ->
            switch (look) {
              case 0 -> confirms(1) || ignoresFollower;
              case 2 -> shownChanges == 0;
              case 3 -> confirms(0);
              default -> true;
            };
        case FOLLOWER ->
            switch (look) {
              case 1 -> confirms(1) || ignoresFollower;
              case 3 -> leads(0) && 2 * Integer.bitCount(voters & 0b11) > Integer.bitCount(voters);
              default -> true;
            };
      };
    }

    private boolean confirms(int member) {
      return shownTerm[member] <= 1 && (isRead(member) || bug == Bug.ENDED_RUN_COUNTS);
    }

    private void look() {
      owed = looks == 0 ? told : owed;
      if (near != Near.FOLLOWER) {
        int first = near == Near.FOLLOWER_AND_LOOKOUT ? 1 : 0;
        seen = looks == (bug == Bug.INDEX_IS_READ_AFTER_THE_TERMS ? 4 : first) ? shownDelta : seen;
      } else if (looks == 3) {
        seen = published[0];
        shownDelta = isRead(0) ? published[0] : shownDelta;
        repliedIn = term[0];
      }
      proven = looks == 4 ? seen : proven;
      looks++;
    }

    @Override
    public long fingerprint() {
      long hash = 0;
      int[] scalars = {
        voters,
        changes,
        committed,
        committedIn,
        prepared,
        told,
        shownDelta,
        shownChanges,
        looks,
        owed,
        seen,
        repliedIn,
        proven
      };
      for (int[] part : new int[][] {term, ledTerm, published, shownTerm, ended, scalars}) {
        for (int value : part) {
          hash = ModelChecker.mix(hash, value + 2L);
        }
      }
      return hash;
    }

    @Override
    public String broken() {
      if (leads(0) && term[1] == 1 && changes == 0 && published[0] < told) {
        return "a probe would miss a delta that a client was told of";
      }
      if (committedIn > repliedIn && proven > 0) {
        return "a read tells of a later leader's delta, which that one may not have published";
      }
      return proven >= 0 && proven < owed
          ? "a read misses a delta that a client was told of"
          : null;
    }

    @Override
    public String toString() {
      return "terms %s, published %s, told %d"
          .formatted(Arrays.toString(term), Arrays.toString(published), told);
    }
  }

  @ParameterizedTest
  @EnumSource
  void noReadMissesADeltaThatAClientWasToldOf(Near near) {
    ModelChecker.Result result = ModelChecker.check(new World(near, Bug.NONE));
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.states()).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void aPlantedBugIsFound(Bug bug) {
    assertThat(ModelChecker.check(new World(Near.BOTH, bug)).counterexample()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "LEADER, TERM_IS_SHOWN_AFTER_THE_VOTE",
    "LEADER, DELTA_IS_SHOWN_AFTER_IT_IS_TOLD",
    "LEADER, ENDED_RUN_COUNTS",
    "LEADER, VOTERS_ARE_NOT_SHOWN",
    "LEADER, ONLY_THE_LEADER_IS_READ",
    "LEADER, INDEX_IS_READ_AFTER_THE_TERMS",
    "FOLLOWER, TERM_IS_SHOWN_AFTER_THE_VOTE",
    "FOLLOWER, ENDED_RUN_COUNTS",
    "FOLLOWER, ONLY_THE_LEADER_IS_READ",
    "FOLLOWER_AND_LOOKOUT, ENDED_RUN_COUNTS",
    "FOLLOWER_AND_LOOKOUT, VOTERS_ARE_NOT_SHOWN",
    "FOLLOWER_AND_LOOKOUT, ONLY_THE_LEADER_IS_READ",
    "FOLLOWER_AND_LOOKOUT, INDEX_IS_READ_AFTER_THE_TERMS"
  })
  void aPlantedBugIsFoundWithOneBeaconAndAReply(Near near, Bug bug) {
    assertThat(ModelChecker.check(new World(near, bug)).counterexample()).isNotEmpty();
  }
}
