package io.isochron.coordinator.receipts;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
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
import org.jspecify.annotations.Nullable;

/**
 * Goes through a span's versions in the order of their keys. Each has one leaf, which counts for
 * the delta that wrote it, and for the one that ended it or else for the last rows. One thread at a
 * time.
 */
final class SpanWalk {
  /** What one delta did, and to how many versions. */
  record Change(long delta, Octets written, Octets ended, long versions) {}

  /**
   * What came of the whole walk.
   *
   * @param oldest the lowest {@code sys_from} of any version
   */
  record Sums(List<Change> changes, Octets rows, long versions, long oldest) {}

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
  private long oldest = Long.MAX_VALUE;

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
  SpanWalk(Schema schema, long first, long last, SaltTree tree) {
    this.schema = schema;
    this.first = first;
    this.last = last;
    this.tree = tree;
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
    LongVector from = lines.versions().longs(ColumnIds.SYS_FROM);
    LongVector to = lines.versions().longs(ColumnIds.SYS_TO);
    for (int row = 0; row < lines.versions().rows(); row++) {
      OfDelta home = to.get(row) > last ? alive : of(to.get(row));
      byte[] found = leafOf(lines, row, home, home.ended().count());
      home.ended().add(found);
      if (from.get(row) > first) {
        of(from.get(row)).written().add(found);
      }
      oldest = Math.min(oldest, from.get(row));
    }
    versions += lines.versions().rows();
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

  /** It holds until the next call. */
  private byte[] leafOf(VersionLines lines, int row, OfDelta home, long rank) {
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
    return new Sums(changes, alive.ended().finish(), versions, oldest);
  }

  private static long count(@Nullable Leaves leaves) {
    return leaves == null ? 0 : leaves.count();
  }
}
