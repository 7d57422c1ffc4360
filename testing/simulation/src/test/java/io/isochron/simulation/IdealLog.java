package io.isochron.simulation;

import io.isochron.catalog.machine.Bookkeeping;
import io.isochron.catalog.machine.Decision;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.Decider;
import io.isochron.catalog.member.LeaseBook;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.member.ReplicatedLog;
import io.isochron.catalog.recovery.KeptLog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.error.SqlState;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stands in for Raft, with just its guarantees. An entry commits once a majority holds it, and an
 * election by any majority loses the entries that its winner lacks. Members lag in what they hold
 * and in what they apply. One that is cut off keeps its term, and may go on believing that it
 * leads. An append may fail and yet commit, be lost, or not get the index that was foreseen.
 */
final class IdealLog {
  /** An entry without bytes is a no-op of the log's own, such as begins a term. */
  private record Logged(
      long term,
      Instant at,
      byte[] bytes,
      Request asked,
      CompletableFuture<Outcome> outcome,
      Member by) {}

  /** What a member keeps across restarts. */
  private static final class Seat {
    long term;

    /** How many of the present leader's entries it holds. */
    int held = 1;

    /** Whether it holds more, from a deposed leader. */
    boolean strays;

    /** Those of them that a leader logged before it was replaced. */
    final List<Logged> tail = new ArrayList<>();

    boolean cutOff;
    Member run;

    boolean isReachable() {
      return run != null && run.process.isAlive() && !run.process.isPaused() && !cutOff;
    }
  }

  private final SimWorld world;
  private final Referee referee;
  private final Map<String, Seat> seats = new TreeMap<>();
  private final List<Logged> entries = new ArrayList<>();
  private int committed = 1;
  private long term;
  private Member leader;

  /** The snapshot of the last recovery, if any, which stands in the place of the first entry. */
  private Replica.Image recovered;

  /** What must be added to an entry's place to give its index. */
  private long offset;

  /** The member that gets no entry until the next recovery. */
  private Seat stranded;

  private Instant noticedAt = Instant.MIN;

  boolean ignoresSlowVoters;
  boolean showsOnlyCommitted;

  IdealLog(SimWorld world, List<Node> nodes, Referee referee) {
    this.world = world;
    this.referee = referee;
    nodes.stream()
        .filter(node -> node.role().equals(Node.CATALOG))
        .forEach(node -> seats.put(node.name(), new Seat()));
    Entry first = new Entry(Instant.EPOCH, new Request.Bootstrap(SimDisk.CLUSTER, nodes));
    entries.add(new Logged(0, referee.now(), first.encode(), first.request(), null, null));
  }

  /** A member that replays what it holds into a fresh replica, and then follows the leader. */
  Member join(SimProcess process, Replica replica, Beacon beacon) {
    Seat seat = seats.get(process.name());
    seat.run = new Member(seat, process, replica, beacon);
    beacon.showTerm(seat.term);
    seat.run.showLog();
    restore(replica);
    seat.run.commitIndex = Math.min(seat.held, committed);
    seat.run.apply();
    return seat.run;
  }

  /** Stops or restores a member's traffic with the other members. Nodes can still reach it. */
  void cutOff(String member, boolean cut) {
    seats.get(member).cutOff = cut || seats.get(member) == stranded;
  }

  /** Cuts a member off until the next recovery. The others notice only after a while. */
  void strand(String member, Duration unnoticed) {
    stranded = seats.get(member);
    stranded.cutOff = true;
    noticedAt = referee.now().plus(unnoticed);
  }

  long term() {
    return term;
  }

  /** Brings a new replica to where the entries begin. */
  void restore(Replica replica) {
    if (recovered != null) {
      replica.restore(recovered, (_, _) -> null);
    }
  }

  List<KeptLog.Logged> committedLog() {
    return numbered(entries.subList(0, committed));
  }

  List<KeptLog.Logged> committedLogOf(String member) {
    return numbered(entries.subList(0, Math.min(committed, seats.get(member).held)));
  }

  List<KeptLog.Logged> logOf(String member) {
    Seat seat = seats.get(member);
    return numbered(Stream.concat(entries.stream().limit(seat.held), seat.tail.stream()).toList());
  }

  private List<KeptLog.Logged> numbered(List<Logged> log) {
    return IntStream.range(0, log.size())
        .filter(nth -> log.get(nth).bytes() != null)
        .mapToObj(
            nth -> new KeptLog.Logged(log.get(nth).term(), offset + nth + 1, log.get(nth).bytes()))
        .toList();
  }

