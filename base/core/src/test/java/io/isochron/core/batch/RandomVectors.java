package io.isochron.core.batch;

import io.isochron.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Seeded vectors of many shapes, and a plain view of them to compare by. */
public final class RandomVectors {
  private static final long[] EDGES = {Long.MIN_VALUE, Long.MAX_VALUE, -1, 0, 1};

  private RandomVectors() {}

  public static int size(RandomGenerator random) {
    return random.nextInt(1 + (1 << random.nextInt(12)));
  }

  /** A batch of a few value columns, with no NULLs, some or only NULLs. */
  public static Batch batch(RandomGenerator random, int rows) {
    int[] ids =
        IntStream.range(ColumnIds.FIRST_VALUE, 16).filter(_ -> random.nextBoolean()).toArray();
    Vector[] vectors = new Vector[ids.length];
    Arrays.setAll(vectors, i -> vector(random, ColumnIds.holdsBytes(ids[i]), rows));
    return new Batch(rows, ids, vectors);
  }

  public static Vector vector(RandomGenerator random, boolean holdsBytes, int rows) {
    Vector values = holdsBytes ? strings(random, rows) : longs(random, rows);
    double nullShare = new double[] {0, 0, 0.05, 0.9, 1}[random.nextInt(5)];
    Vector vector = values.emptyLike(0);
    for (int row = 0; row < rows; row++) {
      if (random.nextDouble() < nullShare) {
        vector.appendNull();
      } else {
        vector.append(values, row);
      }
    }
    return vector;
  }

  public static LongVector longs(RandomGenerator random, int rows) {
    long base = random.nextLong() >> random.nextInt(64);
    long step = random.nextBoolean() ? 1 : random.nextLong() >>> random.nextInt(64);
    int shift = random.nextInt(64);
    double oddShare = random.nextInt(4) == 0 ? 0.01 : 0;
    LongVector longs = new LongVector(0);
    for (int row = 0; row < rows; row++) {
      longs.append(
          random.nextDouble() < oddShare
              ? EDGES[random.nextInt(EDGES.length)]
              : base + step * (random.nextLong() >>> shift));
    }
    return longs;
  }

  /** Strings of any kind, or else those of integers, which may lie close together. */
  public static BytesVector keys(RandomGenerator random, int rows) {
    if (random.nextBoolean()) {
      return strings(random, rows);
    }
    int length = 1 + random.nextInt(Long.BYTES);
    long span = (1L + rows) << random.nextInt(16);
    long least =
        (random.nextBoolean() ? EDGES[random.nextInt(EDGES.length)] : random.nextLong()) - span / 2;
    BytesVector keys = new BytesVector(0);
    byte[] word = new byte[Long.BYTES];
    for (int row = 0; row < rows; row++) {
      Bytes.setBigEndian(word, 0, least + random.nextLong(span));
      keys.append(word, Long.BYTES - length, length);
    }
    return keys;
  }

  /** Strings that may share a prefix, a length, a narrow alphabet or their whole value. */
  public static BytesVector strings(RandomGenerator random, int rows) {
    byte[] prefix = new byte[random.nextInt(3) == 0 ? random.nextInt(30) : 0];
    random.nextBytes(prefix);
    int shortest = random.nextInt(10);
    int lengths = random.nextBoolean() ? 1 : 1 + random.nextInt(30);
    int lowest = random.nextBoolean() ? 0 : random.nextInt(256);
    int alphabet = 1 << random.nextInt(9);
    int distinct = random.nextInt(3) == 0 ? 1 + random.nextInt(40) : rows;
    BytesVector strings = new BytesVector(0);
    for (int row = 0; row < rows; row++) {
      byte[] value = Arrays.copyOf(prefix, prefix.length + shortest + random.nextInt(lengths));
      for (int i = prefix.length; i < value.length; i++) {
        value[i] = (byte) (lowest + random.nextInt(random.nextInt(5000) == 0 ? 256 : alphabet));
      }
      strings.append(row < distinct ? value : strings.get(random.nextInt(distinct)));
    }
    return strings;
  }

  /** Each row as text. Strings are in hex, which sorts as their bytes do. */
  public static List<String> show(Vector vector) {
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < vector.size(); row++) {
      String value =
          switch (vector) {
            case LongVector longs -> Long.toString(longs.get(row));
            case BytesVector strings -> HexFormat.of().formatHex(strings.get(row));
          };
      rows.add(vector.isNull(row) ? "NULL" + value : value);
    }
    return rows;
  }

  public static Map<Integer, List<String>> show(Batch batch) {
    Map<Integer, List<String>> columns = new LinkedHashMap<>();
    IntStream.of(batch.ids()).forEach(id -> columns.put(id, show(batch.column(id))));
    return columns;
  }

  /** Checks a property under many seeds, and names the one that fails. */
  public static void forSeeds(int seeds, Consumer<RandomGenerator> property) {
    for (int seed = 0; seed < seeds; seed++) {
      try {
        property.accept(new SplittableRandom(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }
}
