package io.isochron.catalog.member;

import io.isochron.catalog.LogZones;
import io.isochron.catalog.client.Detours;
import io.isochron.catalog.feed.Source;
import io.isochron.catalog.machine.Bookkeeping;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.ClockDoubts;
import io.isochron.catalog.state.ClockReading;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.Leading;
import io.isochron.catalog.wire.CatalogMethods.News;
import io.isochron.catalog.wire.CatalogMethods.Proposal;
import io.isochron.catalog.wire.LeaseMethods;
import io.isochron.catalog.wire.LeaseMethods.Lease;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.Replicated;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Answers {@link CatalogMethods} from a replica and its log. */
public final class CatalogServer {
  private static final Duration SECOND_ZONE_WAIT = Duration.ofMillis(800);

  private record Attempt(long term, Object sender, long sequence, boolean isFirst) {}

  private final Map<Attempt, CompletableFuture<Outcome>> underWay = new ConcurrentHashMap<>();
  private final RefusedAttempts refused = new RefusedAttempts();
  private final String name;
  private final Replica replica;
  private final ReplicatedLog log;
  private final AgreedTime clock;
  private final Scheduler scheduler;
  private final Source source;
  private final HistoryAnswers history;
  private BooleanSupplier hasLoggedDoubts = () -> true;

  /** The replica must be that of the log, and of a cluster that has been formed. */
  public CatalogServer(
      String name, Replica replica, ReplicatedLog log, AgreedTime clock, Scheduler scheduler) {
    this.name = name;
    this.replica = replica;
    this.log = log;
    this.clock = clock;
    this.scheduler = scheduler;
    source = new Source(replica.feed(), scheduler);
    history =
        new HistoryAnswers(name, replica, clock, scheduler, () -> hasLoggedDoubts.getAsBoolean());
  }

  /** Before {@link #serve}, for a member that may have doubts which the log does not have yet. */
  public CatalogServer awaiting(Format2Doubts doubts) {
    hasLoggedDoubts = doubts::areLogged;
    return this;
  }

  public void serve(Network network) {
    LeadProofs proofs = new LeadProofs(name, replica, log, network);
    clock.onReading(this::logIfNew);
    network.serve(Format2Doubts.INHERIT, doubts -> log.append(clock.stamp(doubts)));
    network.serve(CatalogMethods.LEADER, _ -> leading());
    network.serve(
        CatalogMethods.MEMBERS,
        _ ->
            CompletableFuture.completedFuture(
                CatalogMethods.Members.among(replica.state().nodes())));
    network.serve(
        CatalogMethods.SUBMIT,
        proposal -> asLeader(proposal.clusterId(), _ -> submit(proposal, proofs)));
    network.serve(
        LeaseMethods.ASK,
        wanted -> asLeader(wanted.clusterId(), term -> lease(term, wanted, network, proofs)));
    network.serve(CatalogMethods.FEED, this::poll);

    network.serve(
        CatalogMethods.STATE, wanted -> CompletableFuture.completedFuture(source.piece(wanted)));
    network.serve(CatalogMethods.PROBE, this::stand);
    network.serve(CatalogMethods.TAIL, known -> asMember(known, () -> tailAfter(known)));
    network.serve(
        CatalogMethods.DELTA_AT, asked -> asMember(asked.known(), () -> history.deltaAt(asked)));
    network.serve(CatalogMethods.REPLICATED, this::replicated);
    network.serve(
        CatalogMethods.HISTORY,
        search -> search(search.known(), () -> history.answer(search.query())));
    network.serve(
        CatalogMethods.EVENTS, after -> search(after.known(), () -> history.events(after.event())));
    new StreamServer(replica.feed(), replica.history(), scheduler).serve(network);
    Detours.offer(network, replica::state);
  }

  private CompletableFuture<Leading> leading() {
    requireLeaderOf(replica.clusterId());
    return CompletableFuture.completedFuture(new Leading(name, replica.clusterId()));
  }

  private CompletableFuture<Lease> lease(
      long term, LeaseMethods.Wanted wanted, Network network, LeadProofs proofs) {
    LeaseBook leases = log.leases();
    Lease lease = leases == null ? Lease.REFUSED : leases.grant(term, wanted, network);
    return lease.equals(Lease.REFUSED)
        ? CompletableFuture.completedFuture(lease)
        : proofs.prove(term).thenApply(_ -> lease);
  }

