package io.isochron.engine;

import io.isochron.core.batch.KeyRange;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Hash;
import io.isochron.core.run.MemoryFile;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy at one delta, as another process on its machine reads it in place. Thread-safe. */
public interface MappedCopy {
  /**
   * Where a copy's rows lie.
   *
   * @param parts for {@link EngineProvider#map} alone
   */
  record Layout(MemoryFile.Name memory, long delta, byte[] parts) {}

  /** A range whose keys share their first column, which is so many bytes and has this hash. */
  record Prefix(KeyRange keys, int length, long hash) {
    /** Null unless all keys of the range have the same first column, which is of this width. */
    public static @Nullable Prefix of(KeyRange keys, int width) {
      byte[] from = keys.from();
      int length = Sharding.endOfColumn(from, 0, from.length, width);
      return length <= from.length && keys.sharesPrefix(length)
          ? new Prefix(keys, length, Hash.of(from, 0, length))
          : null;
    }

    public boolean begins(byte[] key) {
      return key.length >= length && Arrays.equals(key, 0, length, keys.from(), 0, length);
    }
  }

  /** A key's row, or null if the copy's own node must be asked. Does not block. */
  @Nullable StoredRow find(byte[] key);

  /** The same for the rows of a range, in key order. It is null too if they are many. */
  @Nullable List<KeyedRow> find(Prefix prefix);

  /** Whether a read has found that the node no longer keeps some of it. */
  boolean isGone();

  /** The parts that it knows, and that a later layout need only name. */
  long[] partIds();
}
