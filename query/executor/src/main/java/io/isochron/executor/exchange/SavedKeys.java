package io.isochron.executor.exchange;

import io.isochron.core.batch.Batch;
import io.isochron.core.bytes.BloomFilter;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.schema.DataType;
import io.isochron.executor.fragment.Pages;
import io.isochron.executor.rows.RowHashes;
import io.isochron.executor.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A set of keys in scratch files. Each file has its keys in small blocks by their hashes, and files
 * of like size are merged, so a search reads few blocks. One thread at a time.
 */
public final class SavedKeys implements AutoCloseable {
  private static final int BLOCK_BYTES = 2048;

  /** A file, with a block for each value of a hash's first so many bits. */
  private record Run(Scratch.File file, int bits, long bytes, List<BlockRef> blocks) {
    Rows read(int block) {
      Batch batch = PackedBatch.wrap(file.read(blocks.get(block))).unpack();
      return new Rows(batch.rows(), batch.vectors());
    }
  }

  private final List<DataType> types;
  private final Resources resources;
  private final Runnable checkCancelled;

  /** Spares most searches for absent keys. A full one costs only time. */
  private final byte[] filter;

  private final Deque<Run> runs = new ArrayDeque<>();

  /** Takes over the resources, which must have scratch space. */
  public SavedKeys(
      List<DataType> types, Resources resources, int filterBytes, Runnable checkCancelled) {
    this.types = types;
    this.resources = resources;
    this.checkCancelled = checkCancelled;
    filter = new byte[filterBytes];
  }

  /** Adds some keys that it lacks. */
  public void add(List<Rows> batches) {
    Rows keys = concat(batches);
    long[] hashes = hashes(keys);
    for (long hash : hashes) {
      BloomFilter.add(filter, hash);
    }
    Run run = newRun(keys.byteSize());
    append(run, keys, hashes, run.bits);
    while (!runs.isEmpty() && runs.getLast().bytes < 2 * run.bytes) {
      run = merge(runs.removeLast(), run);
    }
    runs.add(run);
  }

  /** Gives batches of its keys, among which are all that it has of some. */
  public void readNear(Rows keys, Consumer<Rows> sink) {
    long[] likely =
        LongStream.of(hashes(keys)).filter(it -> BloomFilter.mayHold(filter, it)).toArray();
    for (Run run : runs) {
      LongStream.of(likely)
          .mapToInt(hash -> blockOf(hash, run))
          .sorted()
          .distinct()
          .forEach(block -> sink.accept(run.read(block)));
    }
  }

  private long[] hashes(Rows keys) {
    return LongStream.of(RowHashes.of(keys, types)).map(RowHashes::again).toArray();
  }

  private static int blockOf(long hash, Run run) {
    return (int) (hash >>> 1 >>> Long.SIZE - 1 - run.bits);
  }

  private Run newRun(long bytes) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(bytes / BLOCK_BYTES);
    return new Run(resources.newFile(), bits, bytes, new ArrayList<>());
  }

  private Run merge(Run one, Run other) {
    Run both = newRun(one.bytes + other.bytes);
    int shared = Math.max(0, Math.min(one.bits, other.bits) - 6);
    for (int part = 0; part < 1 << shared; part++) {
      checkCancelled.run();
      List<Rows> blocks = new ArrayList<>();
      for (Run run : List.of(one, other)) {
        int each = 1 << run.bits - shared;
        IntStream.range(part * each, (part + 1) * each).forEach(it -> blocks.add(run.read(it)));
      }
      Rows keys = concat(blocks);
      append(both, keys, hashes(keys), both.bits - shared);
    }
    one.file.close();
    other.file.close();
    return both;
  }

  /** Writes a run's next blocks, whose numbers differ only in their last so many bits. */
  private static void append(Run run, Rows keys, long[] hashes, int bits) {
    int mask = (1 << bits) - 1;
    int[] starts = new int[mask + 2];
    for (long hash : hashes) {
      starts[blockOf(hash, run) & mask]++;
    }
    for (int block = 1; block < starts.length; block++) {
      starts[block] += starts[block - 1];
    }
    int[] order = new int[hashes.length];
    for (int row = 0; row < order.length; row++) {
      order[--starts[blockOf(hashes[row], run) & mask]] = row;
    }
    Batch all = Pages.toBatch(keys);
    run.blocks.addAll(
        run.file.append(
            IntStream.rangeClosed(0, mask)
                .mapToObj(it -> PackedBatch.pack(all.select(order, starts[it], starts[it + 1])))
                .toList()));
  }

  private Rows concat(List<Rows> batches) {
    Batch all =
        Batch.concat(
            Stream.concat(Stream.of(Rows.empty(types)), batches.stream())
                .map(Pages::toBatch)
                .toList());
    return new Rows(all.rows(), all.vectors());
  }

  @Override
  public void close() {
    resources.close();
  }
}
