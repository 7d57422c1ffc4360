package io.isochron.executor.exchange;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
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
    private final int source;
    private final long mostWeight;
    private Vector[] columns = {};
    private short[] partitionOf = {};
    private int[] order = {};
    private int count;
    private long weight;

    public Writer(int source, Sizes sizes) {
      this.source = source;
      mostWeight = sizes.leaf() / 2;
    }

    public void add(Rows rows, long[] partitions) {
      if (columns.length < rows.width()) {
        columns = Stream.of(rows.columns()).map(it -> it.emptyLike(0)).toArray(Vector[]::new);
      }
      if (partitionOf.length < count + rows.count()) {
        partitionOf =
            Arrays.copyOf(
                partitionOf, Bytes.grown(partitionOf.length, (long) count + rows.count()));
      }
      for (int i = 0; i < columns.length; i++) {
        columns[i].appendRange(rows.column(i), 0, rows.count());
      }
      for (int row = 0; row < rows.count(); row++) {
        partitionOf[count + row] = (short) partitions[row];
      }
      count += rows.count();
      weight += Sizes.weight(rows);
      if (weight >= mostWeight) {
        flush();
      }
    }

    public void flush() {
      if (count == 0) {
        return;
      }
      int[] ends = sortByPartition();
      List<Rows> batches = new ArrayList<>();
      List<Spool> targets = new ArrayList<>();
      for (int partition = 0, from = 0; partition < fanOut; partition++) {
        for (int to; from < ends[partition]; from = to) {
          to = Math.min(ends[partition], from + Batch.ROWS);
          Vector[] some = new Vector[columns.length];
          for (int i = 0; i < some.length; i++) {
            some[i] = columns[i].emptyLike(to - from);
            some[i].appendRows(columns[i], order, from, to);
          }
          batches.add(new Rows(to - from, some));
          targets.add(spools(source).get(partition));
        }
      }
      List<ChunkStore.Chunk> chunks = store.put(batches);
      for (int i = 0; i < chunks.size(); i++) {
        targets.get(i).add(chunks.get(i));
      }
      for (Vector column : columns) {
        column.truncate(0);
      }
      count = 0;
      weight = 0;
    }

    /** Fills {@link #order}, and returns where each partition's rows end in it. */
    private int[] sortByPartition() {
      int[] next = new int[fanOut + 1];
      for (int row = 0; row < count; row++) {
        next[partitionOf[row] + 1]++;
      }
      for (int partition = 1; partition < fanOut; partition++) {
        next[partition] += next[partition - 1];
      }
      order = order.length < count ? new int[partitionOf.length] : order;
      for (int row = 0; row < count; row++) {
        order[next[partitionOf[row]]++] = row;
      }
      return next;
    }
  }
}
