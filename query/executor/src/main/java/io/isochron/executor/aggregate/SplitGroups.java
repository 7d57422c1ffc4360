package io.isochron.executor.aggregate;

import io.isochron.core.schema.DataType;
import io.isochron.executor.context.Workers;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.KeyBits;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups of a GROUP BY in the gateway. Once they outgrow the processor's cache, a row costs
 * mostly waiting for memory, so they are split by a hash of the keys and worked on side by side.
 */
public final class SplitGroups {
  private static final int SPLIT_AT = 1 << 15;
  private static final int PARTS = 32;

  /** A shard's page is cut into pieces of so many rows, or a round would keep few threads busy. */
  private static final int PIECE_ROWS = 1 << 14;

  /** Rows are collected up to this size, so that a round of work outlasts handing it out. */
  private static final int ROUND_BYTES = 8 << 20;

  private final List<DataType> keyTypes;
  private final List<AggregateCall> calls;
  private final BiConsumer<Groups, Rows> add;
  private final Workers workers;
  private final List<Supplier<Rows>> waiting = new ArrayList<>();
  private long waitingBytes;

  /** The keys that decide the part: those whose equal values are stored alike. */
  private final int[] hashed;

  private List<Groups> parts;

  /** {@code add} is {@link Groups#add} or {@link Groups#merge}. */
  public SplitGroups(
      List<DataType> keyTypes,
      List<AggregateCall> calls,
      BiConsumer<Groups, Rows> add,
      Workers workers) {
    this.keyTypes = keyTypes;
    this.calls = calls;
    this.add = add;
    this.workers = workers;
    boolean canSplit = calls.stream().allMatch(Accumulators::isMergeable);
    hashed =
        IntStream.range(0, canSplit ? keyTypes.size() : 0)
            .filter(i -> !ValueOrder.isLoose(keyTypes.get(i)))
            .toArray();
    parts = List.of(new Groups(keyTypes, calls));
  }

  public void add(Rows rows) {
    if (parts.size() > 1) {
      enqueue(rows);
      waitingBytes += rows.byteSize();
      if (waitingBytes >= ROUND_BYTES) {
        distribute(add);
      }
      return;
    }
    Groups all = parts.getFirst();
    add.accept(all, rows);
    if (all.size() > SPLIT_AT && hashed.length > 0) {
      parts = Stream.generate(() -> new Groups(keyTypes, calls)).limit(PARTS).toList();
      enqueue(all.partial());
      distribute(Groups::merge);
    }
  }

  private void enqueue(Rows rows) {
    for (int row = 0; row < rows.count(); row += PIECE_ROWS) {
      int from = row;
      waiting.add(() -> rows.slice(from, Math.min(rows.count(), from + PIECE_ROWS)));
    }
  }

  private void distribute(BiConsumer<Groups, Rows> action) {
    List<List<Rows>> batches = workers.map(waiting.size(), i -> split(waiting.get(i).get()));
    List<Groups> _ =
        workers.map(
            PARTS,
            part -> {
              batches.forEach(batch -> action.accept(parts.get(part), batch.get(part)));
              return parts.get(part);
            });
    waiting.clear();
    waitingBytes = 0;
  }

  private List<Rows> split(Rows rows) {
    int[] partOf = new int[rows.count()];
    for (int key : hashed) {
      long[] hashes = KeyBits.hashes(rows.column(key));
      for (int row = 0; row < partOf.length; row++) {
        partOf[row] = 31 * partOf[row] + (int) (hashes[row] >>> 40) & PARTS - 1;
      }
    }
    int[][] members = new int[PARTS][];
    int[] counts = new int[PARTS];
    for (int part : partOf) {
      counts[part]++;
    }
    Arrays.setAll(members, part -> new int[counts[part]]);
    for (int row = partOf.length - 1; row >= 0; row--) {
      members[partOf[row]][--counts[partOf[row]]] = row;
    }
    return Stream.of(members).map(some -> rows.select(some, some.length)).toList();
  }

  public long byteSize() {
    return waitingBytes + parts.stream().mapToLong(Groups::byteSize).sum();
  }

  /** Every group with its results: each part in turn, in the order of its keys. */
  public RowCursor results(Memory memory) {
    if (parts.size() == 1) {
      return parts.getFirst().results(memory);
    }
    distribute(add);
    try (Memory.Share share = memory.share("grouping")) {
      share.set(byteSize()); // At least what the sorts and results take.
      return Cursors.concat(workers.map(PARTS, part -> sorted(parts.get(part))));
    }
  }

  /** Copies the rows into their order now, which would otherwise fall to the query's one thread. */
  private static RowCursor sorted(Groups part) {
    List<RowCursor> batches = new ArrayList<>();
    part.results(new Memory(Long.MAX_VALUE)).drain(rows -> batches.add(RowCursor.of(rows)));
    return Cursors.concat(batches);
  }
}
