package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.executor.rows.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The rows to which one UPDATE gives other keys. Each is staged under its new key at once, and at
 * the end the old keys that no row has taken are deleted. One thread at a time.
 */
final class KeyMoves {
  /** The new keys. It numbers the old ones too. */
  private final KeySet taken;

  private final Function<byte[], IsochronException> duplicate;
  private final BitSet left = new BitSet();
  private final List<BytesVector> oldKeys = new ArrayList<>();

  /** The new keys that had a row before the statement, which must move away too. */
  private final List<BytesVector> occupied = new ArrayList<>();

  KeyMoves(KeySet taken, Function<byte[], IsochronException> duplicate) {
    this.taken = taken;
    this.duplicate = duplicate;
  }

  /** Notes some rows' old and new keys, and what the new keys had before. */
  void add(BytesVector from, BytesVector to, List<StoredRow> before) {
    int[] numbers = taken.number(to);
    for (int row = 0; row < numbers.length; row++) {
      if (!taken.add(numbers[row])) {
        throw duplicate.apply(to.get(row));
      }
    }
    IntStream.of(taken.number(from)).forEach(left::set);
    oldKeys.add(from);
    occupied.add(select(to, row -> before.get(row).exists()));
  }

  /** Passes on the deletes. */
  void finish(Consumer<Batch> sink) {
    for (BytesVector keys : occupied) {
      int[] numbers = taken.number(keys);
      for (int row = 0; row < numbers.length; row++) {
        if (!left.get(numbers[row])) {
          throw duplicate.apply(keys.get(row));
        }
      }
    }
    for (BytesVector keys : oldKeys) {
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
}
