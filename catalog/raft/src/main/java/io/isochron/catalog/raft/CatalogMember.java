package io.isochron.catalog.raft;

import io.isochron.catalog.feed.Offers;
import io.isochron.catalog.history.History;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.CatalogServer;
import io.isochron.catalog.member.ClusterClock;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.raft.MemberMethods.Export;
import io.isochron.catalog.raft.MemberMethods.Force;
import io.isochron.catalog.raft.MemberMethods.Form;
import io.isochron.catalog.raft.MemberMethods.Preview;
import io.isochron.catalog.raft.MemberMethods.SegmentOf;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node of the catalog. It waits at its {@link Gate} with Raft off, then runs Raft and answers
 * other nodes. With an empty folder it waits for a bootstrap, or for a member that has the catalog.
 */
public final class CatalogMember implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogMember.class);
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(50);

  private static final String FIRST_LOOK = "its first look at the other members";

  /** A disk with room for the gate and none for the log must not keep the others electing. */
  private static final Duration AFTER_BAD_DISK = Duration.ofSeconds(2);

  private sealed interface Phase {}

  /**
   * Raft is off, and the disk holds {@code stored}.
   *
   * @param resumable what it may start with unaided, since it only ran out of room, and this
   *     process knows that it has forgotten nothing
   */
  private record Waiting(
      RaftFolder.Contents stored, MemberStatus.@Nullable Log log, @Nullable RaftImage resumable)
      implements Phase {
    static Waiting with(RaftFolder.Contents stored) {
      return new Waiting(stored, stored.image() == null ? null : stored.image().describe(), null);
    }

    Waiting resuming(@Nullable RaftImage image) {
      return new Waiting(stored, log, image);
    }
  }

  private record Running(RatisLog log) implements Phase {}

  /**
   * Between the other two, or closed. It says nothing of itself, as what it said might be stale.
   */
  private record Silent() implements Phase {}

  private final MemberSettings settings;
  private final Network network;
  private final Scheduler scheduler;
  private final Peers peers;
  private final RaftFolder folder;
  private final Offers exports;
  private final ClusterClock clock;
  private final CompletableFuture<UUID> clusterId = new CompletableFuture<>();

  /** Held to change the phase or the disk. */
  private final ReentrantLock lock = new ReentrantLock();

  /** Those of its configuration, and those that others have introduced. */
  private final Map<String, String> listed;

  private @Nullable RestoredHistory heir;
  private volatile Phase phase;
  private volatile String waitingFor = FIRST_LOOK;

  /** It is about to replace its log, so no other member may pass a gate on the word of the old. */
  private volatile boolean recovering;

  private CatalogMember(MemberSettings settings, Network network, Scheduler scheduler) {
    this.settings = settings;
    this.network = network;
    this.scheduler = scheduler;
    peers = new Peers(network, scheduler);
    folder = new RaftFolder(settings.folder(), settings.name());
    exports = new Offers(scheduler);
    listed = new ConcurrentSkipListMap<>(settings.listed());
    phase = Waiting.with(folder.read());
    clock = new ClusterClock(network, scheduler, folder.own(), this::otherVoters);
  }

  /** Reads the folder and returns, leaving the member to pass its gate in the background. */
  public static CatalogMember start(MemberSettings settings, Network network, Scheduler scheduler) {
    CatalogMember member = new CatalogMember(settings, network, scheduler);
    member.serve(MemberMethods.STATUS, _ -> member.status());
    member.serve(CatalogMethods.VOTERS, _ -> member.voters().names());
    member.serve(MemberMethods.EXPORT, member::export);
    member.serve(MemberMethods.PIECE, member.exports::piece);
    member.serve(MemberMethods.SEGMENT, member::segment);
    member.serve(MemberMethods.PREVIEW, _ -> member.preview());
    member.obey(CatalogMethods.INTRODUCE, member::meet);
    member.obey(MemberMethods.FORM, member::form);
    member.obey(MemberMethods.INHERIT, member::inherit);
    member.obey(MemberMethods.INHERIT_STATE, member::inheritState);
    member.obey(MemberMethods.RESTORE, member::formFrom);
    member.obey(MemberMethods.ENLIST, member::standAside);
    member.obey(MemberMethods.FORCE, member::force);
    member.obey(MemberMethods.ADD, node -> member.membership().add(node));
    member.obey(MemberMethods.REMOVE, name -> member.membership().remove(name));
    member.clock.start();
    scheduler.start(member::waitAtGate);
    return member;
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
    return phase instanceof Running(RatisLog log) && log.isLeader();
  }

  /** Completes when this member has passed its gate, and so knows its cluster for certain. */
  public CompletableFuture<UUID> clusterId() {
    return clusterId.copy();
  }

  /** The time that a majority of the members agree on. */
  public ClusterClock clock() {
    return clock;
  }

  private Optional<Collection<String>> otherVoters() {
    if (!(phase instanceof Running(RatisLog log))) {
      return Optional.empty();
    }
    Map<String, String> others = new TreeMap<>(log.voters().current());
    others.remove(settings.name());
    return Optional.of(others.values());
  }

  /** Why the catalog cannot count on this member for its majority, if it cannot. Does not block. */
  public Optional<String> unfitness() {
    return switch (phase) {
      case Waiting _ -> Optional.of("it waits for " + waitingFor);
      case Silent _ -> Optional.of("it is starting or stopping Raft");
      case Running(RatisLog log) ->
          log.takesPart()
              ? Optional.empty()
              : Optional.of("it hears from no leader, or is behind the leader's log");
    };
  }

  /** What is wrong with this member's clock. Does not block. */
  public Optional<String> trouble() {
    long seconds = clock.error().toSeconds();
    return seconds == 0
        ? Optional.empty()
        : Optional.of(
            "its clock is %d s %s the other members'; set it right"
                .formatted(Math.abs(seconds), seconds > 0 ? "ahead of" : "behind"));
  }

  private Voters voters() {
    return phase instanceof Waiting waiting && waiting.log() != null
        ? waiting.log().voters()
        : running().voters();
  }

  private Membership membership() {
    return new Membership(running(), peers, clock);
  }

  private MemberStatus status() {
    if (recovering) {
      throw notRunning();
    }
    return switch (phase) {
      case Running(RatisLog log) -> log.status();
      case Waiting waiting -> status(waiting);
      case Silent _ -> throw notRunning();
    };
  }

  private MemberStatus status(Waiting waiting) {
    return new MemberStatus(
        settings.name(),
        waiting.stored().clusterId(),
        waiting.stored().term(),
        waiting.log(),
        false,
        waitingFor,
        new TreeMap<>(listed));
  }

  private void meet(CatalogMethods.Introduction introduction) {
    if (phase instanceof Waiting waiting
        && introduction.clusterId().equals(waiting.stored().clusterId())) {
      introduction.members().forEach(listed::putIfAbsent);
    }
  }

  RatisLog running() {
    if (phase instanceof Running(RatisLog log)) {
      return log;
    }
    throw notRunning();
  }

  private IsochronException notRunning() {
    return SqlState.NODE_UNREACHABLE.error(settings.name() + " is not running Raft");
  }

  private void waitAtGate() {
    Gate gate = new Gate(settings.name(), peers);
    while (phase instanceof Waiting waiting) {
      try {
        RaftImage image = pass(gate, waiting);
        exclusively(() -> run(waiting, image));
      } catch (IsochronException e) {
        if (isFinal(e)) {
          throw e;
        }
        if (!e.getMessage().equals(waitingFor)) {
          waitingFor = e.getMessage();
          LOG.info("{} waits for: {}", settings.name(), waitingFor);
        }
        scheduler.sleep(BETWEEN_ATTEMPTS);
      }
    }
  }

  /** The gate comes first, because a leader's state has no long log and so needs less room. */
  private RaftImage pass(Gate gate, Waiting waiting) {
    try {
      return gate.pass(status(waiting), waiting.stored().image());
    } catch (IsochronException e) {
      if (waiting.resumable() == null || isFinal(e)) {
        throw e;
      }
      LOG.debug("{} need not wait for: {}", settings.name(), e.getMessage());
      return waiting.resumable();
    }
  }

  private static boolean isFinal(IsochronException refusal) {
    return refusal.state() == SqlState.BAD_CONFIGURATION
        || refusal.state() == SqlState.NOT_SUPPORTED;
  }

  @SuppressWarnings("ReferenceEquality") // Any change of phase voids the attempt.
  private void run(Waiting attempted, RaftImage image) {
    if (phase != attempted) {
      return;
    }
    Replica replica = restore(image);
    folder.replace(image);
    phase = new Silent();
    RatisLog log;
    try {
      log =
          new RatisLog(
              settings,
              folder.storage(),
              image.snapshot(),
              replica,
              (file, from) -> fetchSegment(image, file, from),
              network,
              scheduler,
              cause -> scheduler.start(() -> backToGate(cause)));
    } catch (IsochronException noRoom) {
      phase = Waiting.with(folder.read()).resuming(image); // Raft has heard and said nothing.
      throw noRoom;
    }
    new CatalogServer(settings.name(), replica, log, clock, scheduler).serve(network);
    phase = new Running(log);
    SlowDiskWatch.start(log, clock, scheduler);
    LOG.info(
        "{} starts Raft in term {} at entry {}, with voters {}",
        settings.name(),
        image.term(),
        image.last().index(),
        log.voters().all().keySet());
    clusterId.complete(image.clusterId());
  }

  /** The gate keeps what is intact, fetches the rest, and waits for room, as at any start. */
  private void backToGate(Throwable cause) {
    LOG.error(
        "{} stops Raft, and goes back to its gate: {}", settings.name(), cause.getMessage(), cause);
    exclusively(
        () -> {
          if (phase instanceof Running(RatisLog log) && log.isStopped()) {
            stopRaft(log, AFTER_BAD_DISK, RatisLog.isLackOfSpace(cause));
          }
        });
  }

  private void stopRaft(RatisLog log, Duration rest, boolean mayResume) {
    phase = new Silent();
    log.close();
    waitingFor = FIRST_LOOK;
    RaftFolder.Contents stored = folder.read();
    phase = Waiting.with(stored).resuming(mayResume ? log.ifComplete(stored.image()) : null);
    scheduler.start(
        () -> {
          scheduler.sleep(rest);
          waitAtGate();
        });
  }

  private Replica newReplica(UUID cluster) {
    return new Replica(folder.history(cluster), scheduler, settings.segmentDeltas());
  }

  /** A replica at an image's snapshot, with every file of its history verified and on this disk. */
  private Replica restore(RaftImage image) {
    Replica replica = newReplica(image.clusterId());
    replica.restore(image.snapshot().replica(), (file, from) -> fetchSegment(image, file, from));
    return replica;
  }

  private byte[] fetchSegment(RaftImage image, History.File file, int from) {
    Voters voters =
        phase instanceof Running(RatisLog log) ? log.voters() : image.describe().voters();
    Set<String> addresses = new TreeSet<>(listed.values());
    addresses.addAll(voters.all().values());
    return peers.segment(addresses, settings.name(), new SegmentOf(image.clusterId(), file, from));
  }

  private byte[] segment(SegmentOf wanted) {
    if (!wanted.clusterId().equals(status().clusterId())) {
      throw SqlState.UNAVAILABLE.error(
          settings.name() + " holds nothing of cluster " + wanted.clusterId());
    }
    return phase instanceof Running(RatisLog log)
        ? log.replica().contents(wanted.file(), wanted.from())
        : History.read(folder.history(wanted.clusterId()), wanted.file(), wanted.from());
  }

  private Piece export(Export export) {
    if (export.afterBarrier()) {
      Futures.join(running().append(Entry.untimed(new Request.Barrier())));
    }
    return exports.offer(Codec.of(RaftImage.class).encode(image()));
  }

  private RaftImage image() {
    return phase instanceof Waiting waiting && waiting.stored().image() != null
        ? waiting.stored().image()
        : running().image();
  }

  /**
   * Every member must be empty, which this one checks for itself in case the request is a late
   * copy.
   */
  private void ifUnformed(Form form, Runnable work) {
    exclusively(
        () -> {
          if (form.clusterId().equals(status().clusterId())) {
            return;
          }
          Map<String, String> members = InitialRaftStates.members(form.nodes());
          Map<String, MemberStatus> statuses = peers.askAll(members.values(), MemberMethods.STATUS);
          members.forEach((name, address) -> requireEmpty(name, address, statuses.get(address)));
          if (!members.containsKey(settings.name())) {
            throw SqlState.BAD_CONFIGURATION.error(
                "%s is not among the members %s".formatted(settings.name(), members));
          }
          work.run();
        });
  }

  private void form(Form form) {
    ifUnformed(
        form, () -> store(InitialRaftStates.formed(newReplica(form.clusterId()), form.nodes())));
  }

  private void inherit(MemberMethods.Inherit next) {
    ifUnformed(next.form(), () -> heir(next.form().clusterId()).add(next.deltas(), next.events()));
  }

  private void inheritState(MemberMethods.StatePart part) {
    ifUnformed(part.form(), () -> heir(part.form().clusterId()).add(part));
  }

  private void formFrom(Form form) {
    UUID cluster = form.clusterId();
    ifUnformed(
        form,
        () -> {
          CatalogState state = heir(cluster).state();
          store(
              InitialRaftStates.restored(
                  newReplica(cluster), state, heir(cluster).historyOf(state)));
          heir = null;
        });
  }

  private RestoredHistory heir(UUID cluster) {
    if (heir == null || !heir.isFor(cluster)) {
      heir = new RestoredHistory(folder.history(cluster), settings.segmentDeltas());
    }
    return heir;
  }

  private static void requireEmpty(String name, String address, @Nullable MemberStatus status) {
    if (status == null) {
      throw SqlState.NODE_UNREACHABLE.error(
          "%s does not answer at %s; start every catalog member".formatted(name, address));
    }
    if (!status.name().equals(name)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s answers at %s, in place of %s".formatted(status.name(), address, name));
    }
    if (status.clusterId() != null) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "%s already belongs to cluster %s; a cluster is formed only once"
              .formatted(name, status.clusterId()));
    }
  }

  private Preview preview() {
    lock.lock();
    try {
      RaftImage image = image();
      Salvage salvage = salvage(image);
      CatalogState state = salvage.replica().state();
      return new Preview(
          image.last(),
          state.index(),
          state.lastDelta(),
          List.copyOf(state.nodes().values()),
          salvage.helper(),
          salvage.guide() == null ? null : salvage.guide().node(),
          salvage.seenLater(),
          salvage.tablesAtRisk(),
          salvage.unheardSealers(),
          salvage.unheardNotes());
    } finally {
      lock.unlock();
    }
  }

  private Salvage salvage(RaftImage image) {
    return Salvage.of(settings.name(), image, () -> restore(image), peers);
  }

  /**
   * Leaves this member as if it had been restarted. Without a leader it then needs the member that
   * is recovered from, so it cannot go on with a log that the recovered one outranks.
   */
  private void standAside(Force force) {
    exclusively(
        () -> {
          requireNotAhead(force);
          if (phase instanceof Running(RatisLog log)) {
            stopRaft(log, Duration.ZERO, false);
            requireNotAhead(force);
          } else if (phase instanceof Waiting waiting) {
            phase = waiting.resuming(null);
          }
        });
  }

  private void requireNotAhead(Force force) {
    MemberStatus now = status();
    if (now.leads()
        || (now.clusterId() != null && !force.clusterId().equals(now.clusterId()))
        || (now.log() != null && force.expected().isBefore(now.log().last()))) {
      throw movedOn();
    }
  }

  private void force(Force force) {
    exclusively(
        () -> {
          requireUnchanged(force);
          if (phase instanceof Running(RatisLog log)) {
            stopRaft(log, Duration.ZERO, false);
            requireUnchanged(force);
          }
          Salvage kept = salvage(image());
          if (kept.replica().state().index() != force.keptIndex()
              || force.guided() != (kept.guide() != null)) {
            throw movedOn();
          }
          recovering = true;
          try {
            enlistOthers(force);
            LOG.warn(
                "Recovering the catalog from the log of {}, with voters {}",
                settings.name(),
                force.voters().keySet());
            store(InitialRaftStates.recovered(kept, force, scheduler.random()));
          } finally {
            recovering = false;
          }
        });
  }

  private void enlistOthers(Force force) {
    force.voters().entrySet().stream()
        .filter(voter -> !voter.getKey().equals(settings.name()))
        .map(voter -> scheduler.spawn(() -> enlist(voter.getKey(), voter.getValue(), force)))
        .toList()
        .forEach(Futures::join);
  }

  private Done enlist(String name, String address, Force force) {
    try {
      return peers.enlist(address, force);
    } catch (IsochronException e) {
      if (e.state() != SqlState.NODE_UNREACHABLE) {
        throw e;
      }
      throw SqlState.UNAVAILABLE.error(
          "nothing was recovered, as %s has no answer from %s; mend that link, or stop %s and plan again"
              .formatted(settings.name(), name, name),
          e);
    }
  }

  private void requireUnchanged(Force force) {
    MemberStatus now = status();
    if (now.leads()
        || now.log() == null
        || !now.log().last().equals(force.expected())
        || !force.clusterId().equals(now.clusterId())) {
      throw movedOn();
    }
  }

  private static IsochronException movedOn() {
    return SqlState.ROLLED_BACK.error(
        "the catalog has moved on since the recovery was planned; look at it again");
  }

  private void store(RaftImage seed) {
    folder.replace(seed);
    phase = Waiting.with(RaftFolder.Contents.of(seed));
  }

  private void exclusively(Runnable work) {
    lock.lock();
    try {
      work.run();
    } finally {
      lock.unlock();
    }
  }

  /** Stops Raft. Nothing is lost if a member is killed instead. */
  @Override
  public void close() {
    exclusively(
        () -> {
          Phase last = phase;
          phase = new Silent();
          if (last instanceof Running(RatisLog log)) {
            log.close();
          }
        });
  }
}