  private CompletableFuture<Outcome> submit(Proposal proposal, LeadProofs proofs) {
    if (!(proposal.request() instanceof Request.Start
        || proposal.request() instanceof Request.Submit)) {
      throw SqlState.NOT_PERMITTED.error(
          "only the catalog's members may log " + proposal.request().getClass().getSimpleName());
    }
    Request request = proposal.request();
    return (proposal.isFirst() && request instanceof Request.Submit submit
            ? logOnce(attempt(request, true), () -> appendFirst(submit, proofs))
            : repeat(request))
        .thenCompose(this::onceSafe);
  }

  private CompletableFuture<Outcome> appendFirst(Request.Submit submit, LeadProofs proofs) {
    refused.requireNew(submit);
    return append(submit, it -> log.append(it, proofs::prove))
        .thenApply(
            outcome -> {
              if (outcome.refusal() != null) {
                refused.add(submit);
              }
              return outcome;
            });
  }

  /** The first attempt's refusal may be in no log, and another copy may yet be on its way. */
  private CompletableFuture<Outcome> repeat(Request request) {
    Supplier<CompletableFuture<Outcome>> anew =
        () -> logOnce(attempt(request, false), () -> append(request, log::append));
    CompletableFuture<Outcome> first = underWay.get(attempt(request, true));
    return first == null
        ? anew.get()
        : first.thenCompose(
            outcome ->
                outcome.refusal() == null
                    ? first
                    : scheduler.spawn(() -> Futures.join(anew.get())));
  }

  private CompletableFuture<Outcome> append(
      Request request, Function<Entry, CompletableFuture<Outcome>> toLog) {
    return toLog
        .apply(clock.stamp(request))
        .exceptionallyCompose(
            failure ->
                Decider.wasPostponed(failure)
                    ? append(request, toLog)
                    : CompletableFuture.failedFuture(failure));
  }

  private Attempt attempt(Request request, boolean isFirst) {
    return request instanceof Request.Submit submit
        ? new Attempt(log.term(), submit.boot(), submit.sequence(), isFirst)
        : new Attempt(log.term(), request, 0, isFirst);
  }

  /**
   * A repeat joins the request that is under way. Logged anew, it would be as slow, and be given up
   * too.
   */
  private CompletableFuture<Outcome> logOnce(
      Attempt attempt, Supplier<CompletableFuture<Outcome>> append) {
    CompletableFuture<Outcome> own = new CompletableFuture<>();
    CompletableFuture<Outcome> earlier = underWay.putIfAbsent(attempt, own);
    if (earlier != null) {
      return earlier;
    }
    Futures.always(own, () -> underWay.remove(attempt, own));
    Futures.when(
        CompletableFuture.completedFuture(append).thenCompose(Supplier::get),
        own::complete,
        own::completeExceptionally);
    return own;
  }

  /**
   * Holds a commit's answer back, even a refusal, until what decided it is on disks in two zones.
   */
  private CompletableFuture<Outcome> onceSafe(Outcome outcome) {
    if (outcome.restsOn() == 0 || isInEnoughZones(outcome.restsOn())) {
      return CompletableFuture.completedFuture(outcome);
    }
    return scheduler.spawn(
        () -> {
          Deadline deadline = scheduler.deadline(SECOND_ZONE_WAIT);
          Backoff pauses = new Backoff(Duration.ofNanos(100_000), Duration.ofMillis(10));
          while (!isInEnoughZones(outcome.restsOn())) {
            if (deadline.hasPassed()) {
              // The sender asks again, and in the end says that the outcome is unknown.
              throw SqlState.NODE_UNREACHABLE.error("no member in a second zone has the commit");
            }
            scheduler.sleep(pauses.next());
          }
          return outcome;
        });
  }

  private boolean isInEnoughZones(long index) {
    return LogZones.of(replica.state())
        .withSparesThat(spare -> mayVote(spare.name()))
        .areEnough(member -> log.isOnDiskOf(member.name(), index));
  }

