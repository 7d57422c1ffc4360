package io.isochron.executor.exchange;

import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Some batches in order, which lie in a {@link ChunkStore}. One thread fills it. */
public final class Spool {
  private static final int MOST_PARTS = 64;

  private final List<ChunkStore.Chunk> chunks = new ArrayList<>(0);
  private long rows;
  private long bytes;

  public void add(Rows batch, ChunkStore store) {
    store.put(List.of(batch)).forEach(this::add);
  }

  void add(ChunkStore.Chunk chunk) {
    chunks.add(chunk);
    rows += chunk.count;
    bytes += chunk.bytes;
  }

  void addAll(Spool other) {
    other.chunks.forEach(this::add);
  }

  public long rows() {
    return rows;
  }

  /** See {@link Sizes#weight}. */
  public long weight() {
    return Sizes.weight(rows, bytes);
  }

  public int batches() {
    return chunks.size();
  }

  public int rowsIn(int batch) {
    return chunks.get(batch).count;
  }

  public Rows batch(int index) {
    return chunks.get(index).read();
  }

  /** The rows, which can be read again. */
  public RowCursor read(Task task) {
    return cursor(0, chunks.size(), false, task);
  }

  /** The rows, each batch of which is let go of as it is read. */
  public RowCursor drain(Task task) {
    return cursor(0, chunks.size(), true, task);
  }

  /** As {@link #read}, in parts. */
  public Parts readParts(Task task) {
    return parts(false, task);
  }

  /** As {@link #drain}, in parts. */
  public Parts drainParts(Task task) {
    return parts(true, task);
  }

  private Parts parts(boolean releases, Task owner) {
    long wanted = Math.ceilDiv(weight(), owner.sizes().report());
    int size = chunks.size();
    int count = owner.threads() == 1 ? 1 : Math.clamp(Math.min(wanted, size), 1, MOST_PARTS);
    return Parts.light(
        count,
        (part, task) ->
            cursor(
                (int) ((long) size * part / count),
                (int) (size * (part + 1L) / count),
                releases,
                task));
  }

  private RowCursor cursor(int from, int to, boolean releases, Task task) {
    Iterator<ChunkStore.Chunk> rest = chunks.subList(from, to).iterator();
    return () -> {
      if (!rest.hasNext()) {
        return null;
      }
      task.checkCancelled();
      ChunkStore.Chunk chunk = rest.next();
      Rows batch = chunk.read();
      if (releases) {
        chunk.release();
      }
      return batch;
    };
  }

  /** Lets go of every batch. */
  public void release() {
    chunks.forEach(ChunkStore.Chunk::release);
  }
}
