package io.isochron.catalog.raft;

import io.isochron.catalog.feed.Offers;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.CatalogServer;
import io.isochron.catalog.member.ClusterClock;
import io.isochron.catalog.member.Format2Doubts;
import io.isochron.catalog.member.Previews;
import io.isochron.catalog.raft.MemberMethods.Export;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Linux;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A node of the catalog. It waits at its {@link Gate} with Raft off, then runs Raft and answers
 * other nodes. With an empty folder it waits for a bootstrap, or for a member that has the catalog.
 */
public final class CatalogMember implements AutoCloseable {
  private static final Duration PARTING = Duration.ofSeconds(10);

  private final MemberSettings settings;
  private final Network network;
  private final Scheduler scheduler;
  private final Peers peers;
  private final Offers exports;
  private final MemberLifecycle lifecycle;
  private final ClusterClock clock;
  private final Format2Doubts format2Doubts;
  private volatile Supplier<Optional<String>> stateTrouble = Optional::empty;

  private CatalogMember(MemberSettings settings, Network network, Scheduler scheduler) {
    this.settings = settings;
    this.network = network;
    this.scheduler = scheduler;
    peers = new Peers(network, scheduler);
    exports = new Offers(scheduler);
    RaftFolder folder = new RaftFolder(settings.folder(), settings.name());
    lifecycle = new MemberLifecycle(settings, peers, folder, this::serveRun);
    clock =
        new ClusterClock(
            network, scheduler, Linux.IS_RUNNING ? Linux::slewNanos : () -> 0, this::otherVoters);
    format2Doubts = Format2Doubts.handOver(folder.own(), network, scheduler, this::allVoters);
  }

  /** Reads the folder and returns, leaving the member to pass its gate in the background. */
  public static CatalogMember start(MemberSettings settings, Network network, Scheduler scheduler) {
    CatalogMember member = new CatalogMember(settings, network, scheduler);
    member.serveMembers();
    member.serveOperator();
    member.clock.start();
    member.lifecycle.start();
    return member;
  }

  private void serveMembers() {
    serve(MemberMethods.STATUS, _ -> lifecycle.status().inFormat(Format.written()));
    serve(MemberMethods.DAMAGE, _ -> lifecycle.status().damage());
    serve(CatalogMethods.VOTERS, _ -> lifecycle.voters().names());
    serve(MemberMethods.RAISE_TERM, raise -> lifecycle.raiseTerm(raise).inFormat(Format.written()));
    serve(MemberMethods.NEW_RUN, lifecycle::hear);
    obey(MemberMethods.PARTING, lifecycle::keep);
    serve(MemberMethods.EXPORT, this::export);
    serve(MemberMethods.PIECE, exports::piece);
    serve(MemberMethods.SEGMENT, lifecycle::segment);
    obey(CatalogMethods.INTRODUCE, lifecycle::meet);
  }

  private void serveOperator() {
    MemberFormation formation = new MemberFormation(lifecycle, peers, settings.segmentDeltas());
    obey(MemberMethods.FORM, formation::form);
    obey(MemberMethods.INHERIT, formation::inherit);
    obey(MemberMethods.INHERIT_STATE, formation::inheritState);
    obey(MemberMethods.RESTORE, formation::formFrom);
    MemberRecovery recovery = new MemberRecovery(lifecycle, peers);
    serve(MemberMethods.PREVIEW, _ -> recovery.preview());
    obey(MemberMethods.ENLIST, recovery::standAside);
    obey(MemberMethods.FORCE, recovery::force);
    obey(MemberMethods.ADD, node -> membership().add(node));
    obey(MemberMethods.REMOVE, name -> membership().remove(name));
  }

  private void serveRun(RatisLog log) {
    log.replica().previewWith(new Previews(log, network, scheduler));
    new CatalogServer(settings.name(), log.replica(), log, clock, scheduler)
        .awaiting(format2Doubts)
        .serve(network);
    SlowDiskWatch.start(log, scheduler);
    new LeaderWatch(log, peers).start();
    Spares spares = new Spares(log, peers, clock, settings);
    serve(MemberMethods.SPARES, _ -> spares.standingBy());
    spares.start();
    Divergence divergence = Divergence.ofMember(log, peers);
    serve(MemberMethods.DIGESTS, _ -> divergence.digests());
    stateTrouble = divergence::trouble;
    divergence.start();
  }

  private <Q, R> void serve(Method<Q, R> method, Function<Q, R> handler) {
    network.serve(method, request -> scheduler.spawn(() -> handler.apply(request)));
  }

  private <Q> void obey(Method<Q, Done> method, Consumer<Q> handler) {
    network.serve(
        method, request -> scheduler.spawn(Futures.asSupplier(() -> handler.accept(request))));
  }

  /** Whether this member believes that it leads. A hint, on which no promise rests. */
  public boolean isLeader() {
    return lifecycle.log().filter(RatisLog::isLeader).isPresent();
  }

  /** Completes when this member has passed its gate, and so knows its cluster for certain. */
  public CompletableFuture<UUID> clusterId() {
    return lifecycle.clusterId();
  }

  /** The time that a majority of the members agree on. */
  public ClusterClock clock() {
    return clock;
  }

  private Collection<String> allVoters() {
    return lifecycle.log().map(log -> log.voters().all().values()).orElse(List.of());
  }

  private Optional<Collection<String>> otherVoters() {
    return lifecycle
        .log()
        .map(
            log -> {
              Map<String, String> others = new TreeMap<>(log.voters().current());
              others.remove(settings.name());
              return others.values();
            });
  }

  /** Why the catalog cannot count on this member for its majority, if it cannot. Does not block. */
  public Optional<String> unfitness() {
    return lifecycle.unfitness();
  }

  /** What is wrong with this member's state or clock. Does not block. */
  public Optional<String> trouble() {
    return stateTrouble.get().or(this::clockTrouble);
  }

  private Optional<String> clockTrouble() {
    long seconds = clock.error().toSeconds();
    return seconds == 0
        ? Optional.empty()
        : Optional.of(
            "its clock is %d s %s the other members'; set it right"
                .formatted(Math.abs(seconds), seconds > 0 ? "ahead of" : "behind"));
  }

  MemberLifecycle lifecycle() {
    return lifecycle;
  }

  RatisLog running() {
    return lifecycle.running();
  }

  private Membership membership() {
    return new Membership(running(), peers, clock);
  }

  private Piece export(Export export) {
    if (export.afterBarrier()) {
      Futures.join(running().append(Entry.untimed(new Request.Barrier())));
    }
    return exports.offer(Codec.versioned(RaftImage.class).encode(lifecycle.image()));
  }

  /** As the process ends. It eases the next start, and seldom takes long. */
  public void part() {
    scheduler.awaitDone(scheduler.spawn(Futures.asSupplier(lifecycle::part)), PARTING);
  }

  /** Stops Raft. Nothing is lost if a member is killed instead. */
  @Override
  public void close() {
    lifecycle.close();
  }
}
