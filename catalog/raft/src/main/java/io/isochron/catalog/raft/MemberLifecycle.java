package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.raft.MemberMethods.SegmentOf;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.bytes.Format;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a member from its {@link Gate} to a run of Raft and back, and owns its folder. Thread-safe.
 */
final class MemberLifecycle implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberLifecycle.class);
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(50);

  private static final Duration BETWEEN_STANDBY_LOOKS = Duration.ofMillis(500);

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
  private final Consumer<RatisLog> onRun;
  private final Demotion demotion;
  private final BootPage page;
  private final RunMemory memory;
  private final Vouching vouching;
  private final CompletableFuture<UUID> clusterId = new CompletableFuture<>();

  /** Held to change the phase or the disk. */
  private final ReentrantLock lock = new ReentrantLock();

  /** Those of its configuration, and those that others have introduced. */
  private final Map<String, String> listed;

  private volatile Phase phase;
  private volatile boolean standsBy;

  /** The others have been told of this process, and its memory has all that it has done. */
  private volatile boolean isAnnounced;

  /** The highest term that a fence has given this member at its gate. */
  private volatile long leastTerm;

  private volatile String waitingFor = FIRST_LOOK;

  /** It is about to replace its log, so no other member may pass a gate on the word of the old. */
  private volatile boolean recovering;

  /**
   * Reads the folder.
   *
   * @param onRun is given each run of Raft, before the member says that it runs
   */
  MemberLifecycle(
      MemberSettings settings, Peers peers, RaftFolder folder, Consumer<RatisLog> onRun) {
    this.settings = settings;
    this.peers = peers;
    this.folder = folder;
    this.onRun = onRun;
    network = peers.network();
    scheduler = peers.scheduler();
    listed = new ConcurrentSkipListMap<>(settings.listed());
    demotion = new Demotion(peers, settings.listed().values(), this::leave);
    phase = Waiting.with(folder.read());
    page = BootPage.open(settings, RunMemory.BYTES);
    memory = new RunMemory(page.memory());
    vouching = new Vouching(peers, this::log);
  }

  /** Passes the gate in the background. */
  void start() {
    scheduler.start(this::waitAtGate);
  }

  String name() {
    return settings.name();
  }

  CompletableFuture<UUID> clusterId() {
    return clusterId.copy();
  }

  /** Empty unless Raft runs. */
  Optional<RatisLog> log() {
    return phase instanceof Running(RatisLog log) ? Optional.of(log) : Optional.empty();
  }

  Optional<String> unfitness() {
    return switch (phase) {
      case Waiting _ -> standsBy ? Optional.empty() : Optional.of("it waits for " + waitingFor);
      case Silent _ -> Optional.of("it is starting or stopping Raft");
      case Running(RatisLog log) ->
          log.takesPart()
              ? Optional.empty()
              : Optional.of("it hears from no leader, or is behind the leader's log");
    };
  }

  Voters voters() {
    return phase instanceof Waiting waiting && waiting.log() != null
        ? waiting.log().voters()
        : running().voters();
  }

  MemberStatus status() {
    if (recovering) {
      throw notRunning();
    }
    return switch (phase) {
      case Running(RatisLog log) -> log.status().withRuns(memory.own(), vouching.lastRuns(log));
      case Waiting waiting -> status(waiting);
      case Silent _ -> throw notRunning();
    };
  }

  private MemberStatus status(Waiting waiting) {
    return new MemberStatus(
        settings.name(),
        waiting.stored().clusterId(),
        Math.max(waiting.stored().term(), leastTerm),
        waiting.log(),
        false,
        waitingFor,
        new TreeMap<>(listed),
        waiting.stored().lostThrough(),
        memory.own(),
        Map.of());
  }

  MemberMethods.Told hear(MemberMethods.NewRun news) {
    return vouching.hear(name(), news);
  }

  void meet(CatalogMethods.Introduction introduction) {
    if (phase instanceof Waiting waiting
        && introduction.clusterId().equals(waiting.stored().clusterId())) {
      introduction.members().forEach(listed::putIfAbsent);
    }
  }

  /** This member's part in a {@link TermFence}. The log in the answer is read afterwards. */
  MemberStatus raiseTerm(MemberMethods.RaiseTerm raise) {
    exclusively(
        () -> {
          MemberStatus now = status();
          if (now.clusterId() != null && !now.clusterId().equals(raise.clusterId())) {
            throw SqlState.UNAVAILABLE.error(name() + " belongs to another cluster");
          }
          if (phase instanceof Running(RatisLog log)) {
            log.raiseTerm(raise.sender(), raise.term());
          } else if (folder.isEnlisted()) {
            // The absent member may hold a recovered log, which would replace whatever follows.
            throw SqlState.UNAVAILABLE.error(
                "every member to answer, since a recovery has begun; or run `cluster recover` again");
          } else if (raise.term() > now.term()) {
            if (now.log() != null) {
              folder.raiseTerm(raise.clusterId(), raise.term());
            }
            memory.noteTerm(raise.term());
            leastTerm = raise.term();
          }
        });
    return status();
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
    Gate gate = new Gate(settings, peers, this::raiseTerm);
    while (phase instanceof Waiting waiting) {
      try {
        switch (pass(gate, waiting)) {
          case Gate.Verdict.Start start -> {
            announce(waiting, start);
            exclusively(() -> run(waiting, start.image()));
          }
          case Gate.Verdict.StandBy(boolean mayForget) -> {
            exclusively(() -> standBy(waiting, mayForget));
            scheduler.sleep(BETWEEN_STANDBY_LOOKS);
          }
        }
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
  private Gate.Verdict pass(Gate gate, Waiting waiting) {
    try {
      boolean isEnlisted = exclusively(folder::isEnlisted);
      return gate.pass(status(waiting), waiting.stored().image(), memory.mark(), isEnlisted);
    } catch (IsochronException e) {
      if (waiting.resumable() == null || isFinal(e)) {
        throw e;
      }
      LOG.debug("{} need not wait for: {}", settings.name(), e.getMessage());
      return new Gate.Verdict.Start(waiting.resumable(), List.of(), null);
    }
  }

  /** Leaves too few members that would vouch for an earlier run in another memory. */
  @SuppressWarnings("ReferenceEquality") // Any change of phase voids the attempt.
  private void announce(Waiting attempted, Gate.Verdict.Start start) {
    if (isAnnounced) {
      return;
    }
    exclusively(
        () -> {
          if (phase == attempted && start.witness() != null && start.witness().isOwnMemory()) {
            memory.continueSeries();
          } else if (phase == attempted) {
            memory.beginSeries();
          }
        });
    if (Format.written() >= 5) {
      vouching.announce(name(), start);
    }
  }

  /**
   * Before the process ends. If the others could not let this member back in, it stops Raft and
   * leaves its mark with them, since its machine may be about to reboot.
   */
  void part() {
    RatisLog log = log().orElse(null);
    RunMemory.Run run = memory.own();
    if (log == null || run == null || Format.written() < 5) {
      return;
    }
    Set<String> keepers = vouching.keepersFor(log, run);
    if (keepers.isEmpty()) {
      return;
    }
    exclusively(
        () -> {
          stop();
          RunMemory.Mark mark = memory.mark();
          // Another member might vouch for this memory after the mark has been used elsewhere.
          forgetRuns();
          if (mark != null) {
            peers.askAll(
                keepers,
                MemberMethods.PARTING,
                new MemberMethods.Parting(name(), mark),
                Peers.QUESTION);
          }
        });
  }

  void keep(MemberMethods.Parting parting) {
    vouching.keep(parting);
  }

  private void forgetRuns() {
    memory.forget();
    isAnnounced = false;
  }

  private static boolean isFinal(IsochronException refusal) {
    return refusal.state() == SqlState.BAD_CONFIGURATION
        || refusal.state() == SqlState.NOT_SUPPORTED;
  }

  @SuppressWarnings("ReferenceEquality") // Any change of phase voids the attempt.
  private void run(Waiting attempted, RaftImage passed) {
    if (phase != attempted) {
      return;
    }
    standsBy = false;
    RaftImage image = passed.inTermAtLeast(leastTerm);
    memory.startFrom(image);
    isAnnounced = true;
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
              memory,
              network,
              scheduler,
              cause -> scheduler.start(() -> backToGate(cause)),
              demotion::leaveOrHalt);
    } catch (IsochronException noRoom) {
      phase = Waiting.with(folder.read()).resuming(image); // Raft has heard and said nothing.
      throw noRoom;
    }
    onRun.accept(log);
    phase = new Running(log);
    demotion.watch(log);
    vouching.watch(log);
    LOG.info(
        "{} starts Raft in term {} at entry {}, with voters {}",
        settings.name(),
        image.term(),
        image.last().index(),
        log.voters().all().keySet());
    clusterId.complete(image.clusterId());
  }

  /** A spare keeps no log, which would go on holding the rows of tables that are purged. */
  @SuppressWarnings("ReferenceEquality") // Any change of phase voids the attempt.
  private void standBy(Waiting attempted, boolean mayForget) {
    if (!standsBy) {
      LOG.info("{} stands by as a spare", name());
    }
    standsBy = true;
    waitingFor = "a member to replace, as a spare";
    if (phase == attempted && mayForget && attempted.stored().clusterId() != null) {
      forgetRuns();
      folder.clear();
      phase = Waiting.with(folder.read());
    }
  }

  private void leave(RatisLog log) {
    exclusively(
        () -> {
          if (log().filter(log::equals).isPresent()) {
            stopRaft(log, Duration.ZERO, false);
          }
        });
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

  Replica newReplica(UUID cluster) {
    return new Replica(folder.history(cluster), scheduler, settings.segmentDeltas());
  }

  /** A replica at an image's snapshot, with every file of its history verified and on this disk. */
  Replica restore(RaftImage image) {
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

  byte[] segment(SegmentOf wanted) {
    if (!wanted.clusterId().equals(status().clusterId())) {
      throw SqlState.UNAVAILABLE.error(
          settings.name() + " holds nothing of cluster " + wanted.clusterId());
    }
    return phase instanceof Running(RatisLog log)
        ? log.replica().contents(wanted.file(), wanted.from())
        : History.read(folder.history(wanted.clusterId()), wanted.file(), wanted.from());
  }

  RaftImage image() {
    return phase instanceof Waiting waiting && waiting.stored().image() != null
        ? waiting.stored().image()
        : running().image();
  }

  /** Under the lock, leaves this member as if it had been restarted, and in need of every other. */
  void sendToGate() {
    forgetRuns();
    if (phase instanceof Running(RatisLog log)) {
      stopRaft(log, Duration.ZERO, false);
    } else if (phase instanceof Waiting waiting) {
      phase = waiting.resuming(null);
    }
    folder.enlist();
  }

  /** Under the lock, does work during which this member says nothing of its log. */
  void silently(Runnable work) {
    recovering = true;
    try {
      work.run();
    } finally {
      recovering = false;
    }
  }

  Disk history(UUID cluster) {
    return folder.history(cluster);
  }

  /** Under the lock and at the gate, replaces the folder. */
  void store(RaftImage seed) {
    forgetRuns();
    folder.replace(seed);
    phase = Waiting.with(RaftFolder.Contents.of(seed));
  }

  void exclusively(Runnable work) {
    var _ = exclusively(Futures.asSupplier(work));
  }

  <T> T exclusively(Supplier<T> work) {
    lock.lock();
    try {
      return work.get();
    } finally {
      lock.unlock();
    }
  }

  /** Stops Raft. Nothing is lost if a member is killed instead. */
  @Override
  public void close() {
    exclusively(
        () -> {
          stop();
          page.close();
        });
  }

  private void stop() {
    Phase last = phase;
    phase = new Silent();
    if (last instanceof Running(RatisLog log)) {
      log.close();
    }
  }
}