  /** Gives every member, all of which are down, this snapshot and nothing else. */
  void restartFrom(Replica.Image snapshot, long newTerm) {
    recovered = snapshot;
    offset = snapshot.machine().state().index() - 1;
    term = newTerm;
    entries.clear();
    entries.add(new Logged(term, referee.now(), null, null, null, null));
    committed = 1;
    leader = null;
    stranded = null;
    seats.replaceAll((_, _) -> new Seat());
  }

  /** Lists a node without any gateway's help. */
  CompletableFuture<Outcome> seat(Node node) {
    return leader.append(Entry.untimed(new Request.Seat(node)));
  }

  /** The member that last won an election, if any has. */
  String leader() {
    return leader == null ? null : leader.process.name();
  }

  /** Sends the leader's heartbeat, or holds an election if there is no leader to send one. */
  void tick() {
    if (leader != null && leader.seat.run == leader && leader.leads && leader.seat.isReachable()) {
      leader.replicate();
    } else if (!referee.now().isBefore(noticedAt)) {
      elect();
    }
  }

  /** Lets a bare majority elect its best log. The others find out when the winner reaches them. */
  void elect() {
    List<Seat> voters = new ArrayList<>(seats.values());
    voters.removeIf(seat -> !seat.isReachable());
    if (2 * voters.size() <= seats.size()) {
      return;
    }
    Collections.shuffle(voters, world.random());
    voters = voters.subList(0, seats.size() / 2 + 1);
    Seat winner = Collections.max(voters, Comparator.comparingInt(seat -> seat.held));
    term++;
    voters.forEach(seat -> seat.run.hear(term));
    for (Seat seat : seats.values()) {
      seat.strays = seat != winner && (seat.strays || seat.held > winner.held);
      seat.tail.addAll(0, entries.subList(Math.min(seat.held, winner.held), seat.held));
      seat.held = Math.min(seat.held, winner.held);
    }
    winner.tail.clear();
    entries.subList(winner.held, entries.size()).clear();
    leader = winner.run;
    leader.leads = true;
    leader.log(null, null, null);
  }

  /** Mostly a moment, and now and then long enough for clients to act meanwhile. */
  private Duration lag() {
    return Duration.ofNanos(
        world.random().nextInt(world.random().nextInt(30) == 0 ? 100_000_000 : 1_000_000));
  }

  final class Member implements ReplicatedLog, Decider.Log {
    private final Seat seat;
    private final SimProcess process;
    private final Replica replica;
    private final Beacon beacon;
    private final List<CompletableFuture<Outcome>> unanswered = new ArrayList<>();
    private final Decider decider;

    /** What has been written, and has yet to reach the log. */
    private final Deque<Runnable> writes = new ArrayDeque<>();

    private int commitIndex;
    private int applied;
    private long appliedTerm;
    private boolean leads;

    private Member(Seat seat, SimProcess process, Replica replica, Beacon beacon) {
      this.beacon = beacon;
      this.seat = seat;
      this.process = process;
      this.replica = replica;
      decider = new Decider(replica, this, process);
    }

    @Override
    public CompletableFuture<Outcome> append(Entry entry) {
      return decider.append(entry, null);
    }

    @Override
    public CompletableFuture<Outcome> append(
        Entry entry, LongFunction<CompletableFuture<?>> proof) {
      return decider.append(entry, proof);
    }

    @Override
    public LeaseBook leases() {
      return decider.leases();
    }

    @Override
    public boolean leadsIn(long inTerm) {
      return isLeader() && seat.term == inTerm;
    }

    @Override
    public long nextIndex() {
      return offset + seat.held + writes.size() + 1;
    }

    @Override
    public void fail(Throwable cause) {
      process.halt(cause);
    }

    @Override
    public CompletableFuture<Outcome> write(Entry entry) {
      return write(entry, entry.request());
    }

    @Override
    public CompletableFuture<Outcome> write(Decision decision) {
      SideBySide.check(decision);
      return write(decision.entry(), decision.asked().request());
    }

    private CompletableFuture<Outcome> write(Entry entry, Request asked) {
      byte[] bytes = Decider.encoded(entry);
      CompletableFuture<Outcome> outcome = new CompletableFuture<>();
      unanswered.removeIf(CompletableFuture::isDone);
      unanswered.add(outcome);
      writes.add(
          () -> {
            int mishap = world.random().nextInt(400);
            if (leads && leader == this) {
              if (mishap == 0) {
                log(null, null, null); // It takes the index that the entry counted on.
              }
              if (mishap != 1) {
                log(bytes, asked, outcome);
              }
            } else if (leads) {
              seat.strays = true;
            }
            if (!leads || mishap > 0 && mishap <= 5) {
              fail(outcome);
            }
          });
      process.after(lag(), () -> writes.remove().run());
      return outcome;
    }

