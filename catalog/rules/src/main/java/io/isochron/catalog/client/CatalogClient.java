package io.isochron.catalog.client;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.feed.Landmark;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Proposal;
import io.isochron.catalog.wire.CatalogMethods.Query;
import io.isochron.catalog.wire.CatalogMethods.Search;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.Failure;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's link to the catalog's members. It halts the node if a later run replaces this one, if
 * the node is removed, or if the members turn out to belong to another cluster.
 */
public final class CatalogClient implements Catalog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogClient.class);

  /** After this, a request or its reply is taken to be lost, and the request is sent again. */
  private static final Duration ATTEMPT = Duration.ofSeconds(1);

  private static final Duration RETRY_AFTER = Duration.ofMillis(5);

  /** How often a node that is starting says what it waits for. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final CatalogMirror follower;
  private final Leader leader;
  private final Poller poller;
  private final UUID clusterId;
  private final MajorityProbe probe;
  private final FreshReads freshReads;
  private final ReadLeases leases;
  private final PastReads pastReads;
  private final TimeSearch timeSearch;
  private final Boot boot;
  private final NavigableSet<Long> unsettled = new TreeSet<>();
  private long nextSequence;

  /**
   * Starts a run of a node, waiting as long as it takes for the catalog to form and have a leader.
   *
   * @param expectedClusterId the cluster that the node's disk belongs to, if it has one
   * @throws IsochronException if the cluster is another, or the node is not a member of it
   */
  public static CatalogClient join(
      Network network,
      Scheduler scheduler,
      List<String> memberAddresses,
      String nodeName,
      @Nullable UUID expectedClusterId) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return join(network, scheduler, memberAddresses, nodeName, expectedClusterId, heapBytes);
  }

  /**
   * The same, but refuses if the catalog has that name at another address. This node would end the
   * run of the one that is there.
   */
  public static CatalogClient join(
      Network network,
      Scheduler scheduler,
      List<String> memberAddresses,
      Node self,
      @Nullable UUID expectedClusterId) {
    return new CatalogClient(
        network,
        scheduler,
        List.copyOf(memberAddresses),
        self.name(),
        self.address(),
        expectedClusterId,
        Runtime.getRuntime().maxMemory(),
        Beacon.Finder.SHARED_MEMORY);
  }

  /** The same, for a node that has only so much of this process's heap. */
  public static CatalogClient join(
      Network network,
      Scheduler scheduler,
      List<String> memberAddresses,
      String nodeName,
      @Nullable UUID expectedClusterId,
      long heapBytes) {
    return join(
        network,
        scheduler,
        memberAddresses,
        nodeName,
        expectedClusterId,
        heapBytes,
        Beacon.Finder.SHARED_MEMORY);
  }

  /** The same, for a node that only plays being on a machine. */
  public static CatalogClient join(
      Network network,
      Scheduler scheduler,
      List<String> memberAddresses,
      String nodeName,
      @Nullable UUID expectedClusterId,
      long heapBytes,
      Beacon.Finder beacons) {
    return new CatalogClient(
        network,
        scheduler,
        List.copyOf(memberAddresses),
        nodeName,
        null,
        expectedClusterId,
        heapBytes,
        beacons);
  }

  private CatalogClient(
      Network direct,
      Scheduler scheduler,
      List<String> seeds,
      String nodeName,
      @Nullable String address,
      @Nullable UUID expected,
      long heapBytes,
      Beacon.Finder beacons) {

    this.scheduler = scheduler;
    CatalogMirror feed = new CatalogMirror(scheduler);
    Network network = new Detours(direct, scheduler, () -> addresses(seeds, feed.state()));
    Detours.answerEchoes(network);
    Leader link = new Leader(network, scheduler, () -> addresses(seeds, feed.state()));
    follower = feed;
    leader = link;
    UUID found = patiently(() -> link.find(PATIENCE)).leading().clusterId();
    if (expected != null && !expected.equals(found)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the data of %s belongs to cluster %s, but the catalog at %s is of cluster %s; give the node its own data folder or an empty one"
              .formatted(nodeName, expected, seeds, found));
    }
    clusterId = found;
    probe = new MajorityProbe(network, scheduler, found, seeds, feed, link, beacons);
    freshReads = new FreshReads(probe, feed, network, scheduler);
    pastReads = new PastReads(network, scheduler, feed, freshReads, nodeName);
    timeSearch = new TimeSearch(network, feed);
    poller = new Poller(network, scheduler, feed, link, found, nodeName);
    poller.start();
    boot = start(nodeName, address, heapBytes);
    follower.guard(boot);
    leases = new ReadLeases(scheduler, feed, link, found, boot);
    leases.serve(network);
    timeSearch.serve();
    Lookouts.serve(network, beacons);
    network.serve(
        CatalogMethods.ELECTED,
        elected -> {
          if (elected.clusterId().equals(found)) {
            link.confirm(elected.member(), found, feed.state());
          }
          return CompletableFuture.completedFuture(Done.DONE);
        });
    network.serve(CatalogMethods.PREVIEW, feed::preview);
    network.serve(CatalogMethods.KNOWN, _ -> CompletableFuture.completedFuture(feed.known(found)));
    network.serve(
        CatalogMethods.LAST_SEEN, _ -> CompletableFuture.completedFuture(follower.seen()));
  }

  /** Members may have been added since the node was configured. */
  private static Collection<String> addresses(List<String> seeds, CatalogState state) {
    Set<String> addresses = new TreeSet<>(seeds);
    addresses.addAll(Leader.listedIn(state.nodes()));
    return addresses;
  }

  private Boot start(String nodeName, @Nullable String address, long heapBytes) {
    long nonce = scheduler.random().nextLong();
    long known = 1;
    while (true) {
      Node node = Futures.join(follower.reach(known)).nodes().get(nodeName);
      if (node != null && address != null && !node.address().equals(address)) {
        follower.stop();
        throw SqlState.BAD_CONFIGURATION.error(
            "the cluster's %s is at %s, not %s; a node cannot move, so add this one under another name"
                .formatted(nodeName, node.address(), address));
      }
      Proposal start =
          new Proposal(
              clusterId,
              new Request.Start(nodeName, node == null ? 0 : node.boot(), nonce, heapBytes));
      Outcome outcome = patiently(() -> leader.call(CatalogMethods.SUBMIT, start, ATTEMPT));
      Failure refusal = outcome.refusal();
      known = outcome.index();
      if (refusal == null) {
        Futures.join(follower.reach(known));
        return new Boot(nodeName, known);
      }
      if (refusal.state() != SqlState.ROLLED_BACK) {
        follower.stop();
        throw refusal.toException();
      }
    }
  }

  private <R> R patiently(Supplier<CompletableFuture<R>> attempt) {
    while (true) {
      Optional<R> reply = retry(attempt, scheduler.deadline(PATIENCE));
      if (reply.isPresent()) {
        return reply.get();
      }
      LOG.info("Waiting for the catalog to be formed and to have a leader: {}", leader.refusals());
    }
  }

  /** The first reply, or nothing at the deadline. */
  private <R> Optional<R> retry(Supplier<CompletableFuture<R>> attempt, Deadline deadline) {
    do {
      CompletableFuture<R> reply = attempt.get();
      try {
        if (scheduler.awaitDone(reply, deadline.remaining())) {
          return Optional.of(Futures.join(reply));
        }
      } catch (IsochronException e) {
        if (!Leader.isUnreachable(e)) {
          throw e;
        }
        scheduler.sleep(deadline.remainingUpTo(RETRY_AFTER));
      }
    } while (!deadline.hasPassed());
    return Optional.empty();
  }

  @Override
  public Boot boot() {
    return boot;
  }

  @Override
  public Optional<Grants> lastGrants(Securable thing, long goneAfter) {
    return follower.lastGrants().on(thing, goneAfter);
  }

  @Override
  public long lastMarkedDown() {
    return follower.lastMarkedDown();
  }

  @Override
  public CatalogState state() {
    return follower.state();
  }

  @Override
  public boolean hasHeardWithin(Duration span) {
    return scheduler.nanoTime() - poller.heardAt() < span.toNanos();
  }

  @Override
  public Signal changed() {
    return follower.changed();
  }

  @Override
  public void hurry() {
    poller.hurry();
  }

  @Override
  public CompletableFuture<CatalogState> fresh(Duration limit) {
    return freshReads.fresh(limit);
  }

  @Override
  public CompletableFuture<CatalogState> freshForReads(Duration limit) {
    return freshReads.freshForReads(limit);
  }

  @Override
  public CompletableFuture<Latest> freshForTable(int table, Duration limit) {
    return freshReads.freshForTable(table, limit);
  }

  @Override
  public @Nullable CatalogState freshNow() {
    return freshReads.freshNow();
  }

  @Override
  public @Nullable CatalogState whollyFreshNow() {
    return freshReads.whollyFreshNow();
  }

  @Override
  public @Nullable CatalogState leased(int table) {
    return leases.stateFor(table);
  }

  @Override
  public CatalogState stateKnowing(long delta) {
    return follower.stateKnowingDelta(delta);
  }

  @Override
  public CompletableFuture<Proven> provenForTables(Duration limit) {
    return freshReads.provenForTables(limit);
  }

  @Override
  public CompletableFuture<Proven> provenForPast(Duration limit) {
    return pastReads.prove(limit);
  }

  @Override
  public CompletableFuture<CatalogState> freshIfQuick(Duration limit) {
    return pastReads.isCatalogSilent()
        ? CompletableFuture.failedFuture(SqlState.UNAVAILABLE.error("the catalog is silent"))
        : freshReads.freshForReads(PastReads.PATIENCE);
  }

  @Override
  public Accepted submit(Command command, Deadline deadline) {
    Request.Submit submit;
    synchronized (unsettled) {
      unsettled.add(nextSequence);
      submit = new Request.Submit(boot, nextSequence++, unsettled.first(), command);
    }
    try {
      return propose(submit, deadline)
          .filter(outcome -> isLoneCommit(command, outcome) || isShown(outcome, deadline))
          .orElseThrow(Catalog::unanswered)
          .accepted();
    } finally {
      synchronized (unsettled) {
        unsettled.remove(submit.sequence());
      }
    }
  }

  private Optional<Outcome> propose(Request.Submit submit, Deadline deadline) {
    AtomicInteger attempts = new AtomicInteger();
    Supplier<Proposal> proposal =
        () ->
            new Proposal(
                clusterId, submit, attempts.incrementAndGet() == 1 && Format.written() >= 5);
    try {
      return retry(() -> leader.call(CatalogMethods.SUBMIT, proposal.get(), ATTEMPT), deadline);
    } catch (IsochronException e) {
      // Any attempt would have met these two. Other failures say nothing of an earlier one.
      if (attempts.get() == 1
          || e.state() == SqlState.LIMIT_EXCEEDED
          || e.state() == SqlState.NOT_SUPPORTED) {
        throw e;
      }
      throw SqlState.OUTCOME_UNKNOWN.error(
          "the catalog's answer was lost, and asking again failed (%s); look in sys.writes, then in sys.deltas"
              .formatted(e.getMessage()),
          e);
    }
  }

  private static boolean isLoneCommit(Command command, Outcome outcome) {
    return (Command.isLoneCommit(command) || command instanceof Command.CommitEach)
        && outcome.refusal() == null;
  }

  private boolean isShown(Outcome outcome, Deadline deadline) {
    return scheduler.awaitDone(follower.reach(outcome.index()), deadline.remaining());
  }

  @Override
  public List<DeltaRecord> deltas(long after, int limit, Deadline deadline) {
    List<DeltaRecord> found = new ArrayList<>();
    CatalogMethods.Found page;
    do {
      page =
          search(
              new Query.After(
                  found.isEmpty() ? after : found.getLast().delta(), limit - found.size()),
              deadline);
      found.addAll(page.deltas());
    } while (page.more() && found.size() < limit);
    return found;
  }

  @Override
  public Optional<DeltaRecord> labelled(String label, Deadline deadline) {
    return search(new Query.Labelled(label), deadline).deltas().stream().findFirst();
  }

  @Override
  public long deltaAt(Instant time, Deadline deadline) {
    // Messages cannot carry every instant, and no delta is stamped before 1970.
    return time.isBefore(Instant.EPOCH) ? 0 : persist(() -> askDeltaAt(time), deadline);
  }

  /** The others are asked only if the leader fails to answer soon. */
  private CompletableFuture<Long> askDeltaAt(Instant time) {
    Search search = new Search(follower.known(clusterId), new Query.LastBy(time));
    CompletableFuture<Long> ofLeader =
        leader
            .call(CatalogMethods.HISTORY, search, ATTEMPT)
            .thenApply(found -> found.deltas().isEmpty() ? 0 : found.deltas().getFirst().delta());
    return scheduler.awaitDone(ofLeader, FreshReads.LEADERLESS_AFTER)
            && !ofLeader.isCompletedExceptionally()
        ? ofLeader
        : timeSearch.deltaAt(time, boot, ofLeader);
  }

  @Override
  public List<EventRecord> events(long after, Deadline deadline) {
    var request = new CatalogMethods.EventsAfter(follower.known(clusterId), after);
    return ask(CatalogMethods.EVENTS, request, deadline).events();
  }

  @Override
  public Replicated replicated(Deadline deadline) {
    return ask(CatalogMethods.REPLICATED, boot, deadline);
  }

  private CatalogMethods.Found search(Query query, Deadline deadline) {
    return ask(CatalogMethods.HISTORY, new Search(follower.known(clusterId), query), deadline);
  }

  private <Q, R> R ask(Method<Q, R> method, Q request, Deadline deadline) {
    return persist(() -> leader.call(method, request, ATTEMPT), deadline);
  }

  private <R> R persist(Supplier<CompletableFuture<R>> attempt, Deadline deadline) {
    return retry(attempt, deadline)
        .orElseThrow(
            () ->
                SqlState.UNAVAILABLE.error(
                    "the catalog did not answer in time; check that a majority of its members is up"));
  }

  @Override
  public Optional<String> leader() {
    return leader.last().map(found -> found.leading().member());
  }

  public Landmark landmark() {
    return follower.landmark();
  }

  public boolean isStopped() {
    return follower.isStopped();
  }

  /** Stops following the feed. The run itself ends when the node is marked down or starts again. */
  @Override
  public void close() {
    follower.stop();
  }
}
