package io.isochron.catalog.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * One state of five Raft members and their gates, which agree on the log's first entry.
 *
 * <p>A message is one step, or is lost. A member that takes no step is dead, paused or cut off, and
 * a candidate or leader keeps counting the answers of a member that has since forgotten them. The
 * fence goes member by member, between any other steps. The other two ways through are one step.
 *
 * @param elections how many may still begin, as with {@code restarts} and {@code rollbacks}
 * @param chosen the value that has committed, or 0
 * @param ledTerms a bit for each term that has had a leader
 * @param broken the promise that the last step broke, or null
 */
record GateModel(
    Design design,
    List<Member> members,
    int elections,
    int restarts,
    int rollbacks,
    int chosen,
    long ledTerms,
    String broken)
    implements ModelChecker.State<GateModel> {
  private static final int VOTERS = 5;
  private static final int MAJORITY = 3;
  private static final int MOST_ELECTIONS = 3;
  private static final int GAP = MOST_ELECTIONS + 1;

  /** The gate as built, and with one bug planted. */
  enum Design {
    AS_BUILT,
    /** It takes the highest term and the best log of four replies. */
    NO_FENCE,
    ONE_JUMP,
    /** It jumps from the highest term that one member has, before four have stored that. */
    JUMPS_AT_ONCE,
    THREE_REPLIES,
    /** It goes by what each log held before its member's term rose. */
    LOGS_READ_FIRST,
    KEEPS_OWN_LOG,
    /** A member at its gate does not store the term that another's fence gives it. */
    TERM_NOT_STORED,
    /** No bug, but more faults than are promised: two old disks, and one member absent. */
    TWO_OLD_DISKS,
    /** Two old disks, at a gate that waits for every member. */
    TWO_OLD_DISKS_WITHOUT_ABSENCE;

    List<Long> terms(int highest) {
      List<Long> terms = TermFence.terms(highest, GAP);
      return switch (this) {
        case NO_FENCE -> terms.subList(0, 1);
        case ONE_JUMP -> terms.subList(0, 2);
        case JUMPS_AT_ONCE -> terms.subList(1, 3);
        default -> terms;
      };
    }

    int replies() {
      return this == THREE_REPLIES ? 3 : VOTERS - TermFence.mostAbsent(VOTERS);
    }

    int oldDisksAtOnce() {
      return this == TWO_OLD_DISKS || this == TWO_OLD_DISKS_WITHOUT_ABSENCE ? 2 : 1;
    }
  }

  enum Role {
    AT_GATE,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /** The term of a log's last entry, its barriers in that term, and the value of its first. */
  record Log(int term, int barriers, int value) {
    static final Log EMPTY = new Log(0, 0, 0);

    boolean isBehind(Log other) {
      return term != other.term ? term < other.term : barriers < other.barriers;
    }

    Log orBetter(Log other) {
      return isBehind(other) ? other : this;
    }
  }

  /** How far a member at its gate has got. */
  record Fence(int highest, int round, Log best) {}

  /**
   * A member.
   *
   * @param heard a bit for each member whose vote, acknowledgement or stored term it counts
   * @param forgetful its disk was rolled back, and it has not passed its gate since
   */
  record Member(
      Role role, int term, boolean voted, Log log, int heard, boolean forgetful, Fence fence) {
    static Member running(Role role, int term, boolean voted, Log log, int heard) {
      return new Member(role, term, voted, log, heard, false, null);
    }

    boolean runs() {
      return role != Role.AT_GATE;
    }

    boolean hasHeard(int other) {
      return (heard & 1 << other) != 0;
    }

    Member fencing(Fence next, int nowHeard) {
      return new Member(role, term, voted, log, nowHeard, forgetful, next);
    }

    Member inTermAtLeast(int least) {
      if (least <= term) {
        return this;
      }
      return runs()
          ? running(Role.FOLLOWER, least, false, log, 0)
          : new Member(role, least, true, log, heard, forgetful, fence);
    }

    /** All but whom it has heard, which depends on the members' order. */
    long key() {
      long key = (long) role.compareTo(Role.AT_GATE) << 2 | (voted ? 2 : 0) | (forgetful ? 1 : 0);
      key = (key << 3 | Integer.bitCount(heard)) << 6 | term;
      key = key << 14 | keyOf(log);
      return fence == null
          ? key << 23
          : ((key << 1 | 1) << 8 | fence.highest << 2 | fence.round) << 14 | keyOf(fence.best);
    }

    private static int keyOf(Log log) {
      return (log.term << 2 | log.barriers & 3) << 6 | log.value;
    }
  }

  static GateModel start(Design design, int elections, int restarts, int rollbacks) {
    if (elections > MOST_ELECTIONS || MOST_ELECTIONS + 2 * GAP * restarts >= Long.SIZE) {
      throw new IllegalArgumentException("the terms would not fit");
    }
    Member fresh = Member.running(Role.FOLLOWER, 0, true, Log.EMPTY, 0);
    List<Member> members = IntStream.range(0, VOTERS).mapToObj(_ -> fresh).toList();
    return new GateModel(design, members, elections, restarts, rollbacks, 0, 0, null);
  }

  @Override
  public void forEachStep(BiConsumer<String, GateModel> next) {
    for (int i = 0; i < VOTERS; i++) {
      restart(i, next);
      if (at(i).runs()) {
        stand(i, next);
        for (int j = 0; j < VOTERS; j++) {
          if (at(j).runs() && !at(i).hasHeard(j) && at(j).term <= at(i).term) {
            askForVote(i, j, next);
            append(i, j, next);
          }
        }
      } else {
        passWithEveryMember(i, next);
        passBehindLeader(i, next);
        if (at(i).fence != null) {
          raise(i, next);
        } else if (design != Design.TWO_OLD_DISKS_WITHOUT_ABSENCE) {
          survey(i, next);
        }
      }
    }
  }

  private void restart(int i, BiConsumer<String, GateModel> next) {
    if (restarts == 0) {
      return;
    }
    Member was = at(i);
    next.accept(
        "restart",
        with(i, new Member(Role.AT_GATE, was.term, true, was.log, 0, was.forgetful, null))
            .spending(0, 1, 0));
    if (rollbacks > 0
        && members.stream().filter(Member::forgetful).count() < design.oldDisksAtOnce()) {
      next.accept(
          "roll back",
          with(i, new Member(Role.AT_GATE, 0, true, Log.EMPTY, 0, true, null)).spending(0, 1, 1));
    }
  }

  /** It may first have heard of the term of any member that runs. */
  private void stand(int i, BiConsumer<String, GateModel> next) {
    for (Member heard : members) {
      if (elections > 0 && heard.runs() && heard.term >= at(i).term) {
        Member candidate = Member.running(Role.CANDIDATE, heard.term + 1, true, at(i).log, 1 << i);
        next.accept("stand", with(i, candidate).spending(1, 0, 0));
      }
    }
  }

  private void askForVote(int i, int j, BiConsumer<String, GateModel> next) {
    Member candidate = at(i);
    Member voter = at(j).inTermAtLeast(candidate.term);
    if (candidate.role != Role.CANDIDATE || voter.voted || candidate.log.isBehind(voter.log)) {
      return;
    }
    int term = candidate.term;
    int votes = candidate.heard | 1 << j;
    GateModel voted = with(j, Member.running(Role.FOLLOWER, term, true, voter.log, 0));
    if (Integer.bitCount(votes) < MAJORITY) {
      next.accept(
          "vote", voted.with(i, Member.running(Role.CANDIDATE, term, true, candidate.log, votes)));
    } else {
      Log log = new Log(term, 0, candidate.log.value != 0 ? candidate.log.value : term);
      next.accept(
          "elect", voted.with(i, Member.running(Role.LEADER, term, true, log, 1 << i)).led(term));
    }
  }

  private void append(int i, int j, BiConsumer<String, GateModel> next) {
    if (at(i).role == Role.LEADER) {
      next.accept("append", appended(i, j));
    }
  }

  private GateModel appended(int i, int j) {
    Member leader = at(i);
    int holders = leader.heard | 1 << j;
    boolean voted = at(j).inTermAtLeast(leader.term).voted;
    GateModel next =
        with(j, Member.running(Role.FOLLOWER, leader.term, voted, leader.log, 0))
            .with(i, Member.running(Role.LEADER, leader.term, true, leader.log, holders));
    return Integer.bitCount(holders) < MAJORITY ? next : next.committing(leader.log.value);
  }

  private void passWithEveryMember(int i, BiConsumer<String, GateModel> next) {
    int highest = members.stream().mapToInt(Member::term).max().orElseThrow();
    Log best = members.stream().map(Member::log).reduce(Log.EMPTY, Log::orBetter);
    next.accept("pass with every member", passed(i, highest, best));
  }

  private void passBehindLeader(int i, BiConsumer<String, GateModel> next) {
    for (int l = 0; l < VOTERS; l++) {
      Member leader = at(l);
      for (int j = 0; leader.role == Role.LEADER && j < VOTERS; j++) {
        for (int k = 0; k < j; k++) {
          if (follows(j, l) && follows(k, l)) {
            Log log = new Log(leader.term, leader.log.barriers + 1, leader.log.value);
            next.accept(
                "pass behind a leader",
                with(l, Member.running(Role.LEADER, leader.term, true, log, leader.heard))
                    .appended(l, j)
                    .appended(l, k)
                    .passed(i, leader.term, log));
          }
        }
      }
    }
  }

  private boolean follows(int j, int leader) {
    return j != leader && at(j).runs() && at(j).term <= at(leader).term;
  }

  private void survey(int i, BiConsumer<String, GateModel> next) {
    for (int asked = 0; asked < 1 << VOTERS; asked++) {
      if ((asked & 1 << i) != 0 && Integer.bitCount(asked) == design.replies()) {
        int highest = 0;
        Log best = Log.EMPTY;
        for (int j = 0; j < VOTERS; j++) {
          highest = (asked & 1 << j) == 0 ? highest : Math.max(highest, at(j).term);
          best = (asked & 1 << j) == 0 ? best : best.orBetter(at(j).log);
        }
        Log kept = design == Design.LOGS_READ_FIRST ? best : at(i).log;
        next.accept("survey", beginning(i, new Fence(highest, 0, kept)));
      }
    }
  }

  private int termOf(Fence fence) {
    return design.terms(fence.highest).get(fence.round).intValue();
  }

  private GateModel beginning(int i, Fence round) {
    return with(i, at(i).inTermAtLeast(termOf(round)).fencing(round, 1 << i));
  }

  private void raise(int i, BiConsumer<String, GateModel> next) {
    Fence fence = at(i).fence;
    boolean isLast = fence.round == design.terms(fence.highest).size() - 1;
    boolean readsLog = isLast && design != Design.LOGS_READ_FIRST && design != Design.KEEPS_OWN_LOG;
    for (int j = 0; j < VOTERS; j++) {
      if (at(i).hasHeard(j)) {
        continue;
      }
      boolean stores = at(j).runs() || design != Design.TERM_NOT_STORED;
      GateModel raised = stores ? with(j, at(j).inTermAtLeast(termOf(fence))) : this;
      Log best = readsLog ? fence.best.orBetter(at(j).log) : fence.best;
      int heard = at(i).heard | 1 << j;
      if (Integer.bitCount(heard) < design.replies()) {
        Fence same = new Fence(fence.highest, fence.round, best);
        next.accept("raise a term", raised.with(i, at(i).fencing(same, heard)));
      } else if (isLast) {
        next.accept("pass behind the fence", raised.passed(i, termOf(fence), best));
      } else {
        next.accept(
            "end a round", raised.beginning(i, new Fence(fence.highest, fence.round + 1, best)));
      }
    }
  }

  private GateModel passed(int i, int term, Log log) {
    return with(i, Member.running(Role.FOLLOWER, Math.max(term, at(i).term), true, log, 0));
  }

  private Member at(int i) {
    return members.get(i);
  }

  private GateModel with(int i, Member member) {
    List<Member> next = new ArrayList<>(members);
    next.set(i, member);
    return new GateModel(design, next, elections, restarts, rollbacks, chosen, ledTerms, broken);
  }

  private GateModel spending(int election, int restart, int rollback) {
    return new GateModel(
        design,
        members,
        elections - election,
        restarts - restart,
        rollbacks - rollback,
        chosen,
        ledTerms,
        broken);
  }

  private GateModel led(int term) {
    String now = (ledTerms & 1L << term) != 0 ? "two leaders in one term" : broken;
    return new GateModel(
        design, members, elections, restarts, rollbacks, chosen, ledTerms | 1L << term, now);
  }

  private GateModel committing(int value) {
    String now = chosen != 0 && chosen != value ? "a committed entry was replaced" : broken;
    return new GateModel(design, members, elections, restarts, rollbacks, value, ledTerms, now);
  }

  /** Members are alike, so states that differ only in their order mostly count as one. */
  @Override
  public long fingerprint() {
    int[] order =
        IntStream.range(0, VOTERS)
            .boxed()
            .sorted(Comparator.comparingLong(i -> at(i).key()))
            .mapToInt(i -> i)
            .toArray();
    long hash =
        ModelChecker.mix(ledTerms, ((elections * 8L + restarts) * 8 + rollbacks) * 64 + chosen);
    for (int i : order) {
      long key = at(i).key();
      for (int j : order) {
        key = key << 1 | (at(i).hasHeard(j) ? 1 : 0);
      }
      hash = ModelChecker.mix(hash, key);
    }
    return hash;
  }

  @Override
  public String toString() {
    return members.toString();
  }
}