  private boolean mayVote(String member) {
    ProbeReply.Lead lead = log.lead(log.term());
    return lead == null
        || lead.voters().current().contains(member)
        || lead.voters().former().contains(member);
  }

  /** An idle catalog, too, must remember a move of the clocks. The stamp does not follow it. */
  private void logIfNew(ClockReading reading) {
    ClockDoubts known = replica.state().clocks();
    if (log.isLeader() && !known.after(reading).equals(known)) {
      Futures.bestEffort(
          log.append(Entry.untimed(new Request.ReadClocks()).with(reading)), "logging the clocks");
    }
  }

  /** Followers hear of a commit later than the leader does, so they leave the feed to it. */
  private CompletableFuture<News> poll(Known known) {
    return asLeader(known.clusterId(), _ -> source.poll(known));
  }

  /** A run that a recovery has ended would take this log's indexes for those of its own. */
  private CompletableFuture<Replicated> replicated(Boot asker) {
    requireLeaderOf(replica.clusterId());
    if (!replica.state().isCurrent(asker)) {
      throw SqlState.NODE_UNREACHABLE.error("this run of " + asker.node() + " has ended");
    }
    return CompletableFuture.completedFuture(log.replicated());
  }

  private CompletableFuture<ProbeReply> stand(CatalogMethods.Probe probe) {
    requireCluster(probe.clusterId());
    long term = log.term();
    ProbeReply.Lead lead = log.lead(term);
    boolean quiet = log.isQuietAfter(probe.committed());
    Publisher.Published published = replica.publisher().published();
    // Once deposed, a member may take another leader's voters and commit index.
    long termAfter = log.term();
    return CompletableFuture.completedFuture(
        new ProbeReply(
            name,
            termAfter,
            quiet,
            lead == null || termAfter != term
                ? null
                : new ProbeReply.Lead(Math.min(lead.committed(), published.entry()), lead.voters()),
            published.stateIndex(),
            published.readIndex(),
            replica.publisher().beacon().name(),
            published.changesAfter(probe.stateIndex())));
  }

  private CatalogMethods.Tail tailAfter(Known known) {
    return new CatalogMethods.Tail(
        name, log.votersIfOnlyAfter(known.index(), entry -> Bookkeeping.includes(entry.request())));
  }

  /** Answers only while this member's log runs, whether or not it leads. */
  private <R> CompletableFuture<R> asMember(Known asker, Supplier<R> answer) {
    requireCluster(asker.clusterId());
    var _ = log.term();
    return scheduler.compute(Scheduler.Pool.LOOKUP, answer);
  }

  /**
   * Answers only if this member has led in one term throughout. As a follower it may apply an entry
   * before its leader has published that, and a probe would then miss what a client has been told.
   */
  private <R> CompletableFuture<R> asLeader(
      UUID clusterId, LongFunction<CompletableFuture<R>> answer) {
    requireCluster(clusterId);
    long term = log.term();
    if (log.lead(term) == null || log.term() != term) {
      throw notLeading();
    }
    LeaseBook leases = log.leases();
    if (leases != null) {
      leases.noteLeading(term);
    }
    return answer
        .apply(term)
        .thenApply(
            answered -> {
              if (log.term() != term) {
                throw notLeading();
              }
              return answered;
            });
  }

  private <R> CompletableFuture<R> search(Known known, Supplier<R> answer) {
    return asLeader(
        known.clusterId(),
        _ -> {
          if (replica.state().index() < known.index()) {
            throw SqlState.NODE_UNREACHABLE.error(name + " is still catching up");
          }
          return scheduler.compute(Scheduler.Pool.LOOKUP, answer);
        });
  }

  private void requireCluster(UUID clusterId) {
    if (!clusterId.equals(replica.clusterId())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s belongs to cluster %s, not %s; check the addresses in the configuration"
              .formatted(name, replica.clusterId(), clusterId));
    }
  }

  private void requireLeaderOf(UUID clusterId) {
    requireCluster(clusterId);
    if (!log.isLeader()) {
      throw notLeading();
    }
  }

  private IsochronException notLeading() {
    return SqlState.NODE_UNREACHABLE.error(name + " does not lead the catalog");
  }
}
