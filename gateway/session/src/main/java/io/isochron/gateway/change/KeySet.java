package io.isochron.gateway.change;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import java.util.BitSet;
import java.util.List;

/** The keys that one statement has met, as long as they fit in its memory. */
final class KeySet {
  private final KeyTable numbers = new KeyTable(List.of(DataType.BYTEA));
  private final BitSet members = new BitSet();
  private final long maxBytes;
  private final Hold memory;

  KeySet(long maxBytes, Hold memory) {
    this.maxBytes = maxBytes;
    this.memory = memory;
  }

  /** Gives each key the number by which it is added and looked for. */
  int[] number(BytesVector keys) {
    int[] numbered = numbers.add(new Rows(keys.size(), keys));
    if (numbers.byteSize() > maxBytes) {
      throw SqlState.NOT_SUPPORTED.error(
          "this statement cannot keep track of %d keys; send whole rows by COPY or UPSERT, or fewer rows"
              .formatted(numbers.size()));
    }
    memory.set(numbers.byteSize());
    return numbered;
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
}
