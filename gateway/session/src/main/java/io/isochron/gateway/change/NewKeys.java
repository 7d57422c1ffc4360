package io.isochron.gateway.change;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.SavedRows;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key that comes twice among any number. Those that do not fit in its memory wait in
 * scratch space for another pass. One thread at a time.
 */
final class NewKeys implements AutoCloseable {
  private final long maxBytes;
  private final Hold memory;
  private final Supplier<Resources> scratch;
  private KeyTable seen = new KeyTable(List.of(DataType.BYTEA));
  private boolean isFull;
  private @Nullable SavedRows waiting;

  NewKeys(long maxBytes, Hold memory, Supplier<Resources> scratch) {
    this.maxBytes = maxBytes;
    this.memory = memory;
    this.scratch = scratch;
  }

  /** Returns the place of the first that is known to have come before, or else their number. */
  int add(BytesVector keys) {
    Rows rows = new Rows(keys.size(), keys);
    return isFull ? putOff(rows) : keep(rows);
  }

  private int keep(Rows keys) {
    int before = seen.size();
    int[] numbers = seen.add(keys);
    // The table may grow threefold with the next keys.
    isFull = !memory.trySet(seen.byteSize(), Need.LASTING) || 3 * seen.byteSize() > maxBytes;
    BitSet met = new BitSet();
    int row = 0;
    while (row < keys.count() && numbers[row] >= before && !met.get(numbers[row] - before)) {
      met.set(numbers[row++] - before);
    }
    return row;
  }

  private int putOff(Rows keys) {
    waiting = waiting == null ? new SavedRows(scratch.get()) : waiting;
    waiting.add(keys);
    int[] numbers = seen.find(keys);
    int row = 0;
    while (row < keys.count() && numbers[row] == KeyTable.ABSENT) {
      row++;
    }
    return row;
  }

  /** Goes through the keys that have waited, and returns one that came twice, or null. */
  byte @Nullable [] finish(Runnable checkCancelled) {
    while (waiting != null) {
      try (SavedRows pass = waiting) {
        waiting = null;
        seen = new KeyTable(List.of(DataType.BYTEA));
        isFull = false;
        for (Rows rows = pass.take(); rows != null; rows = pass.take()) {
          checkCancelled.run();
          BytesVector keys = (BytesVector) rows.column(0);
          int repeated = add(keys);
          if (repeated < keys.size()) {
            return keys.get(repeated);
          }
        }
      }
    }
    return null;
  }

  @Override
  public void close() {
    memory.close();
    if (waiting != null) {
      waiting.close();
      waiting = null;
    }
  }
}
