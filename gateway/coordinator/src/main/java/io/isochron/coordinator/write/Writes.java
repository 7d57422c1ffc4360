package io.isochron.coordinator.write;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.LogZones;
import io.isochron.catalog.machine.Branches;
import io.isochron.catalog.state.Actor;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Login;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.PartStreams;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.StagedChunk;
import io.isochron.rpc.Address;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's writes. Thread-safe; its calls block.
 *
 * <p>Only a commit, a command given to {@link #run} and the end of a joined stream can fail with
 * {@code OUTCOME_UNKNOWN}. After any other error, nothing was saved.
 */
public final class Writes {
  private static final Duration IN_TOUCH = Duration.ofMillis(20);
  private static final Duration HELD_STILL = Duration.ofSeconds(1);

  private final Peers peers;
  private final NodeWaits nodeWaits = new NodeWaits();
  private final WirePace pace;
  private final SendBudget couriers;
  private final OwnedWrites leases;
  private final TableQueues queues;
  private final KeyQueues keyQueues;
  private final CommitGroups groups;

  /** These may have to outwait a read lease, and so hold up no other table's. */
  private final CommitGroups leasedGroups;

  private final Hedging hedging;
  private final JoinedRollbacks joinedRollbacks;
  private final Map<String, Integer> runningFills = new ConcurrentHashMap<>();

  private volatile Deadline inTouch;

  /**
   * Starts coordinating, and answering the pings by which the cluster knows this gateway is alive.
   *
   * @param bufferBytes the memory that all streams together may use for rows on their way out
   */
  public Writes(Catalog catalog, Network network, Scheduler scheduler, long bufferBytes) {
    peers = new Peers(catalog, network, scheduler);
    pace = new WirePace(network, scheduler, this::otherMachines, this::areCompeting);
    couriers = new SendBudget(peers, pace, bufferBytes);
    leases = new OwnedWrites(catalog, scheduler);
    queues = new TableQueues(catalog, scheduler, new Obstacles(network, scheduler));
    keyQueues = new KeyQueues(scheduler);
    groups = new CommitGroups(catalog, scheduler);
    leasedGroups = new CommitGroups(catalog, scheduler);
    hedging = new Hedging(scheduler);
    joinedRollbacks = new JoinedRollbacks(this, peers);
    inTouch = scheduler.deadline(Duration.ZERO);
    HealthCalls.answerPings(network, catalog);
  }

  /** A live engine node on each machine but this one. */
  private List<Node> otherMachines() {
    Map<String, Node> nodes = peers.catalog().state().nodes();
    Node self = nodes.get(peers.catalog().boot().node());
    Map<String, Node> machines = new TreeMap<>();
    for (Node node : nodes.values()) {
      if (node.isEngine() && node.up() && self != null && !node.machine().equals(self.machine())) {
        machines.putIfAbsent(node.machine(), node);
      }
    }
    return List.copyOf(machines.values());
  }

  /** Whether the cluster has several writes open that may be large. */
  private boolean areCompeting() {
    return peers.catalog().state().writes().values().stream().filter(it -> !it.brief()).count() > 1;
  }

  /** Whether a network lies between this gateway and other nodes. */
  public boolean isAcrossMachines() {
    Node self = peers.catalog().state().nodes().get(peers.catalog().boot().node());
    return self != null && !Address.isLoopback(self.address());
  }

  /** Notes bulk rows from a client, and completes when the network has room for more of them. */
  public CompletableFuture<Done> received(long bytes) {
    return pace.received(bytes);
  }

  /** Opens a write. On return, the catalog's state shows the schemas of the claimed tables. */
  public Write open(String user, Command.Claim claim, Duration maxWait) {
    return open(new Command.Open(user, claim), maxWait);
  }

  public Write open(Command.Open open, Duration maxWait) {
    return new Write(this, leases.take(open, maxWait), open, maxWait);
  }

  Write open(Command.OpenLate late, CommitGuard guard, Duration maxWait) {
    return new Write(this, leases.take(guard.wrap(late), maxWait), late.open(), maxWait);
  }

  /** Begins one statement's write to a table as it is in a state, and tells nobody yet. */
  public AutocommitWrite unlocked(
      String user,
      @Nullable Login login,
      @Nullable Actor actor,
      int table,
      CatalogState known,
      Duration maxWait) {
    return new AutocommitWrite(this, user, login, actor, table, known, maxWait);
  }

  /**
   * Whether a commit has just been acknowledged. The state is then hardly out of date, and the next
   * commit is unlikely to be left in doubt by a catalog that is away.
   */
  public boolean isInTouch() {
    return !inTouch.hasPassed();
  }

  public JoinedRollbacks joinedRollbacks() {
    return joinedRollbacks;
  }

  public TableQueues queues() {
    return queues;
  }

  public KeyQueues keyQueues() {
    return keyQueues;
  }

  /** Opens one statement's stream into a shared write, which any gateway may be coordinating. */
  public ChangeStream join(
      long write,
      String user,
      @Nullable Login login,
      @Nullable Actor actor,
      int table,
      @Nullable Long readDelta,
      Duration maxWait) {
    return openStream(
        new Command.OpenStream(write, user, List.of(table), readDelta, login, false, actor),
        maxWait);
  }

  /**
   * As {@link #join}, for a try at a numbered part. Its failure leaves the write open, and unable
   * to commit until another try has finished.
   *
   * @throws IsochronException {@code UNIQUE_VIOLATION} if one has finished already
   */
  public ChangeStream joinPart(
      long write,
      String user,
      @Nullable Login login,
      @Nullable Actor actor,
      int table,
      @Nullable Long readDelta,
      int part,
      Duration maxWait) {
    Command.OpenStream stream =
        new Command.OpenStream(write, user, List.of(table), readDelta, login, false, actor);
    long index = leases.take(new Command.OpenPart(stream, part), maxWait);
    return new JoinedStream(this, write, PartStreams.id(write, part, index), maxWait);
  }

  /** Becomes the gateway of a shared write. The one before can no longer end it. */
  public Write takeOver(
      long write, String user, @Nullable Login login, @Nullable Actor actor, Duration maxWait) {
    long epoch = leases.takeOver(new Command.TakeOver(write, user, login, actor), maxWait);
    try {
      OpenWrite open = Write.requireOpen(peers.catalog().state(), write);
      Command.Claim claim = new Command.Claim(open.tables(), null, open.label(), true);
      Write resumed = new Write(this, write, new Command.Open(user, claim), maxWait);
      resumed.goOnFrom(open.basis(), epoch);
      return resumed;
    } catch (IsochronException e) {
      leases.drop(write);
      throw e;
    }
  }

  JoinedStream openStream(Command.OpenStream open, Duration maxWait) {
    return new JoinedStream(this, open.write(), leases.take(open, maxWait), maxWait);
  }

  /** Readies changes for a stream, on the thread that made them. The caller may reuse its batch. */
  public ShardedBatch shard(Table table, Batch changes) {
    return ShardedBatch.of(changes, table.sharding(), couriers.batches);
  }

  /** Rolls back any gateway's write. Returns false if it was not open. */
  public boolean cancel(long write, Duration maxWait) {
    try {
      run(new Command.Abort(write), maxWait);
      return true;
    } catch (IsochronException e) {
      if (e.state() == SqlState.ROLLED_BACK) {
        return false;
      }
      throw e;
    }
  }

  /** Takes a label, or is refused as a write would be, until {@link #letGo} is given this id. */
  public long holdLabel(String user, String label, Duration maxWait) {
    return leases.take(new Command.HoldLabel(user, label), maxWait);
  }

  /**
   * Has other writes of some tables wait, for a moment at most, unless one of them holds one now.
   * Returns what ends that sooner.
   */
  public Runnable holdStill(String user, List<Integer> tables, Duration maxWait) {
    long hold;
    try {
      hold = leases.take(new Command.HoldTables(user, tables), maxWait);
    } catch (IsochronException e) {
      if (e.state() == SqlState.TABLE_BUSY || e.state() == SqlState.UNDEFINED_TABLE) {
        return () -> {};
      }
      throw e;
    }
    Scheduler scheduler = peers.scheduler();
    scheduler.start(
        () -> {
          scheduler.sleep(HELD_STILL);
          letGo(hold);
        });
    return () -> letGo(hold);
  }

  /** If the catalog is away, what it holds is freed when it is back. */
  public void letGo(long hold) {
    leases.drop(hold);
    leases.abort(hold);
  }

  /** Runs a command that may save something, and so may be left in doubt. */
  public Accepted run(Command command, Duration maxWait) {
    return leases.submit(command, maxWait);
  }

  /** The catalog's state, with the tables as a write's rows are meant for them. */
  CatalogState stateOf(long write) {
    return Branches.forStaging(peers.catalog().state(), write);
  }

  Stager stager(long write, long stream, int firstSequence, boolean counted, Duration maxWait) {
    return new Stager(this, write, new StagedChunk.Place(stream, firstSequence), counted, maxWait);
  }

  /** What gives a change the values of the columns that it leaves out. */
  public Fills fills() {
    return new Fills(peers, hedging, runningFills);
  }

  /** Version 3 shows a commit before it is in a second zone. A standby's can be had again. */
  private static void requireSecondZone(CatalogState state) {
    if (state.formatVersion() < 4 && state.site().takesWrites()) {
      LogZones zones = LogZones.of(state);
      Set<String> voters = zones.members().stream().map(Node::name).collect(Collectors.toSet());
      if (zones.mayCommitInOne(new ProbeReply.Electorate(0, voters, Set.of()))) {
        throw Format.refusal(
            state.formatVersion(), "a commit, with most of the catalog's members in one zone,");
      }
    }
  }

  /**
   * Commits changes to some tables, and returns the delta. It waits while the catalog would refuse
   * them for its backlog or for want of a second zone, and makes the command anew if a sealer has
   * restarted since it sealed.
   */
  long commit(Collection<Integer> tables, Function<Deadline, Command> command, Duration maxWait) {
    Catalog catalog = peers.catalog();
    requireSecondZone(catalog.state());
    Deadline deadline = peers.scheduler().deadline(maxWait);
    BooleanSupplier isWelcome =
        () ->
            tables.stream().allMatch(catalog.state().backlog()::admits)
                && LogZones.of(catalog.state()).canCommit();
    while (true) {
      catalog.changed().await(isWelcome, deadline);
      Command commit = command.apply(deadline);
      try {
        long delta =
            Command.isLoneCommit(commit)
                ? (tables.stream().anyMatch(this::hasReadLease) ? leasedGroups : groups)
                    .commit(commit, peers.scheduler().deadline(OwnedWrites.atLeastAMoment(maxWait)))
                : run(commit, maxWait).delta();
        inTouch = peers.scheduler().deadline(IN_TOUCH);
        return delta;
      } catch (IsochronException e) {
        if (e.state() != SqlState.UNAVAILABLE || deadline.hasPassed()) {
          throw e;
        }
      }
    }
  }

  Hedging hedging() {
    return hedging;
  }

  Peers peers() {
    return peers;
  }

  SendBudget couriers() {
    return couriers;
  }

  OwnedWrites leases() {
    return leases;
  }

  public NodeWaits nodeWaits() {
    return nodeWaits;
  }

  private boolean hasReadLease(int id) {
    Table table = peers.catalog().state().tables().get(id);
    return table != null && table.options().readLease() != null;
  }
}
