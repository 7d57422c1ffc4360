package io.isochron.executor.rows;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream that can be looked into before it is read, to see whether it is small. */
public final class Preview implements RowCursor {
  private static final int MOST_BYTES = 16 << 20;

  private final RowCursor input;
  private final Deque<Rows> ahead = new ArrayDeque<>();
  private long count;
  private long bytes;

  public Preview(RowCursor input) {
    this.input = input;
  }

  /** Every batch, or null if there are more rows than this. Call it only before {@link #next}. */
  public @Nullable List<Rows> wholeIfAtMost(int mostRows) {
    while (count <= mostRows && bytes <= MOST_BYTES) {
      Rows rows = input.next();
      if (rows == null) {
        return List.copyOf(ahead);
      }
      ahead.add(rows);
      count += rows.count();
      bytes += rows.byteSize();
    }
    return null;
  }

  @Override
  public @Nullable Rows next() {
    return ahead.isEmpty() ? input.next() : ahead.remove();
  }

  @Override
  public void close() {
    input.close();
  }
}
