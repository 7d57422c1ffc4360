package io.isochron.catalog.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One state of three voters, two more members that may take their votes, and whom a gate asks.
 * Those two are spares, or are added by hand and so listed in {@code cluster.yaml}.
 *
 * <p>An election is one step, and so is an entry with its way to some followers; {@link GateModel}
 * has the races within those. Any disk may go back to the first entry, or to when there were two
 * voters, unless it is the last that holds a committed one. Sets of members are bits.
 *
 * @param entries how many may still be logged, as with {@code stops}
 * @param committed the last entry that has
 */
record VotersModel(
    Rule rule, List<Member> members, int entries, int stops, Entry committed, String broken)
    implements ModelChecker.State<VotersModel> {
  private static final int MEMBERS = 5;
  private static final int ALL = (1 << MEMBERS) - 1;
  private static final Entry FIRST = new Entry(null, 0, 0, 0b111, 0b111, 0);

  /** Whom a gate without a leader waits for, besides the voters of the logs that it hears of. */
  enum Rule {
    AS_BUILT,
    SPARES_IF_A_VOTER_IS_EMPTY,
    /** It takes a voter that has never stopped for proof that the voters are the same. */
    SPARES_IF_NO_VOTER_RUNS,
    ALL_BUT_ONE_SPARE,
    /** It does without the spares if there are two voters, though neither runs. */
    NO_SPARES_FOR_TWO_VOTERS,
    /** It overlooks the members of {@code cluster.yaml}. */
    ONLY_THOSE_OF_THE_LOGS
  }

  /**
   * The last entry of a log.
   *
   * @param former the voters that are being replaced, or else the same as {@code voters}
   * @param id tells apart entries that old disks let have the same term and index
   */
  record Entry(Entry before, int term, int index, int voters, int former, long id) {
    Entry then(int nextTerm, int nextVoters, int nextFormer, int serial) {
      long parts = ((nextTerm * 64L + serial) * 64 + nextVoters) * 64 + nextFormer;
      return new Entry(
          this, nextTerm, index + 1, nextVoters, nextFormer, ModelChecker.mix(id, parts));
    }

    boolean holds(Entry other) {
      return index > other.index ? before.holds(other) : id == other.id;
    }

    boolean isBehind(Entry other) {
      return term != other.term ? term < other.term : index < other.index;
    }

    int all() {
      return voters | former;
    }

    boolean isCarriedBy(int some) {
      return Integer.bitCount(some & voters) >= 2 && Integer.bitCount(some & former) >= 2;
    }
  }

  /** A member, whose log is null if it has none. */
  record Member(boolean runs, boolean leads, int term, Entry log) {
    static final Member EMPTY = new Member(false, false, 0, null);

    boolean holds(Entry entry) {
      return log != null && log.holds(entry);
    }
  }

  static VotersModel start(Rule rule, int entries, int stops) {
    List<Member> members =
        IntStream.range(0, MEMBERS)
            .mapToObj(i -> has(FIRST.voters, i) ? new Member(true, i == 0, 0, FIRST) : Member.EMPTY)
            .toList();
    return new VotersModel(rule, members, entries, stops, FIRST, null);
  }

  @Override
  public void forEachStep(BiConsumer<String, VotersModel> next) {
    for (int i = 0; i < MEMBERS; i++) {
      stop(i, next);
      if (!at(i).runs) {
        passWithoutLeader(i, next);
      } else if (entries > 0 && at(i).leads) {
        lead(i, next);
      } else if (entries > 0 && has(at(i).log.all(), i)) {
        stand(i, next);
      }
    }
  }

  private void stop(int i, BiConsumer<String, VotersModel> next) {
    Member was = at(i);
    if (stops == 0 || was.log == null) {
      return;
    }
    VotersModel spent = new VotersModel(rule, members, entries, stops - 1, committed, broken);
    next.accept("stop", spent.with(i, new Member(false, false, was.term, was.log)));
    if ((those(j -> at(j).holds(committed)) & ~(1 << i)) != 0) {
      Member old = has(FIRST.voters, i) ? new Member(false, false, 0, FIRST) : Member.EMPTY;
      next.accept("roll back", spent.with(i, old));
      Entry whenTwo = was.log.before;
      while (whenTwo != null && Integer.bitCount(whenTwo.all()) != 2) {
        whenTwo = whenTwo.before;
      }
      if (whenTwo != null) {
        next.accept("roll back", spent.with(i, new Member(false, false, whenTwo.term, whenTwo)));
      }
    }
  }

  /** The new leader's first entry reaches those who voted. */
  private void stand(int i, BiConsumer<String, VotersModel> next) {
    Entry log = at(i).log;
    int willing = those(j -> at(j).runs && !log.isBehind(at(j).log)) & log.all();
    for (int some : subsets(willing)) {
      if (has(some, i) && log.isCarriedBy(some)) {
        Entry first = log.then(highestTerm(some) + 1, log.voters, log.former, entries);
        next.accept("elect", logged(i, first, some));
      }
    }
  }

  private void lead(int i, BiConsumer<String, VotersModel> next) {
    Entry log = at(i).log;
    boolean isSettled = committed.holds(log);
    append("append", i, log.voters, isSettled ? log.voters : log.former, next);
    if (!isSettled || log.former != log.voters) {
      return;
    }
    for (int other = 0; other < MEMBERS; other++) {
      boolean areTwo = Integer.bitCount(log.voters) == 2;
      if (!areTwo && other != i && has(log.voters, other)) {
        append("demote", i, log.voters ^ 1 << other, log.voters, next);
      } else if (areTwo && !has(log.voters, other)) {
        with(other, new Member(true, false, at(i).term, log))
            .append("promote", i, log.voters | 1 << other, log.voters, next);
      }
    }
    for (int idle = 0; idle < MEMBERS; idle++) {
      if (has(log.voters, idle)) {
        continue;
      }
      if (at(idle).log != null && !log.isBehind(at(idle).log)) {
        next.accept("drop a log", with(idle, Member.EMPTY));
      }
      for (int away = 0; away < MEMBERS; away++) {
        if (away != i && has(log.voters, away) && at(idle).log == null) {
          with(idle, new Member(true, false, at(i).term, log))
              .append("exchange", i, log.voters ^ 1 << away ^ 1 << idle, log.voters, next);
        }
      }
    }
  }

  private void append(
      String step, int i, int voters, int former, BiConsumer<String, VotersModel> next) {
    Entry entry = at(i).log.then(at(i).term, voters, former, entries);
    for (int some : subsets(those(j -> at(j).runs && at(j).term <= entry.term) & entry.all())) {
      if (has(some, i)) {
        next.accept(step, logged(i, entry, some));
      }
    }
  }

  private VotersModel logged(int leader, Entry entry, int holders) {
    List<Member> next =
        IntStream.range(0, MEMBERS)
            .mapToObj(
                j -> has(holders, j) ? new Member(true, j == leader, entry.term, entry) : at(j))
            .toList();
    boolean commits = entry.isCarriedBy(holders);
    String now = commits && !entry.holds(committed) ? "a committed entry was replaced" : broken;
    return new VotersModel(rule, next, entries - 1, stops, commits ? entry : committed, now);
  }

  private void passWithoutLeader(int i, BiConsumer<String, VotersModel> next) {
    for (int answering : subsets(ALL)) {
      Entry best = null;
      int named = 0;
      for (int j = 0; j < MEMBERS; j++) {
        Entry log = at(j).log;
        if (has(answering, j) && log != null) {
          best = best == null || best.isBehind(log) ? log : best;
          named |= log.all();
        }
      }
      if (has(answering, i)
          && best != null
          && has(best.all(), i)
          && (isOneOfTwo(best, answering)
              || (named & ~answering) == 0 && doesWithout(ALL & ~answering, best))) {
        next.accept("pass", with(i, new Member(true, false, highestTerm(answering), best)));
      }
    }
  }

  private boolean isOneOfTwo(Entry best, int answering) {
    int running = those(j -> at(j).runs && at(j).log.all() == best.all());
    return Integer.bitCount(best.all()) == 2
        && (best.all() & ~answering) == 0
        && (rule == Rule.NO_SPARES_FOR_TWO_VOTERS || (running & best.all()) != 0);
  }

  private boolean doesWithout(int silent, Entry best) {
    return silent == 0
        || switch (rule) {
          case AS_BUILT, NO_SPARES_FOR_TWO_VOTERS -> false;
          case SPARES_IF_A_VOTER_IS_EMPTY -> (those(j -> at(j).log == null) & best.all()) == 0;
          case SPARES_IF_NO_VOTER_RUNS -> (those(j -> at(j).runs) & best.all()) != 0;
          case ALL_BUT_ONE_SPARE -> Integer.bitCount(silent) == 1;
          case ONLY_THOSE_OF_THE_LOGS -> best.index == 0;
        };
  }

  private int highestTerm(int some) {
    return IntStream.range(0, MEMBERS).map(j -> has(some, j) ? at(j).term : 0).max().orElseThrow();
  }

  private static int[] subsets(int set) {
    return IntStream.rangeClosed(0, set).filter(some -> (some & ~set) == 0).toArray();
  }

  private static int those(IntPredicate test) {
    return IntStream.range(0, MEMBERS).filter(test).map(j -> 1 << j).sum();
  }

  private static boolean has(int set, int member) {
    return (set & 1 << member) != 0;
  }

  private Member at(int i) {
    return members.get(i);
  }

  private VotersModel with(int i, Member member) {
    List<Member> next = new ArrayList<>(members);
    next.set(i, member);
    return new VotersModel(rule, next, entries, stops, committed, broken);
  }

  @Override
  public long fingerprint() {
    long hash = ModelChecker.mix(committed.id, entries * 64L + stops);
    for (Member member : members) {
      hash =
          ModelChecker.mix(hash, member.term * 4L + (member.runs ? 2 : 0) + (member.leads ? 1 : 0));
      hash = ModelChecker.mix(hash, member.log == null ? -1 : member.log.id);
    }
    return hash;
  }

  @Override
  public String toString() {
    return members.toString();
  }
}
