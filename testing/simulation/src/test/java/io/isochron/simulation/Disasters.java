package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.recovery.KeptLog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdClaims;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.Followed;
import io.isochron.core.disk.Disk;
import io.isochron.core.run.Scheduler;
import io.isochron.host.follow.FollowedLog;
import io.isochron.rpc.Network;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Loses all of the catalog but one member's log, and recovers from that by the real rules. The
 * member has mostly been cut off for a while, often as the leader, so its log lacks entries and may
 * end in others that never committed.
 */
final class Disasters {
  /** A bug put in on purpose. */
  enum Bug {
    NONE,

    /** The numbers go on from the last delta that is kept. */
    NO_JUMP,

    /** The numbers at the log's end count as its own, though no node has seen them commit. */
    TRUSTED_TAIL,

    /** Nodes delete by what has committed, and do not wait for every voter. */
    EAGER_DELETION
  }

  private static final String OPERATOR = "operator";

  private final SimCluster cluster;
  private final Scheduler clock;
  private final Network network;
  private final Ledger ledger;
  private final Bug bug;
  private final SplittableRandom random;

  /** How many recoveries have lost a delta. */
  int losses;

  Disasters(SimCluster cluster, Scheduler clock, Ledger ledger, Bug bug) {
    this.cluster = cluster;
    this.clock = clock;
    this.ledger = ledger;
    this.bug = bug;
    random = cluster.world.random();
    network = cluster.network.attach((SimProcess) clock, OPERATOR);
    cluster.log.ignoresSlowVoters = bug == Bug.EAGER_DELETION;
  }

  /** Strikes once or twice. */
  void strikeWithin(Duration span) {
    int count = random.nextInt(1, 3);
    for (int nth = 0; nth < count; nth++) {
      Duration each = span.dividedBy(count);
      sleepUpTo(each.dividedBy(3));
      // The worst case for a log's end: it is a deposed leader's, and no node is left to say so.
      boolean isBlind = random.nextInt(5) == 0 || bug == Bug.TRUSTED_TAIL;
      String survivor = isolateSurvivor(isBlind);
      sleepUpTo(random.nextInt(4) == 0 ? Duration.ofMillis(500) : each);
      recoverFrom(survivor, isBlind);
    }
  }

  /** As the manual says, for when no disk is left that can vouch for the store's last mark. */
  void disownStoreIfNoNodeKnowsIt() {
    List<String> marks =
        cluster.cold.disk.files().stream().filter(it -> it.endsWith(".mark")).toList();
    CatalogState state = replay(cluster.log.committedLog()).state();
    boolean isKnown =
        marks.isEmpty()
            || cluster
                .withRole(it -> it.isEngine() && state.nodes().containsKey(it.name()))
                .stream()
                .flatMap(node -> marksVouchedBy(node, state))
                .anyMatch(it -> marks.getLast().endsWith("%016x.mark".formatted(it.token())));
    if (!isKnown) {
      marks.forEach(cluster.cold.disk.mount()::delete);
    }
  }

  /** Only a node that has made a mark can make the first after a start. */
  private static Stream<ColdClaims.Mark> marksVouchedBy(SimNode node, CatalogState state) {
    Followed followed = FollowedLog.read(node.disk.mount().folder("host")).orElse(Followed.NOTHING);
    ColdClaims claims = followed.coldClaims().plus(state.coldClaims());
    return claims.places().containsKey(node.name()) ? claims.marks().stream() : Stream.empty();
  }

  private void sleepUpTo(Duration most) {
    clock.sleep(Duration.ofNanos(random.nextLong(most.toNanos())));
  }

  private String isolateSurvivor(boolean isBlind) {
    List<String> members = cluster.members();
    String leader = cluster.log.leader();
    String survivor =
        leader != null && (isBlind || random.nextBoolean())
            ? leader
            : members.get(random.nextInt(members.size()));
    while (replay(cluster.log.committedLogOf(survivor)).state().tables().isEmpty()) {
      clock.sleep(Duration.ofMillis(200));
    }
    // As the leader it goes on logging for a moment, and nobody else gets those entries.
    cluster.log.strand(survivor, Duration.ofMillis(random.nextInt(1000)));
    return survivor;
  }

  private void recoverFrom(String survivor, boolean isBlind) {
    cluster.isCatalogLost = true;
    boolean powerCut = isBlind || random.nextInt(4) > 0;
    for (SimNode node : cluster.nodes) {
      if (powerCut || node.member.role().equals(Node.CATALOG)) {
        node.crash(SimDisk.Crash.POWER_LOSS);
      }
    }
    // Engine nodes are started again meanwhile, and the operator may not wait for them.
    sleepUpTo(Duration.ofMillis(isBlind || random.nextInt(5) == 0 ? 1 : 3000));

    Replica lost = replay(cluster.log.committedLog());
    long certain = replay(cluster.log.committedLogOf(survivor)).state().lastDelta();
    KeptLog kept =
        KeptLog.of(survivor, this::restored, cluster.log.logOf(survivor), network, clock);
    CatalogState last = kept.state();
    assertThat(last.lastDelta()).as("the last delta that is kept").isGreaterThanOrEqualTo(certain);
    losses += last.lastDeltaSharedWith(lost.state().lineage()) < lost.state().lastDelta() ? 1 : 0;

    List<Node> configured = List.copyOf(lost.state().nodes().values());
    Request.Recover recover =
        kept.recover(cluster.members(), List.of(), configured, 0, clock.now(), random);
    long term = cluster.log.term() + 1000;
    long index = Math.max(last.index(), lost.state().index()) + random.nextInt(1000, 100_000);
    Entry entry = Entry.untimed(planted(recover, last)).beginning(term);
    kept.replica().apply(index, entry.encode()).accepted();

    cluster.nodes.forEach(node -> node.crash(SimDisk.Crash.PROCESS));
    ledger.recovered(deltas(lost), deltas(kept.replica()), kept.state().gaps());
    cluster.referee.recovered(kept.state());
    cluster.log.restartFrom(kept.replica().snapshot(), term);
    leaveFileOfLostTable();
    cluster.isCatalogLost = false;
  }

  /** Few runs create a table, archive it and lose both entries by themselves. */
  private void leaveFileOfLostTable() {
    Disk store = cluster.cold.disk.mount();
    cluster.cold.disk.files().stream()
        .filter(name -> name.endsWith(".parquet"))
        .limit(1)
        .map(name -> name.replaceFirst("_t\\d+_", "_t9999_"))
        .forEach(name -> store.create(name).close());
  }

  private Request.Recover planted(Request.Recover real, CatalogState last) {
    return new Request.Recover(
        real.members(),
        real.givenUp(),
        real.configured(),
        bug == Bug.TRUSTED_TAIL ? last.lastDelta() : real.confirmedDelta(),
        bug == Bug.NO_JUMP ? last.lastDelta() + 1 : real.nextDelta());
  }

  private Replica restored() {
    Replica replica = new Replica(new SimDisk(0).mount(), clock);
    cluster.log.restore(replica);
    return replica;
  }

  private Replica replay(List<KeptLog.Logged> entries) {
    Replica replica = restored();
    entries.forEach(it -> replica.apply(it.term(), it.index(), it.entry(), it.index()));
    return replica;
  }

  private static List<DeltaRecord> deltas(Replica replica) {
    return replica.snapshot().history().recent();
  }
}
