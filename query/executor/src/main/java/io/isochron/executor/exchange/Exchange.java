package io.isochron.executor.exchange;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Rows dealt out to partitions by several sources at once. A partition has those of each source in
 * turn, so it keeps the order of the stream that they came from.
 */
public final class Exchange implements AutoCloseable {
  private final ChunkStore store;
  private final int fanOut;

  /** For each source, what it has dealt to each partition. */
  private final List<List<Spool>> sources;

  /** Names the partition of each row. */
  @FunctionalInterface
  public interface Router {
    long[] route(Rows rows);
  }

  public Exchange(Task owner, int sources, int fanOut) {
    this.fanOut = fanOut;
    store = new ChunkStore(owner);
    this.sources = Stream.<List<Spool>>generate(ArrayList::new).limit(sources).toList();
  }

  /** Reads all the parts into one partition, and closes them. */
  public static Exchange collect(Task task, Parts input) {
    return fill(
        task,
        input,
        1,
        (exchange, part, reader) -> {
          Spool spool = exchange.spools(part).getFirst();
          input.open(part, reader).drain(rows -> spool.add(rows, exchange.store));
        });
  }

  /** Deals out all the parts, and closes them. A router's error is that of its row. */
  public static Exchange scatter(
      Task task, Parts input, int fanOut, Function<Task, Router> routers) {

    return fill(
        task,
        input,
        fanOut,
        (exchange, part, reader) -> {
          Router router = routers.apply(reader);
          Writer writer = exchange.new Writer(part, reader.sizes());
          input
              .open(part, reader)
              .map(
                  it ->
                      it.beside(new Rows(it.count(), new LongVector(router.route(it), it.count()))))
              .drain(
                  it ->
                      writer.add(
                          it.columnRange(0, it.width() - 1),
                          ((LongVector) it.column(it.width() - 1)).values()));
          writer.flush();
        });
  }

  private interface Filler {
    void fill(Exchange exchange, int part, Task reader);
  }

  private static Exchange fill(Task task, Parts input, int fanOut, Filler filler) {
    try (input) {
      task.admit(fanOut > 1 ? Long.MAX_VALUE : 0);
      Exchange exchange = new Exchange(task, input.count(), fanOut);
      try {
        Stage.run(task, input.count(), (part, reader) -> filler.fill(exchange, part, reader));
        return exchange;
      } catch (RuntimeException e) {
        exchange.close();
        throw e;
      }
    }
  }

  private List<Spool> spools(int source) {
    List<Spool> spools = sources.get(source);
    while (spools.size() < fanOut) {
      spools.add(new Spool());
    }
    return spools;
  }

  public int fanOut() {
    return fanOut;
  }

  /** One partition, once every source has been flushed. */
  public Spool partition(int number) {
    Spool all = new Spool();
    for (List<Spool> spools : sources) {
      if (!spools.isEmpty()) {
        all.addAll(spools.get(number));
      }
    }
    return all;
  }

  @Override
  public void close() {
    store.close();
  }

  /** Deals out one source's rows. It collects many first, so that no chunk is tiny. */
  public final class Writer {
    /** The objects around one column of a batch that waits. */
    private static final int BYTES_A_COLUMN = 96;

    private record Routed(Rows rows, short[] partitions) {}

    private final int source;
    private final long mostWeight;
    private final List<Routed> waiting = new ArrayList<>();
    private final int[] counts = new int[fanOut];
    private int[] order = {};
    private long weight;

    public Writer(int source, Sizes sizes) {
      this.source = source;
      mostWeight = sizes.leaf() / 2;
    }

    public void add(Rows rows, long[] partitions) {
      short[] narrow = new short[rows.count()];
      for (int row = 0; row < narrow.length; row++) {
        narrow[row] = (short) partitions[row];
        counts[narrow[row]]++;
      }
      waiting.add(new Routed(rows, narrow));
      weight += Sizes.weight(rows) + (long) BYTES_A_COLUMN * rows.width();
      if (weight >= mostWeight) {
        flush();
      }
    }

    /** Copies a batch at a time, so that it stays in the cache while its rows are picked. */
    public void flush() {
      if (waiting.isEmpty()) {
        return;
      }
      Vector[][] targets = emptyPartitions();
      for (Routed batch : waiting) {
        int[] ends = sortByPartition(batch.partitions);
        for (int i = 0; i < batch.rows.width(); i++) {
          for (int partition = 0, from = 0; partition < fanOut; from = ends[partition++]) {
            if (from < ends[partition]) {
              targets[partition][i].appendRows(batch.rows.column(i), order, from, ends[partition]);
            }
          }
        }
      }
      waiting.clear();
      save(targets);
      Arrays.fill(counts, 0);
      weight = 0;
    }

    /** The columns of each partition that has rows waiting, with just the room for those. */
    private Vector[][] emptyPartitions() {
      Rows first = waiting.getFirst().rows;
      Vector[][] targets = new Vector[fanOut][first.width()];
      for (int i = 0; i < first.width(); i++) {
        int[] bytes = first.column(i) instanceof BytesVector ? bytesOf(i) : null;
        for (int partition = 0; partition < fanOut; partition++) {
          if (counts[partition] > 0) {
            targets[partition][i] =
                bytes == null
                    ? new LongVector(counts[partition])
                    : new BytesVector(counts[partition], bytes[partition]);
          }
        }
      }
      return targets;
    }

    private int[] bytesOf(int column) {
      int[] bytes = new int[fanOut];
      for (Routed batch : waiting) {
        int[] offsets = ((BytesVector) batch.rows.column(column)).offsets();
        short[] partitions = batch.partitions;
        for (int row = 0; row < partitions.length; row++) {
          bytes[partitions[row]] += offsets[row + 1] - offsets[row];
        }
      }
      return bytes;
    }

    private void save(Vector[][] partitions) {
      List<Rows> batches = new ArrayList<>();
      List<Spool> targets = new ArrayList<>();
      for (int partition = 0; partition < fanOut; partition++) {
        Rows all = new Rows(counts[partition], partitions[partition]);
        for (int from = 0; from < all.count(); from += Batch.ROWS) {
          batches.add(all.slice(from, Math.min(all.count(), from + Batch.ROWS)));
          targets.add(spools(source).get(partition));
        }
      }
      List<ChunkStore.Chunk> chunks = store.put(batches);
      for (int i = 0; i < chunks.size(); i++) {
        targets.get(i).add(chunks.get(i));
      }
    }

    /** Fills {@link #order}, and returns where each partition's rows end in it. */
    private int[] sortByPartition(short[] partitionOf) {
      int[] next = new int[fanOut + 1];
      for (short partition : partitionOf) {
        next[partition + 1]++;
      }
      for (int partition = 1; partition < fanOut; partition++) {
        next[partition] += next[partition - 1];
      }
      int[] rows = order.length < partitionOf.length ? new int[partitionOf.length] : order;
      for (int row = 0; row < partitionOf.length; row++) {
        rows[next[partitionOf[row]]++] = row;
      }
      order = rows;
      return next;
    }
  }
}
