package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Suspect;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.nodeapi.Families;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.ShardScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the copies of one shard after another, history and lookups included, and fences any that
 * more {@link Families} contradict than support. Checksums catch a damaged file; this catches an
 * engine that stored the wrong thing.
 */
public final class Scrub {
  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(30);

  /** Comparing takes at most one part in this many of the time. */
  private static final int DUTY = 20;

  private final Peers peers;
  private int turn;

  /** The outvoted copies that this process keeps trying to fence. */
  private final Set<Suspect> pursued = ConcurrentHashMap.newKeySet();

  public Scrub(Peers peers) {
    this.peers = peers;
    turn =
        peers.scheduler().random().nextInt(1 << 20); // Leaders that change often still cover all.
  }

  /** Takes up the fences that others have begun, since those may have died. */
  public void resumeFences() {
    peers.catalog().state().nodes().values().forEach(it -> it.suspects().forEach(this::pursue));
  }

  public void compareNextShard() {
    CatalogState state = peers.catalog().state();
    List<Table> tables = List.copyOf(state.tables().values());
    if (!tables.isEmpty()) {
      long began = peers.scheduler().nanoTime();
      int place = Math.floorMod(turn++, tables.stream().mapToInt(Table::shardCount).sum());
      int table = 0;
      while (place >= tables.get(table).shardCount()) {
        place -= tables.get(table++).shardCount();
      }
      compare(state, tables.get(table), place);
      peers.scheduler().sleep(Duration.ofNanos((peers.scheduler().nanoTime() - began) * DUTY));
    }
  }

  /** Compares one shard's copies at its last released change. */
  public void compare(CatalogState state, Table table, int shard) {
    settle(
        new CopyId(table.id(), shard),
        table.shards().get(shard).released(),
        camps(state, table, shard));
  }

  /** The copies that answer, with those that agree together. */
  private Collection<List<Node>> camps(CatalogState state, Table table, int shard) {
    CopyId id = new CopyId(table.id(), shard);
    long delta = table.shards().get(shard).released();
    long floor = table.droppable(shard);
    if (delta == 0) {
      return List.of();
    }
    Scan ordered = Scan.history(floor, delta, table.everyValueId());
    Scan scan = new Scan(floor, delta, false, ordered.columns(), KeyRange.ALL, List.of(), false);
    Program digest = new Program.Digest(peers.scheduler().random().nextLong());
    Map<String, List<Node>> byDigest = new TreeMap<>();
    for (Node holder : Peers.holders(state, id)) {
      Route route =
          new Route(id, delta, node -> node.name().equals(holder.name()), List.of(), Duration.ZERO);
      try (PageCursor pages = new ShardScan(peers, route, scan, digest)) {
        byDigest
            .computeIfAbsent(
                HexFormat.of().formatHex(requireNonNull(pages.next()).bytes()),
                _ -> new ArrayList<>())
            .add(holder);
      } catch (IsochronException e) {
        LOG.debug("{} is left out of the scrub of shard {}: {}", holder.name(), id, e.getMessage());
      }
    }
    return byDigest.values();
  }

  private void settle(CopyId id, long delta, Collection<List<Node>> camps) {
    if (camps.size() <= 1) {
      return;
    }
    List<Node> believed = Families.believed(camps, Node::role);
    String names =
        camps.stream().map(camp -> camp.stream().map(Node::name).toList()).toList().toString();
    String finding = "the copies of shard %s disagree at delta %d: %s".formatted(id, delta, names);
    if (believed.isEmpty()) {
      LOG.error(
          "{}; engines that share code are one vote, and no majority says which is right, so nothing is repaired; run CHECK TABLE",
          finding);
      return;
    }
    LOG.error("{}; fencing the minority", finding);
    HealthCalls.Fence fence = new HealthCalls.Fence(id, finding);
    Map<Suspect, CompletableFuture<Done>> sent = new LinkedHashMap<>();
    for (Node node : camps.stream().flatMap(List::stream).toList()) {
      if (!believed.contains(node)) {
        Suspect suspect = new Suspect(id.table(), id.shard(), node.name());
        sent.put(
            suspect,
            peers
                .call(node, HealthCalls.FENCE, fence, TIMEOUT)
                .exceptionally(_ -> pursue(suspect)));
      }
    }
    noteFence(List.copyOf(sent.keySet()), List.of());
    sent.values().forEach(Futures::join);
    noteFence(List.of(), sent.keySet().stream().filter(it -> !pursued.contains(it)).toList());
  }

  /**
   * Meanwhile the copy may answer, or fence itself and die, so what gateways have cached of it is
   * cleared again and again.
   */
  private Done pursue(Suspect suspect) {
    if (pursued.add(suspect)) {
      new RetryingTask(
              peers.scheduler(),
              "fencing a copy on " + suspect.node(),
              () -> {
                boolean mayServe;
                do {
                  peers.scheduler().sleep(TIMEOUT);
                  mayServe = fenceAgain(suspect);
                  noteFence(List.of(), mayServe ? List.of() : List.of(suspect));
                  awaitReturn(suspect);
                } while (mayServe);
                pursued.remove(suspect);
              })
          .wake();
    }
    return Done.DONE;
  }

  private void awaitReturn(Suspect suspect) {
    while (holder(peers.catalog().state(), suspect).filter(node -> !node.up()).isPresent()) {
      peers.scheduler().sleep(TIMEOUT);
    }
  }

  private static CopyId copyOf(Suspect suspect) {
    return new CopyId(suspect.table(), suspect.shard());
  }

  private static Optional<Node> holder(CatalogState state, Suspect suspect) {
    return state.tables().containsKey(suspect.table())
        ? Peers.holders(state, copyOf(suspect)).stream()
            .filter(it -> it.name().equals(suspect.node()))
            .findAny()
        : Optional.empty();
  }

  /** Compares anew, since it may have been rebuilt. Returns whether it may still answer wrongly. */
  private boolean fenceAgain(Suspect suspect) {
    CatalogState state = peers.catalog().state();
    Node node = holder(state, suspect).orElse(null);
    if (node == null || isFenced(node, copyOf(suspect))) {
      return false;
    }
    Table table = requireNonNull(state.tables().get(suspect.table()));
    Collection<List<Node>> camps = camps(state, table, suspect.shard());
    settle(copyOf(suspect), table.shards().get(suspect.shard()).released(), camps);
    return camps.size() != 1
        || camps.stream().noneMatch(camp -> camp.size() > 1 && camp.contains(node));
  }

  private boolean isFenced(Node node, CopyId id) {
    return peers
        .call(node, HealthCalls.REPORT, Done.DONE, TIMEOUT)
        .handle((report, _) -> Optional.ofNullable(report).map(it -> it.copies().get(id)))
        .join()
        .filter(copy -> copy.condition() == HealthCalls.Condition.FENCED)
        .isPresent();
  }

  /** Each node does this too, in case it fences late. But it may die first. */
  private void noteFence(List<Suspect> outvoted, List<Suspect> cleared) {
    Command note =
        Format.written() >= 4 ? new Command.NoteFence(outvoted, cleared) : new Command.NoteFence();
    peers.catalog().submit(note, peers.scheduler().deadline(CATALOG_PATIENCE));
  }
}
