package io.isochron.backup;

import static java.util.Objects.requireNonNull;

import io.isochron.backup.BackupMethods.Begin;
import io.isochron.backup.BackupMethods.Delivery;
import io.isochron.backup.BackupMethods.Sealed;
import io.isochron.backup.BackupMethods.Stored;
import io.isochron.catalog.machine.LostNumbers;
import io.isochron.catalog.machine.RestoredState;
import io.isochron.catalog.raft.CatalogAdmin;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.client.Operator;
import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.host.copy.RestoreFiles;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Makes a new cluster from a backup. Every file is verified and put on the disks of the nodes that
 * are to hold it, and only then is the cluster formed. So there is either no cluster or a whole
 * one, which needs the backup no more.
 */
public final class Restore {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration ANSWER = Duration.ofSeconds(15);

  private final BackupLocation place;
  private final Contents contents;
  private final CatalogState state;

  /** The delta to which increments will take that state, or 0. */
  private final long replayedTo;

  /** Works out the new cluster's first state, and changes nothing. */
  public Restore(BackupLocation place, ClusterConfig config) {
    this(place, config, state -> skipping(state, 0));
  }

  static CatalogState skipping(CatalogState restored, long highestKnown) {
    Duration lostTime = Duration.between(restored.stampedAt(), Instant.now());
    return RestoredState.skipping(
        restored.withCounters(LostNumbers.unpaced(restored, lostTime)),
        firstOwnDelta(restored, highestKnown));
  }

  /** A number beyond any that the cluster which was backed up has given out since. */
  static long firstOwnDelta(CatalogState restored, long highestKnown) {

    return restored
        .gaps()
        .nextNumber(
            Math.max(highestKnown, restored.nextDelta()),
            restored.stampedAt(),
            Instant.now(),
            new SecureRandom());
  }

  /** The same, with another last change to that state than the skipping of delta numbers. */
  public Restore(BackupLocation place, ClusterConfig config, UnaryOperator<CatalogState> change) {
    this(place, place.contents(), 0, config, change);
  }

