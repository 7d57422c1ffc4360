package io.isochron.gateway.session;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.executor.rows.Rows;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.RowSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's cursors, or a session's held ones. One thread at a time. Reading or closing one
 * may block.
 */
public final class Cursors {
  private static final int MOST = 1000;

  /** Roughly what an open query takes before it has read anything. */
  private static final int CURSOR_BYTES = 16 << 10;

  private final Account memory;
  private final Map<String, Cursor> open = new HashMap<>();
  private long declared;

  Cursors(Account memory) {
    this.memory = memory;
  }

  public void requireFree(String name) {
    if (open.containsKey(name)) {
      throw SqlState.DUPLICATE_PORTAL.error("cursor \"" + name + "\" already exists");
    }
  }

  /** Opens a cursor over the rows that {@code query} starts, under a name that is free. */
  public void declare(String name, Supplier<Result.Rows> query) {
    if (open.size() == MOST) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a transaction may have at most " + MOST + " cursors; close some first");
    }
    Cursor cursor = new Cursor(query.get(), declared++);
    open.put(name, cursor);
    cursor.held.set(CURSOR_BYTES);
  }

  /** Null if there is no such cursor. */
  public @Nullable List<ResultColumn> columns(String name) {
    Cursor cursor = open.get(name);
    return cursor == null ? null : cursor.rows.columns();
  }

  /** A cursor's next rows, up to so many. */
  public Result.Rows fetch(String name, long count) {
    Cursor cursor = named(name);
    return new Result.Rows(
        cursor.rows.columns(),
        new RowSource() {
          private long left = count;

          @Override
          public @Nullable Block next() {
            Block block = left == 0 ? null : cursor.take(left);
            left -= block == null ? 0 : block.rows();
            return block;
          }

          @Override
          public boolean blocks() {
            return true;
          }

          @Override
          public String tag(long rows) {
            return "FETCH " + rows;
          }

          @Override
          public void close() {}
        });
  }

  /** Passes over a cursor's next rows, and returns how many there were. */
  public long move(String name, long count) {
    RowSource rows = fetch(name, count).source();
    long moved = 0;
    for (RowSource.Block block = rows.next(); block != null; block = rows.next()) {
      moved += block.rows();
    }
    return moved;
  }

  public void close(String name) {
    named(name).close();
    open.remove(name);
  }

  public void closeAll() {
    closeSince(0);
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  /** How many there have been. */
  long declared() {
    return declared;
  }

  /** Closes those after the first so many. */
  void closeSince(long kept) {
    List.copyOf(open.keySet()).stream()
        .filter(name -> named(name).number >= kept)
        .forEach(this::close);
  }

  private Cursor named(String name) {
    Cursor cursor = open.get(name);
    if (cursor == null) {
      throw SqlState.UNKNOWN_PORTAL.error("cursor \"" + name + "\" does not exist");
    }
    return cursor;
  }

  private final class Cursor {
    private final Result.Rows rows;
    private final long number;
    private final Hold held = memory.hold("a cursor");
    private Rows block = new Rows(0);
    private int taken;
    private boolean closed;

    Cursor(Result.Rows rows, long number) {
      this.rows = rows;
      this.number = number;
    }

    RowSource.@Nullable Block take(long most) {
      if (closed) {
        throw SqlState.UNKNOWN_PORTAL.error("the cursor has failed or been closed");
      }
      try {
        rows.source().requireStillAllowed();
        while (taken == block.count()) {
          RowSource.Block next = rows.source().next();
          if (next == null) {
            return null;
          }
          block = new Rows(next.rows(), next.columns());
          taken = 0;
          held.set(CURSOR_BYTES + block.byteSize());
        }
      } catch (IsochronException e) {
        close(); // After ROLLBACK TO it could otherwise go on, short of some rows.
        throw e;
      }
      Rows part = block.slice(taken, taken + (int) Math.min(most, block.count() - taken));
      taken += part.count();
      return new RowSource.Block(part.count(), part.columns());
    }

    void close() {
      if (!closed) {
        closed = true;
        rows.source().close();
        held.close();
      }
    }
  }
}
