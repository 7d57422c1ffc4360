package io.isochron.executor.rows;

import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.DataType;
import io.isochron.executor.value.ValueOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct rows of some key columns, from 0 in the order in which they were added. NULL
 * equals NULL. It holds only {@link KeyWords}, so a probe compares longs whatever the types.
 */
public final class KeyTable {
  public static final int ABSENT = -1;

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  /** Up to this many slots, a table is kept sparse: a collision costs more than a cache line. */
  private static final int SMALL = 1 << 16;

  /** From this many keys on, their room grows by less than the slots do. */
  private static final int LARGE = 1 << 20;

  private final KeyWords encoder;
  private final int width;

  /** One more than a key's number, or 0. */
  private int[] slots = new int[16];

  /** The words of each key in turn. */
  private long[] keys;

  private int size;

  /** A quicker way to the same numbers, until a key is added. */
  private @Nullable DenseKeys dense;

  public KeyTable(List<DataType> types) {
    encoder = new KeyWords(types);
    width = KeyWords.PER_VALUE * types.size();
    keys = new long[width * capacity()];
  }

  /** A table of these keys, made for {@link #find}. */
  public static KeyTable of(List<DataType> types, Rows keys) {
    KeyTable table = new KeyTable(types);
    table.reserve(keys.count());
    int[] numbers = table.add(keys);
    if (types.size() == 1
        && !ValueOrder.isLoose(types.getFirst())
        && keys.column(0) instanceof LongVector longs) {
      table.dense = DenseKeys.of(longs, numbers);
    }
    return table;
  }

  public int size() {
    return size;
  }

  public long byteSize() {
    return (long) Integer.BYTES * slots.length
        + (long) Long.BYTES * keys.length
        + encoder.byteSize()
        + (dense == null ? 0 : dense.byteSize());
  }

  /** The number of each row, which is added if it is new. */
  public int[] add(Rows rows) {
    dense = null;
    return number(rows, true);
  }

  /** Adds the rows, and selects those whose key had not come before. */
  public Selection addNew(Rows rows) {
    int before = size;
    int[] numbers = add(rows);
    BitSet firsts = new BitSet();
    for (int row = 0, next = before; next < size; row++) {
      if (numbers[row] == next) {
        firsts.set(row);
        next++;
      }
    }
    return new Selection(rows.count()).keep(firsts::get);
  }

  /** The number of each row, or {@link #ABSENT}. Once no more are added, any thread may call it. */
  public int[] find(Rows rows) {
    return dense == null
        ? number(rows, false)
        : dense.find((LongVector) rows.column(0), rows.count());
  }

  /** Short loops without branches come first, so that the processor overlaps their cache misses. */
  private int[] number(Rows rows, boolean add) {
    int[] numbers = new int[rows.count()];
    if (width == 0 && size > 0) {
      return numbers;
    }
    long[] words = encoder.encode(rows, add);
    int[] hashes = new int[numbers.length];
    for (int word = 0; word < width; word += KeyWords.PER_VALUE) {
      mix(words, word, hashes);
    }
    int[] table = slots;
    for (int row = 0; row < numbers.length; row++) {
      numbers[row] = table[hashes[row] & table.length - 1] - 1;
    }
    for (int word = 0; word < width; word += KeyWords.PER_VALUE) {
      verify(words, word, numbers);
    }
    for (int row = 0; row < numbers.length; row++) {
      if (numbers[row] == ABSENT) {
        int slot = slotOf(hashes[row], words, width * row);
        numbers[row] = slots[slot] == 0 && add ? insert(slot, words, width * row) : slots[slot] - 1;
      }
    }
    return numbers;
  }

  /** Mixes one value of each row into its hash. */
  private void mix(long[] words, int first, int[] hashes) {
    for (int row = 0, at = first; row < hashes.length; row++, at += width) {
      hashes[row] = mix(hashes[row], words[at], words[at + 1]);
    }
  }

  private static int mix(int hash, long low, long high) {
    long mixed = ((low + hash) * GOLDEN ^ high) * GOLDEN;
    return (int) ((mixed ^ mixed >>> Integer.SIZE) * GOLDEN >>> Integer.SIZE);
  }

  /** Withdraws the guesses whose keys differ from their rows in one value. */
  private void verify(long[] words, int first, int[] guesses) {
    long[] known = keys;
    for (int row = 0, at = first; row < guesses.length; row++, at += width) {
      int key = width * (guesses[row] & ~(guesses[row] >> 31)) + first;
      long difference = known[key] ^ words[at] | known[key + 1] ^ words[at + 1];
      guesses[row] |= (int) ((difference | -difference) >> 63);
    }
  }

  /** The slot that holds the key at {@code from}, or the free one where it belongs. */
  private int slotOf(int hash, long[] words, int from) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0 && !holds(slots[slot] - 1, words, from)) {
      slot = slot + 1 & mask;
    }
    return slot;
  }

  private boolean holds(int number, long[] words, int from) {
    for (int i = 0; i < width; i++) {
      if (keys[width * number + i] != words[from + i]) {
        return false;
      }
    }
    return true;
  }

  private int insert(int slot, long[] words, int from) {
    if (width * size == keys.length) {
      keys = Arrays.copyOf(keys, width * Math.min(capacity(), size + Math.max(LARGE, size / 4)));
    }
    System.arraycopy(words, from, keys, width * size, width);
    slots[slot] = ++size;
    if (size == capacity()) {
      growSlots(size);
    }
    return size - 1;
  }

  /** Makes room for so many keys in all, like those so far. */
  public void reserve(int count) {
    if (width * count > keys.length) {
      keys = Arrays.copyOf(keys, width * count);
      encoder.reserve((double) count / Math.max(size, 1));
    }
    growSlots(count);
  }

  private void growSlots(int count) {
    int length = slots.length;
    while (capacity(length) <= count) {
      // Small tables grow faster, since a scan of each shard fills one afresh.
      length *= length < SMALL ? 4 : 2;
    }
    if (length > slots.length) {
      moveTo(new int[length]);
    }
  }

  private void moveTo(int[] table) {
    slots = table;
    int[] hashes = new int[size];
    for (int word = 0; word < width; word += KeyWords.PER_VALUE) {
      mix(keys, word, hashes);
    }
    int mask = table.length - 1;
    for (int number = 0; number < size; number++) {
      int slot = hashes[number] & mask;
      while (table[slot] != 0) {
        slot = slot + 1 & mask;
      }
      table[slot] = number + 1;
    }
  }

  private int capacity() {
    return capacity(slots.length);
  }

  private static int capacity(int slots) {
    return slots / (slots <= SMALL ? 8 : 2);
  }
}
