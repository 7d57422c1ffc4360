package io.isochron.host.stage;

import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.packed.PackedBatch;
import io.isochron.nodeapi.ChangeFold;
import io.isochron.nodeapi.PatchCalls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the rows that a write's changes leave where the last change to a key named only some
 * columns, and was not the first. It takes as many keys, in the order of their hashes, as fit in
 * its memory.
 *
 * <p>A first pass reads little but keys. A key that only ever comes with the same columns is right
 * as it was staged, so the second pass mostly has nothing to do.
 */
final class RepeatedKeys {
  /** A chunk, with its stream's patch if that named only some columns. */
  record Chunk(@Nullable Patch patch, Supplier<PackedBatch> rows) {}

  /** A sighting of a key is its hash, and in so many low bits the number of its patch. */
  private static final int PATCH_BITS = 16;

  /** The number for a whole row or a delete. */
  private static final int COMPLETE = 0;

  /** The number for a row that was filled with a NULL which its column does not take. */
  private static final int LACKING = (1 << PATCH_BITS) - 1;

  private final List<Chunk> chunks;
  private final Table.Columns columns;
  private final Batch defaults;
  private final int[] required;
  private final long memoryBytes;
  private final long fromHash;
  private long toHash;

  RepeatedKeys(List<Chunk> chunks, PatchCalls.Settle request, long memoryBytes) {
    this.chunks = chunks;
    this.memoryBytes = memoryBytes;
    defaults = PackedBatch.wrap(new ByteSource(request.defaults())).unpack();
    required = request.required();
    columns = request.columns();
    fromHash = request.fromHash();
    long passes = 1 + request.staged().rows() * Long.BYTES / memoryBytes;
    toHash = Math.min(PatchCalls.HASHES, fromHash + Math.ceilDiv(PatchCalls.HASHES, passes));
  }

  PatchCalls.Settled settle() {
    List<@Nullable Patch> patches = chunks.stream().<@Nullable Patch>map(Chunk::patch).toList();
    ChangeFold.Defaults constants =
        (column, count) -> defaults.column(column).select(new int[count], count);
    Batch rows = new ChangeFold(changesTo(suspects()), patches, defaults, _ -> constants).patched();
    return new PatchCalls.Settled(PackedBatch.pack(rows), toHash);
  }

  private static long hash(BytesVector keys, int row) {
    return keys.hash(row) & PatchCalls.HASHES - 1;
  }

  /** The hashes, ascending, of the keys that came in more than one way. */
  private long[] suspects() {
    LongVector sightings = sightings();
    long[] sorted = sightings.values();
    Arrays.sort(sorted, 0, sightings.size());
    LongStream.Builder suspects = LongStream.builder();
    for (int i = 1; i < sightings.size(); i++) {
      if (sorted[i] != sorted[i - 1] && sorted[i] >>> PATCH_BITS == sorted[i - 1] >>> PATCH_BITS) {
        suspects.add(sorted[i] >>> PATCH_BITS);
      }
    }
    return suspects.build().toArray();
  }

  private LongVector sightings() {
    Map<Patch, Integer> numbers = new HashMap<>();
    LongVector sightings = new LongVector(0);
    for (Chunk chunk : chunks) {
      Patch patch = chunk.patch;
      int number =
          patch == null ? COMPLETE : numbers.computeIfAbsent(patch, _ -> numbers.size() + 1);
      int[] checked =
          IntStream.of(required).filter(id -> patch != null && patch.kept().contains(id)).toArray();
      Batch rows = chunk.rows.get().unpack(ColumnIds.union(checked, ColumnIds.KEY, ColumnIds.OP));
      List<Vector> withNulls =
          IntStream.of(checked).mapToObj(rows::column).filter(Vector::mayHaveNulls).toList();
      BytesVector keys = rows.keys();
      LongVector ops = rows.longs(ColumnIds.OP);
      for (int row = 0; row < rows.rows(); row++) {
        long hash = hash(keys, row);
        if (hash >= fromHash && hash < toHash) {
          boolean deleted = ops.get(row) == ColumnIds.DELETE;
          sightings.append(hash << PATCH_BITS | (deleted ? COMPLETE : number));
          if (!deleted && anyNull(withNulls, row)) {
            sightings.append(hash << PATCH_BITS | LACKING);
          }
        }
      }
    }
    return sightings;
  }

  private static boolean anyNull(List<Vector> columns, int row) {
    for (Vector column : columns) {
      if (column.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  /**
   * For each chunk, its changes to the suspect keys. Gives up the later hashes if they do not fit.
   */
  private List<Batch> changesTo(long[] suspects) {
    List<Batch> changes = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; suspects.length > 0 && i < chunks.size(); i++) {
      changes.add(
          columns.conform(
              withHashes(
                  chunks.get(i).rows.get().unpack(),
                  hash -> hash < toHash && Arrays.binarySearch(suspects, hash) >= 0)));
      bytes += changes.getLast().byteSize();
      while (bytes > memoryBytes && toHash - fromHash > 1) {
        toHash -= (toHash - fromHash) / 2;
        changes.replaceAll(batch -> withHashes(batch, hash -> hash < toHash));
        bytes = changes.stream().mapToLong(Batch::byteSize).sum();
      }
    }
    return changes;
  }

  private static Batch withHashes(Batch rows, LongPredicate wanted) {
    BytesVector keys = rows.keys();
    return rows.filter(row -> wanted.test(hash(keys, row)));
  }
}
