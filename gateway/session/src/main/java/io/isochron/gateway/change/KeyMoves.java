package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.session.RowQueue;
import io.isochron.gateway.session.SessionState;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The keys that one UPDATE or MERGE takes from some rows and gives to others. Each row is staged
 * under its new key at once, and at the end the old keys that no row has taken are deleted. One
 * thread at a time.
 */
final class KeyMoves implements AutoCloseable {
  private final KeySet taken;
  private final KeySet left;
  private final Function<byte[], IsochronException> duplicate;
  private final RowQueue oldKeys;

  /** The new keys that had a row before the statement, which must lose them too. */
  private final RowQueue occupied;

  KeyMoves(SessionState session, Function<byte[], IsochronException> duplicate) {
    this.duplicate = duplicate;
    taken = new KeySet(session);
    left = new KeySet(session);
    oldKeys = new RowQueue(session, "the keys of a statement");
    occupied = new RowQueue(session, "the keys of a statement");
  }

  /** Notes some rows' new keys, and what those had before. */
  void take(BytesVector keys, List<StoredRow> before) {
    int[] numbers = taken.number(keys);
    for (int row = 0; row < numbers.length; row++) {
      if (!taken.add(numbers[row])) {
        throw duplicate.apply(keys.get(row));
      }
    }
    BytesVector present = select(keys, row -> before.get(row).exists());
    if (present.size() > 0) {
      occupied.add(new Rows(present.size(), present));
    }
  }

  /** Notes the keys that some rows have lost. */
  void leave(BytesVector keys) {
    IntStream.of(left.number(keys)).forEach(left::add);
    oldKeys.add(new Rows(keys.size(), keys));
  }

  /** Passes on the deletes. */
  void finish(Consumer<Batch> sink) {
    for (Rows rows = occupied.take(); rows != null; rows = occupied.take()) {
      BytesVector keys = (BytesVector) rows.column(0);
      int[] numbers = left.number(keys);
      for (int row = 0; row < numbers.length; row++) {
        if (!left.contains(numbers[row])) {
          throw duplicate.apply(keys.get(row));
        }
      }
    }
    for (Rows rows = oldKeys.take(); rows != null; rows = oldKeys.take()) {
      BytesVector keys = (BytesVector) rows.column(0);
      int[] numbers = taken.number(keys);
      BytesVector free = select(keys, row -> !taken.contains(numbers[row]));
      if (free.size() > 0) {
        sink.accept(
            new Batch(
                free.size(),
                new int[] {ColumnIds.KEY, ColumnIds.OP},
                new Vector[] {free, LongVector.filled(ColumnIds.DELETE, free.size())}));
      }
    }
  }

  private static BytesVector select(BytesVector keys, IntPredicate wanted) {
    return (BytesVector) new Selection(keys.size()).keep(wanted).of(keys);
  }

  @Override
  public void close() {
    taken.close();
    left.close();
    oldKeys.close();
    occupied.close();
  }
}