  Restore(
      BackupLocation place,
      Contents contents,
      long replayedTo,
      ClusterConfig config,
      UnaryOperator<CatalogState> change) {
    this.place = place;
    this.contents = contents;
    this.replayedTo = replayedTo;
    if (config.cold() == null
        && contents.tables().values().stream().anyMatch(it -> !it.history().cold().isEmpty())) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the backup has cold history; name a store under \"cold\" in every machine's cluster.yaml");
    }
    UUID cluster = UUID.randomUUID();
    state =
        change.apply(
            RestoredState.of(
                contents.state(),
                cluster,
                config.nodes().stream().map(NodeConfig::toNode).toList(),
                table -> renamed(cluster, table).history(),
                tag -> !Pin.owns(tag)));
  }

  private RenamedHistory renamed(UUID cluster, int table) {
    return new RenamedHistory(place, contents.table(table).history(), cluster, table);
  }

  /** Reads a whole backup back, and fails if any of it is missing or damaged. */
  public static Contents verify(BackupLocation place) {
    Contents contents = place.contents();
    place.verify(contents);
    return contents;
  }

  /** What will be restored, and a line for each table that cannot have the engines that it had. */
  public String describe() {
    StringBuilder text =
        new StringBuilder(contents.describe() + ", as cluster " + state.clusterId());
    for (Table old : contents.state().tables().values()) {
      List<String> copies = table(old.id()).copies();
      if (!copies.equals(old.copies())) {
        text.append(
            "\ntable %s gets the engines %s in place of %s"
                .formatted(old.name(), copies, old.copies()));
      }
    }
    return text.toString();
  }

  /** The id that the cluster gets, unless an earlier run has formed it. */
  public UUID clusterId() {
    return state.clusterId();
  }

  private Table table(int id) {
    return requireNonNull(state.tables().get(id));
  }

  private List<Node> engines() {
    return state.nodes().values().stream().filter(Node::isEngine).toList();
  }

  /**
   * Fills the nodes, which must all be running with empty folders, and forms the cluster. It does
   * nothing if an interrupted run has formed it, and nothing has been written there since.
   *
   * @return the cluster's id
   */
  public UUID form(Operator operator) {
    RetryingCalls calls = new RetryingCalls(operator);
    CatalogAdmin admin = operator.admin();
    Formation formation = new Formation(operator.file());
    try {
      admin.inherit(state, List.of(), List.of(), operator.scheduler().deadline(PATIENCE));
    } catch (IsochronException e) {
      if (e.state() == SqlState.DUPLICATE_OBJECT && formation.hasBegun()) {
        calls.awaitCatalog();
        CatalogState formed = Backup.latest(calls);
        if (formation.isOf(formed.clusterId(), contents.state()) && !isWrittenTo(calls, formed)) {
          return formed.clusterId();
        }
      }
      throw e;
    }
    for (Node node : engines()) {
      calls.ask(List.of(node), BackupMethods.BEGIN, new Begin(state.clusterId(), node.name()));
    }
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> handOverHistory(admin, operator.scheduler()));
    boolean isShared = false;
    for (Table table : state.tables().values()) {
      for (Supplier<List<RenamedHistory.Copy>> part :
          renamed(state.clusterId(), table.id()).parts()) {
        int stored = isShared ? 0 : 1;
        if (!isShared) {
          storeCold(calls, part.get().getFirst(), engines().size());
          isShared = true;
        }
        tasks.add(() -> part.get().stream().skip(stored).forEach(it -> storeCold(calls, it, 1)));
      }
      IntStream.range(0, table.shardCount())
          .filter(shard -> table.shards().get(shard).released() > 0)
          .forEach(shard -> tasks.add(() -> seed(calls, new CopyId(table.id(), shard))));
    }
    calls.runAll(tasks);
    formation.begin(state.clusterId(), contents.state());
    admin.restore(state, operator.scheduler().deadline(PATIENCE));
    return state.clusterId();
  }

  /** A cluster whose numbers are yet to jump has had no write, whichever delta it is at. */
  private boolean isWrittenTo(RetryingCalls calls, CatalogState formed) {
    return formed.site().takesWrites()
        && formed.nextDelta() == formed.lastDelta() + 1
        && !standsAt(calls, formed, Math.max(state.lastDelta(), replayedTo));
  }

  /** Whether a cluster has a delta, and has since only dropped the backup's temporary things. */
  static boolean standsAt(RetryingCalls calls, CatalogState formed, long delta) {
    for (long seen = delta; seen < formed.lastDelta(); ) {
      List<DeltaRecord> later =
          calls.ask(Backup.members(formed.nodes()), BackupMethods.DELTAS, seen).deltas();
      for (DeltaRecord next : later) {
        if (DeltaRecord.WRITE.equals(next.kind())
            || !next.tables().stream().allMatch(Namespace::isTemporary)) {
          return false;
        }
        seen = next.delta();
      }
    }
    return delta <= formed.lastDelta();
  }

  private void handOverHistory(CatalogAdmin admin, Scheduler scheduler) {
    for (Contents.Blob blob : contents.deltas()) {
      var deltas =
          place.deltas(blob).stream().filter(it -> it.delta() <= state.lastDelta()).toList();
      admin.inherit(state, deltas, List.of(), scheduler.deadline(PATIENCE));
    }
    for (Contents.Blob blob : contents.events()) {
      var events =
          place.events(blob).stream()
              .filter(it -> it.number() <= state.audit().lastEvent())
              .toList();
      admin.inherit(state, List.of(), events, scheduler.deadline(PATIENCE));
    }
  }

  /**
   * Stores a file, and has some nodes of other machines read it back. One machine cannot tell the
   * store from a bare mount point.
   */
  private void storeCold(RetryingCalls calls, RenamedHistory.Copy copy, int witnesses) {
    ColdFile renamed = copy.file();
    List<Node> nodes = new ArrayList<>(engines());
    Collections.rotate(nodes, renamed.shard());
    Delivery delivery = new Delivery(state.clusterId(), null, renamed.name(), copy.bytes().get());
    Node writer =
        calls.persist(
            nodes,
            node -> {
              calls.call(node, BackupMethods.DELIVER, delivery);
              return node;
            });
    nodes.removeIf(node -> node.machine().equals(writer.machine()));
    for (Node witness : nodes.subList(0, Math.min(witnesses, nodes.size()))) {
      try {
        calls.ask(
            List.of(witness), BackupMethods.READ_BACK, new Stored(state.clusterId(), renamed));
      } catch (IsochronException e) {
        throw e.state() != SqlState.DAMAGED
            ? e
            : SqlState.BAD_CONFIGURATION.error(
                "%s does not see what %s put in the cold store; mount it on every machine, or correct cluster.yaml, and run this again (%s)"
                    .formatted(witness.name(), writer.name(), e.getMessage()),
                e);
      }
    }
  }

  private void seed(RetryingCalls calls, CopyId id) {
    List<ColdFile> files = contents.table(id.table()).hot().get(id.shard());
    List<Node> holders = Peers.holders(state, id);
    for (ColdFile file : files) {
      Delivery delivery = new Delivery(state.clusterId(), id, file.name(), place.read(file));
      holders.forEach(node -> calls.ask(List.of(node), BackupMethods.DELIVER, delivery));
    }
    RestoreFiles.Seed seed =
        new RestoreFiles.Seed(table(id.table()).shards().get(id.shard()).released(), files);
    Sealed sealed = new Sealed(state.clusterId(), id, seed);
    holders.forEach(node -> calls.ask(List.of(node), BackupMethods.SEAL, sealed));
  }

  /** Waits until every engine node has built its copies. */
  public void awaitCopies(Operator operator, Duration patience) {
    awaitCopies(operator, patience, PATIENCE);
  }

  /** The same, giving up on a node that has been silent for so long. */
  public void awaitCopies(Operator operator, Duration patience, Duration silence) {
    RetryingCalls calls = new RetryingCalls(operator);
    calls.awaitCatalog();
    CatalogState wanted = Backup.latest(calls);
    var built = new HealthCalls.AwaitApplied(wanted.index(), wanted.lastDelta());
    Deadline deadline = operator.scheduler().deadline(patience);

    for (Node node : engines()) {
      Deadline mustAnswer = operator.scheduler().deadline(silence);
      for (boolean done = false; !done; ) {
        try {
          operator.call(node.address(), HealthCalls.AWAIT_APPLIED, built, ANSWER);
          done = true;
        } catch (IsochronException e) {
          if (e.state() != SqlState.NODE_UNREACHABLE) {
            mustAnswer = operator.scheduler().deadline(silence);
          } else if (mustAnswer.hasPassed()) {
            throw SqlState.UNAVAILABLE.error(
                "the cluster is restored, but %s does not serve (%s); see its log. Once it runs, it builds its copies unaided"
                    .formatted(node.name(), e.getMessage()),
                e);
          }
          if (deadline.hasPassed()) {
            throw SqlState.UNAVAILABLE.error(
                "the cluster is restored, but %s has yet to build its copies (%s); see sys.shards and its log"
                    .formatted(node.name(), e.getMessage()),
                e);
          }
          operator
              .progress()
              .offer(
                  () ->
                      "waiting for %s to build its copies (node %d of %d)"
                          .formatted(node.name(), engines().indexOf(node) + 1, engines().size()));
          operator.scheduler().sleep(Duration.ofMillis(100));
        }
      }
    }
  }
}