    private static void fail(CompletableFuture<Outcome> outcome) {
      outcome.completeExceptionally(SqlState.NODE_UNREACHABLE.error("lost the lead"));
    }

    private void log(byte[] bytes, Request asked, CompletableFuture<Outcome> outcome) {
      entries.add(new Logged(term, referee.now(), bytes, asked, outcome, this));
      seat.held = entries.size();
      showLog();
      replicate();
    }

    private void showLog() {
      beacon.showLogged(offset + (showsOnlyCommitted ? commitIndex : seat.held + seat.tail.size()));
    }

    private void replicate() {
      long sentIn = term;
      for (Seat other : seats.values()) {
        if (other != seat && other.isReachable() && !seat.cutOff) {
          other.run.process.after(lag(), () -> other.run.receive(this, sentIn));
        }
      }
    }

    private void receive(Member from, long sentIn) {
      if (sentIn != term || seat.cutOff) {
        return;
      }
      hear(term);
      seat.held = entries.size();
      seat.strays = false;
      seat.tail.clear();
      commit(from.commitIndex);
      showLog();
      int held = seat.held;
      from.process.after(lag(), () -> from.acknowledged(sentIn, held));
    }

    /** With three members, the leader and any one other are a majority. */
    private void acknowledged(long sentIn, int held) {
      if (leads && seat.term == sentIn && held > commitIndex) {
        committed = Math.max(committed, held);
        commit(held);
      }
    }

    private void hear(long later) {
      if (later > seat.term) {
        beacon.showTerm(later);
        seat.term = later;
        leads = false;
        List<CompletableFuture<Outcome>> lost = List.copyOf(unanswered);
        process.after(Duration.ZERO, () -> lost.forEach(it -> fail(it)));
      }
    }

    private void commit(int index) {
      if (index > commitIndex) {
        commitIndex = index;
        process.after(lag(), this::apply);
      }
    }

    private void apply() {
      while (applied < commitIndex) {
        Logged entry = entries.get(applied++);
        appliedTerm = entry.term();
        if (entry.bytes() == null) {
          replica.skip(offset + applied);
        } else {
          CatalogState before = replica.state();
          Outcome outcome =
              replica.apply(entry.term(), offset + applied, entry.bytes(), offset + applied);
          Request request = entry.asked();
          if (Bookkeeping.includes(request) && !replica.state().readsAs(before)) {
            throw new AssertionError("what counts as bookkeeping has changed a read: " + request);
          }
          referee.applied(request, entry.at(), replica.state());
          if (entry.by() == this) {
            entry.outcome().complete(outcome);
          }
        }
      }
    }

    @Override
    public boolean isOnDiskOf(String member, long index) {
      return offset + seats.get(member).held >= index;
    }

    @Override
    public boolean isLeader() {
      return leads && appliedTerm == seat.term;
    }

    @Override
    public long term() {
      return seat.term;
    }

    @Override
    public ProbeReply.Lead lead(long inTerm) {
      return isLeader() ? claim() : null;
    }

    int commitIndex() {
      return commitIndex;
    }

    /** What a winner would report if it did not wait to commit in its term; null for others. */
    ProbeReply.Lead claim() {
      return leads
          ? new ProbeReply.Lead(
              offset + commitIndex, new ProbeReply.Electorate(1, seats.keySet(), Set.of()))
          : null;
    }

    @Override
    public Replicated replicated() {
      var slowest =
          Collections.min(seats.entrySet(), Comparator.comparingInt(it -> it.getValue().held));
      int held = ignoresSlowVoters ? commitIndex : Math.min(commitIndex, slowest.getValue().held);
      return new Replicated(offset + held, slowest.getKey());
    }

    @Override
    public boolean isQuietAfter(long index) {
      return hasOnlyAfter(index, _ -> false);
    }

    @Override
    public Set<String> votersIfOnlyAfter(long index, Predicate<Entry> isAllowed) {
      return hasOnlyAfter(index, bytes -> isAllowed.test(Entry.decode(bytes)))
          ? seats.keySet()
          : Set.of();
    }

    private boolean hasOnlyAfter(long index, Predicate<byte[]> isAllowed) {
      return !seat.strays
          && offset + seat.held >= index
          && index >= offset
          && entries.subList((int) (index - offset), seat.held).stream()
              .allMatch(it -> it.bytes() == null || isAllowed.test(it.bytes()));
    }
  }
}
