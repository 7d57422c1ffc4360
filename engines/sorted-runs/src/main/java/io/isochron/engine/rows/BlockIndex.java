package io.isochron.engine.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockRef;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An index of blocks: where each lies, and the key and delta of its first entry. */
public record BlockIndex(
    byte[] keys, int[] keyOffsets, long[] deltas, long[] positions, int[] lengths) {
  int size() {
    return deltas.length;
  }

  BlockRef block(int index) {
    return new BlockRef(positions[index], lengths[index]);
  }

  public byte[] key(int index) {
    return Arrays.copyOfRange(keys, keyOffsets[index], keyOffsets[index + 1]);
  }

  int compareKey(int index, byte[] key) {
    return Arrays.compareUnsigned(
        keys, keyOffsets[index], keyOffsets[index + 1], key, 0, key.length);
  }

  /** The last block that begins at or before this key and delta, or -1. */
  public int floor(byte[] key, long delta) {
    long prefix = Bytes.prefix(key, 0, key.length);
    int low = 0;
    int high = keyOffsets.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          Long.compareUnsigned(
              Bytes.prefix(keys, keyOffsets[middle], keyOffsets[middle + 1]), prefix);
      order = order != 0 ? order : compareKey(middle, key);
      if (order < 0 || order == 0 && deltas[middle] <= delta) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** Collects blocks in order. */
  public static final class Builder {
    private final BytesVector keys = new BytesVector(1);
    private final LongVector deltas = new LongVector(1);
    private final List<BlockRef> blocks = new ArrayList<>();

    /** Notes the first entry of the block that will be added next. */
    public void begin(PackedRows rows, int row) {
      keys.append(rows.keys(), row);
      deltas.append(rows.sysFrom(row));
    }

    public void add(BlockRef block) {
      blocks.add(block);
    }

    int size() {
      return blocks.size();
    }

    /** The index of the blocks since the last call. */
    public BlockIndex take() {
      int size = size();
      long[] positions = new long[size];
      int[] lengths = new int[size];
      Arrays.setAll(positions, i -> blocks.get(i).position());
      Arrays.setAll(lengths, i -> blocks.get(i).length());
      BlockIndex index =
          new BlockIndex(
              Arrays.copyOf(keys.data(), keys.offsets()[size]),
              Arrays.copyOf(keys.offsets(), size + 1),
              Arrays.copyOf(deltas.values(), size),
              positions,
              lengths);
      keys.truncate(0);
      deltas.truncate(0);
      blocks.clear();
      return index;
    }
  }
}
