package io.isochron.host.copy;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.KeyRange;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.fragment.PageCursor;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.Program;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.ShardScan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Scans of the other copies of one of this node's shards. */
final class PeerScans {
  private static final Duration QUESTION = Duration.ofSeconds(1);

  private final Program versions;
  private final Peers peers;
  private final CopyId id;
  private final Predicate<Node> eligible;
  private final Predicate<String> isPreferred;
  private final Duration wait;

  PeerScans(Peers peers, CopyId id, Sources sources, Duration wait) {
    this.peers = peers;
    this.id = id;
    this.wait = wait;
    // A copy that is compared afterwards may be built from one that has yet to be.
    versions =
        sources.preferred() == Sources.Kinship.ANY
            ? new Program.Versions(List.of())
            : Program.Versions.vouchedFor(List.of(), Program.Needs.EVERY_DELTA);
    String self = peers.catalog().boot().node();
    Node node = peers.catalog().state().nodes().get(self);
    // Each node that is down would cost a timeout, whenever the others have yet to apply a change.
    eligible = sources.able().and(it -> it.up() && !it.name().equals(self));
    isPreferred = engine -> node == null || sources.preferred().holds(node.role(), engine);
  }

  /** Reads from one copy that has applied the scan's last delta, a preferred one if it can. */
  PageCursor fromOne(Scan scan) {
    return new ShardScan(peers, route(scan, eligible, wait), scan, versions);
  }

  /** Starts a scrub's digest on a preferred copy, if any is up. */
  Optional<PageCursor> digest(Scan scan, long salt) {
    Route route = route(scan, eligible.and(it -> isPreferred.test(it.role())), wait);
    return route.candidates(peers).isEmpty()
        ? Optional.empty()
        : Optional.of(new ShardScan(peers, route, scan, new Program.Digest(salt)));
  }

  /** Reads from all preferred copies at once, in the ranges that begin at some keys. */
  PageCursor fromAll(Scan scan, List<byte[]> cuts, long mostPartBytes) {
    List<KeyRange> ranges = new ArrayList<>();
    byte[] from = Bytes.EMPTY;
    for (byte[] cut : cuts) {
      ranges.add(new KeyRange(from, cut));
      from = cut;
    }
    ranges.add(new KeyRange(from, null));
    List<String> nodes =
        holders().stream().filter(it -> isPreferred.test(it.role())).map(Node::name).toList();
    return new SpreadScan(
        peers.scheduler(),
        ranges,
        nodes,
        (keys, node) -> from(node, scan.within(keys)),
        mostPartBytes);
  }

  private PageCursor from(@Nullable String node, Scan scan) {
    if (node == null) {
      return fromOne(scan);
    }
    Route route = route(scan, eligible.and(it -> it.name().equals(node)), Duration.ZERO);
    return new ShardScan(peers, route, scan, versions);
  }

  /** The first answer that any copy gives. */
  Optional<ReadCalls.Outline> outline(long versionsEach) {
    if (Format.written() < 5) {
      return Optional.empty();
    }
    CompletableFuture<Optional<ReadCalls.Outline>> first = new CompletableFuture<>();
    ReadCalls.OutlineOf question = new ReadCalls.OutlineOf(id, versionsEach);
    CompletableFuture<?>[] answers =
        holders().stream()
            .map(node -> peers.call(node, ReadCalls.OUTLINE, question, QUESTION))
            .map(answer -> answer.thenAccept(it -> first.complete(Optional.of(it))))
            .toArray(CompletableFuture<?>[]::new);
    Futures.always(CompletableFuture.allOf(answers), () -> first.complete(Optional.empty()));
    return Futures.join(first);
  }

  /** Ends the work on a copy that is no longer wanted, as when the one that it replaces is back. */
  void requireStillPlaced() {
    CatalogState state = peers.catalog().state();
    Table table = state.tables().get(id.table());
    if (table == null
        || !table.shards().get(id.shard()).holders().contains(peers.catalog().boot().node())) {
      throw SqlState.UNAVAILABLE.error("it has been moved elsewhere");
    }
  }

  private List<Node> holders() {
    return new Route(id, 0, eligible, List.of(), wait).candidates(peers);
  }

  private Route route(Scan scan, Predicate<Node> nodes, Duration maxWait) {
    List<String> engines =
        Route.FOR_RANGES.stream()
            .sorted(Comparator.comparing(it -> !isPreferred.test(it)))
            .toList();
    return new Route(id, scan.last(), nodes, engines, maxWait);
  }
}
