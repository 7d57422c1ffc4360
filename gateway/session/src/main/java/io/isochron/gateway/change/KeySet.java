package io.isochron.gateway.change;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.Resources;
import io.isochron.executor.exchange.SavedKeys;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.SessionState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one statement has met. Those that do not fit in its memory go to scratch space. One
 * thread at a time.
 */
final class KeySet implements AutoCloseable {
  private static final int LEAST_SAVED_BYTES = 64 << 10;
  private static final int MOST_FILTER_BYTES = 256 << 20;

  private final List<DataType> types;
  private final long maxBytes;
  private final Hold memory;
  private final Supplier<Resources> scratch;
  private final Runnable checkCancelled;

  /** The keys that have been numbered since any were last saved. */
  private KeyTable numbers;

  /** The same in the order of their numbers. */
  private final List<Rows> numbered = new ArrayList<>();

  private long numberedBytes;
  private final BitSet members = new BitSet();
  private final BitSet savedMembers = new BitSet();
  private @Nullable SavedKeys saved;
  private int filterBytes;

  KeySet(
      List<DataType> types,
      long maxBytes,
      Hold memory,
      Supplier<Resources> scratch,
      Runnable checkCancelled) {
    this.types = types;
    this.maxBytes = maxBytes;
    this.memory = memory;
    this.scratch = scratch;
    this.checkCancelled = checkCancelled;
    numbers = new KeyTable(types);
  }

  KeySet(SessionState session, List<DataType> types) {
    this(
        types,
        session.cluster().queryMemoryBytes(),
        session.memory().hold("the keys of a statement"),
        session.cluster().reports()::lease,
        () -> session.cancellation().check());
  }

  /** For encoded primary keys. */
  KeySet(SessionState session) {
    this(session, List.of(DataType.BYTEA));
  }

  int[] number(BytesVector keys) {
    return number(new Rows(keys.size(), keys));
  }

  /** Gives each key the number by which it is added and looked for, until the next call. */
  int[] number(Rows keys) {
    // The table may double with the next keys, and saving it takes as much again.
    long bytes = numbers.byteSize() + numberedBytes;
    if (bytes < LEAST_SAVED_BYTES) {
      memory.set(bytes + filterBytes);
    } else if (2 * bytes + filterBytes > maxBytes || !tryHold(2 * bytes + filterBytes)) {
      save(bytes);
    }
    int before = numbers.size();
    int[] given = numbers.add(keys);
    int[] places = new int[numbers.size() - before];
    for (int row = 0; row < given.length; row++) {
      if (given[row] >= before) {
        places[given[row] - before] = row;
      }
    }
    if (places.length > 0) {
      Rows added = keys.select(places, places.length);
      numbered.add(added);
      numberedBytes += added.byteSize();
      if (saved != null) {
        saved.readNear(added, this::noteSaved);
      }
    }
    return given;
  }

  /** It leaves room for what its statement's query cannot spill. */
  private boolean tryHold(long bytes) {
    return memory.trySet(bytes + maxBytes / 4, Need.LASTING) && memory.trySet(bytes, Need.LASTING);
  }

  private void noteSaved(Rows keys) {
    for (int number : numbers.find(keys)) {
      if (number != KeyTable.ABSENT) {
        members.set(number);
        savedMembers.set(number);
      }
    }
  }

  private void save(long bytes) {
    if (saved == null) {
      filterBytes = (int) Math.min(bytes / 2, MOST_FILTER_BYTES);
      saved = new SavedKeys(types, scratch.get(), filterBytes, checkCancelled);
    }
    numbers = new KeyTable(types);
    members.andNot(savedMembers);
    for (int i = 0, next = 0; i < numbered.size(); i++) {
      Rows keys = numbered.get(i);
      int first = next;
      numbered.set(i, new Selection(keys.count()).keep(row -> members.get(first + row)).of(keys));
      next += keys.count();
    }
    if (!members.isEmpty()) {
      saved.add(numbered);
    }
    numbered.clear();
    numberedBytes = 0;
    members.clear();
    savedMembers.clear();
    memory.set(filterBytes);
  }

  /** Returns whether the key is new. */
  boolean add(int number) {
    boolean isNew = !members.get(number);
    members.set(number);
    return isNew;
  }

  boolean contains(int number) {
    return members.get(number);
  }

  @Override
  public void close() {
    memory.close();
    if (saved != null) {
      saved.close();
      saved = null;
    }
  }
}
