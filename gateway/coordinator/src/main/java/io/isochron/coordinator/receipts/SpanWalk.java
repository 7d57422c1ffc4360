package io.isochron.coordinator.receipts;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Scan;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a span's versions in the order of their keys. Each has one leaf, which counts for
 * the delta that wrote it, and for the one that ended it or else for the last rows. One thread at a
 * time.
 */
final class SpanWalk {
  /** What one delta did, and to how many versions. */
  record Change(long delta, Octets written, Octets ended, long versions) {}

  /** What came of the whole walk. */
  record Sums(List<Change> changes, Octets rows, long versions, long erased) {}

  private final Schema schema;
  private final long first;
  private final long last;
  private final SaltTree tree;
  private final MessageDigest sha = Octets.sha256();
  private final byte[] leaf = new byte[Leaves.LEAF_BYTES];
  private final Map<Long, OfDelta> deltas = new HashMap<>();
  private final OfDelta alive = new OfDelta(0);
  private final NavigableMap<Long, MessageDigest> watched = new TreeMap<>();
  private long versions;
  private long erased;

  private static final class OfDelta {
    final long delta;
    @Nullable Leaves written;
    @Nullable Leaves ended;
    SaltTree.@Nullable Block salts;

    OfDelta(long delta) {
      this.delta = delta;
    }

    Leaves written() {
      if (written == null) {
        written = new Leaves();
      }
      return written;
    }

    Leaves ended() {
      if (ended == null) {
        ended = new Leaves();
      }
      return ended;
    }
  }

  /**
   * A walk over the versions that are valid from one delta to another.
   *
   * @param first what the span's deltas did up to here is left out
   */
  SpanWalk(Schema schema, long first, long last, SaltTree tree, List<Salts.Stub> stubs) {
    this.schema = schema;
    this.first = first;
    this.last = last;
    this.tree = tree;
    for (Salts.Stub stub : stubs) {
      if (stub.ended() == 0 || stub.ended() > first) {
        erased++;
        (stub.ended() == 0 ? alive : of(stub.ended())).ended().expect(stub.rank(), stub);
        if (stub.written() > first) {
          of(stub.written()).written().expect(stub.writtenRank(), stub);
        }
      }
    }
  }

  /** The scan whose versions it is to be given. */
  Scan scan(Table generation) {
    return Scan.history(Math.max(first, generation.createdAt()), last, schema.valueIds());
  }

  private OfDelta of(long delta) {
    return deltas.computeIfAbsent(delta, OfDelta::new);
  }

  /** Any thread may call this, for any batch. */
  VersionLines linesOf(Batch batch) {
    return VersionLines.of(schema, batch);
  }

  void add(VersionLines lines) {
    walk(lines.versions(), (row, home, rank, _) -> leafOf(lines, row, home, rank));
    if (!watched.isEmpty()) {
      glance(lines);
    }
  }

  /** Has it also sum up the lines of the rows at one delta, for {@link #rowsAt}. */
  void watch(long delta) {
    watched.put(delta, Octets.sha256());
  }

  /** As {@link #add}, where only the watched deltas are wanted. */
  void glance(VersionLines lines) {
    LongVector from = lines.versions().longs(ColumnIds.SYS_FROM);
    LongVector to = lines.versions().longs(ColumnIds.SYS_TO);
    for (int row = 0; row < from.size(); row++) {
      for (var next = watched.ceilingEntry(from.get(row));
          next != null && next.getKey() < to.get(row);
          next = watched.higherEntry(next.getKey())) {
        lines.addTo(next.getValue(), row);
      }
    }
  }

  /** Once the walk has ended. Walks that were given the same rows at the delta agree on it. */
  Octets rowsAt(long delta) {
    return new Octets(requireNonNull(watched.get(delta)).digest());
  }

  /** The stubs of the versions that differ, or are missing, once a batch has been erased. */
  List<Salts.Stub> stubs(Batch batch, Batch left) {
    List<Salts.Stub> stubs = new ArrayList<>();
    Vector[] before =
        IntStream.of(schema.valueIds()).mapToObj(batch::column).toArray(Vector[]::new);
    Vector[] after = IntStream.of(schema.valueIds()).mapToObj(left::column).toArray(Vector[]::new);
    LongVector from = batch.longs(ColumnIds.SYS_FROM);
    LongVector leftFrom = left.longs(ColumnIds.SYS_FROM);
    BytesVector keys = batch.keys();
    BytesVector leftKeys = left.keys();
    int[] next = {0};
    walk(
        batch,
        (row, home, rank, writtenRank) -> {
          int at = next[0];
          boolean stays =
              at < left.rows()
                  && leftFrom.get(at) == from.get(row)
                  && keys.compare(row, leftKeys, at) == 0;
          next[0] += stays ? 1 : 0;
          if (!stays || losesValue(before, row, after, at)) {
            Octets kept =
                new Octets(leafOf(linesOf(batch.slice(row, row + 1)), 0, home, rank).clone());
            stubs.add(
                new Salts.Stub(
                    home.delta,
                    rank,
                    from.get(row),
                    writtenRank,
                    kept,
                    stays ? linesOf(left.slice(at, at + 1)).digestOf(0) : null));
          }
          return null;
        });
    return stubs;
  }

  private static boolean losesValue(Vector[] before, int row, Vector[] after, int at) {
    for (int i = 0; i < before.length; i++) {
      if (after[i].isNull(at) && !before[i].isNull(row)) {
        return true;
      }
    }
    return false;
  }

  @FunctionalInterface
  private interface Visitor {
    byte @Nullable [] leaf(int row, OfDelta home, long rank, long writtenRank);
  }

  private void walk(Batch batch, Visitor visitor) {
    LongVector froms = batch.longs(ColumnIds.SYS_FROM);
    LongVector tos = batch.longs(ColumnIds.SYS_TO);
    for (int row = 0; row < batch.rows(); row++) {
      OfDelta home = tos.get(row) > last ? alive : of(tos.get(row));
      Leaves written = froms.get(row) > first ? of(froms.get(row)).written() : null;
      byte[] found =
          visitor.leaf(
              row, home, home.ended().nextRank(), written == null ? 0 : written.nextRank());
      home.ended().add(found);
      if (written != null) {
        written.add(found);
      }
    }
    versions += batch.rows();
  }

  /** It holds until the next call. */
  private byte[] leafOf(VersionLines lines, int row, OfDelta home, long rank) {
    Salts.Stub stub = home.ended().stub();
    if (stub != null) {
      Octets found = lines.digestOf(row);
      return (found.equals(stub.remainder()) ? stub.leaf() : found).bytes();
    }
    SaltTree.Block salts = home.salts;
    if (salts == null || !salts.has(rank)) {
      salts = tree.blockWith(home.delta, rank);
      home.salts = salts;
    }
    sha.update(salts.salts(), salts.offsetOf(rank), SaltTree.BYTES);
    lines.addTo(sha, row);
    try {
      sha.digest(leaf, 0, leaf.length);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    return leaf;
  }

  Sums finish() {
    List<Change> changes = new ArrayList<>();
    for (OfDelta each : new TreeMap<>(deltas).values()) {
      Octets written = each.written == null ? Leaves.NONE : each.written.finish();
      Octets ended = each.ended == null ? Leaves.NONE : each.ended.finish();
      changes.add(new Change(each.delta, written, ended, count(each.written) + count(each.ended)));
    }
    return new Sums(changes, alive.ended().finish(), versions, erased);
  }

  private static long count(@Nullable Leaves leaves) {
    return leaves == null ? 0 : leaves.count();
  }
}
