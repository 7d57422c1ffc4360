package io.isochron.catalog.raft;

import io.isochron.catalog.raft.GateModel.Log;
import io.isochron.catalog.raft.GateModel.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * One state of three Raft members, of which the first restarts: on its own disk or an old one, on
 * either of two machines, and with or without a reboot. Messages are as in {@link GateModel}.
 *
 * @param pages the first member's memory on each machine; null after a boot
 * @param machine where it runs
 * @param image a copy of that memory, taken while it was stopped
 * @param starts how many runs it has had, which names the next series
 */
record MemoryModel(
    Design design,
    List<Member> members,
    List<Page> pages,
    int machine,
    Page image,
    int elections,
    int restarts,
    int starts,
    int chosen,
    long ledTerms,
    String broken)
    implements ModelChecker.State<MemoryModel> {
  private static final int VOTERS = 3;

  enum Design {
    AS_BUILT,
    FORGETS_TERMS,
    FORGETS_WHAT_IT_ACKNOWLEDGED,
    FORGETS_WHAT_IT_COUNTED_AS_LEADER,
    /** It goes by its memory without anybody's word. */
    NEEDS_NO_VOUCHER,
    /** A run in a new memory tells one other member. */
    TELLS_TOO_FEW,
    /** It leaves its mark with both others as it stops. */
    PARTS_FROM_BOTH,
    /** It leaves its mark with another, and keeps it in its memory too. */
    KEEPS_WHAT_IT_LEFT,
    /** No bug: the machine goes back with its memory, and the same member is asked again. */
    CLONED_MEMORY,
    /** The same, with runs that are not numbered. */
    CLONED_MEMORY_UNNUMBERED,
    /** No bug, but more than is promised: the other two are then away in turn. */
    CLONED_MEMORY_AND_ANOTHER_VOUCHER;

    boolean clones() {
      return compareTo(CLONED_MEMORY) >= 0;
    }
  }

  record Run(int series, int number) {}

  record Page(Run run, int term, Log log) {}

  /** A member, with the run of the first that it vouches for, and the mark that this left. */
  record Member(Role role, int term, boolean voted, Log log, Run vouched, Page left) {
    Member becoming(Role next, int nextTerm, boolean hasVoted, Log nextLog) {
      return new Member(next, nextTerm, hasVoted, nextLog, vouched, left);
    }

    boolean runs() {
      return role != Role.AT_GATE;
    }
  }

  static MemoryModel start(Design design, int elections, int restarts) {
    Run first = new Run(0, 0);
    Member fresh = new Member(Role.FOLLOWER, 0, true, Log.EMPTY, first, null);
    List<Page> pages = new ArrayList<>();
    pages.add(new Page(first, 0, Log.EMPTY));
    pages.add(null);
    return new MemoryModel(
        design, List.of(fresh, fresh, fresh), pages, 0, null, elections, restarts, 1, 0, 0, null);
  }

  @Override
  public void forEachStep(BiConsumer<String, MemoryModel> next) {
    if (at(0).runs()) {
      stop(next);
    } else {
      pass(next);
    }
    for (int i = 0; i < VOTERS; i++) {
      if (at(i).runs() && elections > 0) {
        Member candidate = at(i).becoming(Role.CANDIDATE, at(i).term + 1, true, at(i).log);
        next.accept("stand", with(i, candidate).spending(1, 0));
      }
      for (int j = 0; j < VOTERS; j++) {
        if (j != i && at(j).runs() && at(j).term <= at(i).term) {
          vote(i, j, next);
          append(i, j, next);
        }
      }
    }
  }

  private void vote(int i, int j, BiConsumer<String, MemoryModel> next) {
    Member candidate = at(i);
    int term = candidate.term;
    if (candidate.role == Role.CANDIDATE
        && (at(j).term < term || !at(j).voted)
        && !candidate.log.isBehind(at(j).log)) {
      Log log = new Log(term, 0, candidate.log.value() != 0 ? candidate.log.value() : term);
      next.accept(
          "elect",
          with(j, at(j).becoming(Role.FOLLOWER, term, true, at(j).log))
              .with(i, candidate.becoming(Role.LEADER, term, true, log))
              .checking(term, chosen));
    }
  }

  private void append(int i, int j, BiConsumer<String, MemoryModel> next) {
    Member leader = at(i);
    if (leader.role != Role.LEADER) {
      return;
    }
    boolean voted = at(j).term == leader.term && at(j).voted;
    MemoryModel after = with(j, at(j).becoming(Role.FOLLOWER, leader.term, voted, leader.log));
    if (j == 0 && design != Design.FORGETS_WHAT_IT_ACKNOWLEDGED
        || i == 0 && design != Design.FORGETS_WHAT_IT_COUNTED_AS_LEADER) {
      Page page = after.page();
      after = after.on(machine, new Page(page.run, page.term, page.log.orBetter(leader.log)));
    }
    next.accept("commit", after.checking(0, leader.log.value()));
  }

  private void stop(BiConsumer<String, MemoryModel> next) {
    if (restarts == 0) {
      return;
    }
    for (Member disk : List.of(at(0), at(0).becoming(Role.AT_GATE, 0, true, Log.EMPTY))) {
      MemoryModel stopped =
          with(0, disk.becoming(Role.AT_GATE, disk.term, true, disk.log)).spending(0, 1);
      next.accept("restart", stopped);
      next.accept("reboot", stopped.on(machine, null));
      next.accept("move", stopped.on(1 - machine, pages.get(1 - machine)));
      for (int j = 1; j < VOTERS && !design.clones(); j++) {
        MemoryModel parted = stopped.leaving(j);
        parted = design == Design.PARTS_FROM_BOTH ? parted.leaving(VOTERS - j) : parted;
        parted = design == Design.KEEPS_WHAT_IT_LEFT ? parted : parted.on(machine, null);
        next.accept("part and move", parted.on(1 - machine, pages.get(1 - machine)));
      }
      if (design.clones()) {
        next.accept("clone", image == null ? stopped.keeping(page()) : stopped.on(machine, image));
      }
    }
  }

  private void pass(BiConsumer<String, MemoryModel> next) {
    Page page = page();
    for (int j = 1; j < (design == Design.CLONED_MEMORY ? 2 : VOTERS) && page != null; j++) {
      Log best = at(0).log.orBetter(at(j).log);
      Run vouched = at(j).vouched;
      boolean vouches = vouched.series == page.run.series && vouched.number <= page.run.number;
      if ((vouches || design == Design.NEEDS_NO_VOUCHER) && !best.isBehind(page.log)) {
        int step = design == Design.CLONED_MEMORY_UNNUMBERED ? 0 : 1;
        Run run = new Run(page.run.series, page.run.number + step);
        int term = Math.max(page.term, Math.max(at(0).term, at(j).term));
        next.accept("pass by memory", starting(run, term, best).telling(j, run));
      }
      if (design == Design.CLONED_MEMORY_UNNUMBERED) {
        break;
      }
    }
    for (int j = 1; j < VOTERS; j++) {
      Page left = at(j).left;
      Log best = at(0).log.orBetter(at(j).log);
      if (left != null && !best.isBehind(left.log)) {
        Run run = new Run(starts, 0);
        int term = Math.max(left.term, Math.max(at(0).term, at(j).term));
        next.accept("pass by a clean stop", starting(run, term, best).telling(j, run));
      }
    }
    // With three members a leader's barrier needs both others too, and gives no better log.
    Run run = new Run(starts, 0);
    MemoryModel passed =
        starting(
                run,
                members.stream().mapToInt(Member::term).max().orElseThrow(),
                members.stream().map(Member::log).reduce(Log.EMPTY, Log::orBetter))
            .telling(1, run);
    next.accept(
        "pass with every member", design == Design.TELLS_TOO_FEW ? passed : passed.telling(2, run));
  }

  private MemoryModel starting(Run run, int term, Log log) {
    MemoryModel next =
        on(machine, new Page(run, design == Design.FORGETS_TERMS ? 0 : term, log))
            .with(0, at(0).becoming(Role.FOLLOWER, term, true, log));
    return new MemoryModel(
        design,
        next.members,
        next.pages,
        machine,
        image,
        elections,
        restarts,
        starts + 1,
        chosen,
        ledTerms,
        broken);
  }

  private MemoryModel leaving(int j) {
    Member was = at(j);
    return was.vouched.equals(page().run)
        ? with(j, new Member(was.role, was.term, was.voted, was.log, was.vouched, page()))
        : this;
  }

  private MemoryModel telling(int j, Run run) {
    return with(j, new Member(at(j).role, at(j).term, at(j).voted, at(j).log, run, null));
  }

  private Member at(int i) {
    return members.get(i);
  }

  private Page page() {
    return pages.get(machine);
  }

  private MemoryModel with(int i, Member member) {
    List<Member> next = new ArrayList<>(members);
    next.set(i, member);
    MemoryModel after =
        new MemoryModel(
            design, next, pages, machine, image, elections, restarts, starts, chosen, ledTerms,
            broken);
    return i == 0 && member.runs() && design != Design.FORGETS_TERMS
        ? after.on(machine, new Page(page().run, member.term, page().log))
        : after;
  }

  private MemoryModel on(int where, Page page) {
    List<Page> next = new ArrayList<>(pages);
    next.set(where, page);
    return new MemoryModel(
        design, members, next, where, image, elections, restarts, starts, chosen, ledTerms, broken);
  }

  private MemoryModel keeping(Page copy) {
    return new MemoryModel(
        design, members, pages, machine, copy, elections, restarts, starts, chosen, ledTerms,
        broken);
  }

  private MemoryModel spending(int election, int restart) {
    return new MemoryModel(
        design,
        members,
        pages,
        machine,
        image,
        elections - election,
        restarts - restart,
        starts,
        chosen,
        ledTerms,
        broken);
  }

  /** Notes a term that has a new leader, unless it is 0, and the value that has committed. */
  private MemoryModel checking(int led, int value) {
    String now =
        led > 0 && (ledTerms & 1L << led) != 0
            ? "two leaders in one term"
            : chosen != 0 && chosen != value ? "a committed entry was replaced" : broken;
    return new MemoryModel(
        design,
        members,
        pages,
        machine,
        image,
        elections,
        restarts,
        starts,
        value,
        ledTerms | 1L << led | 1,
        now);
  }

  @Override
  public long fingerprint() {
    String all =
        List.of(members, pages, machine, elections, restarts, starts, chosen, ledTerms | 1)
            + ""
            + image;
    return IntStream.range(0, all.length()).mapToLong(all::charAt).reduce(0, ModelChecker::mix);
  }

  @Override
  public String toString() {
    return members + " " + pages;
  }
}
