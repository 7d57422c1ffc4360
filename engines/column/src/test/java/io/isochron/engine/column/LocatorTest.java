package io.isochron.engine.column;

import static io.isochron.testkit.engine.NumberedRows.apply;
import static io.isochron.testkit.engine.NumberedRows.count;
import static io.isochron.testkit.engine.NumberedRows.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.disk.WriteBackDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.testkit.sim.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies of few keys to a large segment, which has the even keys of some shape. */
class LocatorTest {
  private static final int KEYS = 80 * Batch.ROWS;
  private static final int ROWS = KEYS / 2;
  private static final int STRIDE = 601;

  /** One for each way in which keys are packed. */
  enum Shape {
    NUMBER,
    UUID,
    DIGITS,
    RAGGED_DIGITS,
    RAGGED_TEXT;

    byte[] key(int n) {
      SplittableRandom random = new SplittableRandom(n);
      return switch (this) {
        case NUMBER -> ByteBuffer.allocate(8).putLong(Long.MIN_VALUE + 7L * n).array();
        case UUID ->
            ByteBuffer.allocate(16).putLong(random.nextLong()).putLong(random.nextLong()).array();
        case DIGITS -> text("order-" + (1_000_000_000_000L + n * 7919L));
        case RAGGED_DIGITS -> text(n + "1".repeat(n % 11) + "0" + n % 11);
        case RAGGED_TEXT -> text(n + " Süd/".repeat(1 + n % 5));
      };
    }

    private static byte[] text(String text) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
  }

  private final SimDisk disk = new SimDisk(1);

  private static BatchCursor changes(Shape shape, long op, IntStream numbers) {
    return changes(op, numbers.mapToObj(shape::key));
  }

  private static BatchCursor changes(long op, Stream<byte[]> unsorted) {
    List<Batch> batches = new ArrayList<>();
    unsorted
        .sorted(Arrays::compareUnsigned)
        .gather(Gatherers.windowFixed(Batch.ROWS))
        .forEach(
            some -> {
              BytesVector keys = new BytesVector(some.size());
              some.forEach(keys::append);
              batches.add(
                  new Batch(
                      some.size(),
                      new int[] {ColumnIds.KEY, ColumnIds.OP},
                      new Vector[] {keys, LongVector.filled(op, some.size())}));
            });
    return BatchCursor.of(batches);
  }

  private static Copy loaded(Disk folder, Shape shape, long surelyLocatedRows) {
    Copy copy =
        new ColumnProvider(1, surelyLocatedRows).open(folder, 1 << 26).open(new CopyId(1, 0));
    apply(copy, changes(shape, ColumnIds.UPSERT, IntStream.range(0, ROWS).map(n -> 2 * n)));
    settle(copy);
    copy.checkpoint();
    return copy;
  }

  private static IntStream some(int first) {
    return IntStream.iterate(first, n -> n < KEYS, n -> n + STRIDE);
  }

  /** Deletes keys of which half are there, and returns the bytes that this read. */
  private long deleteSome(Copy copy, Shape shape, int first) {
    long expected =
        count(copy, Scan.at(copy.applied())) - some(first).filter(n -> n % 2 == 0).count();
    long before = disk.bytesRead();
    apply(copy, changes(shape, ColumnIds.DELETE, some(first)));
    long read = disk.bytesRead() - before;
    assertThat(count(copy, Scan.at(copy.applied()))).isEqualTo(expected);
    BytesVector keys = new BytesVector(0);
    some(first).forEach(n -> keys.append(shape.key(n)));
    assertThat(copy.lookup(copy.applied(), keys)).noneMatch(row -> row.exists());
    return read;
  }

  @ParameterizedTest
  @EnumSource
  void anApplyReadsByItsOwnSizeAndNotTheSegments(Shape shape) {
    Copy copy = loaded(disk.mount(), shape, 1);
    long read = IntStream.range(0, 20).mapToLong(first -> deleteSome(copy, shape, first)).sum();
    long mostForAKey = shape.name().startsWith("RAGGED") ? 250 : 130;
    assertThat(read / (20 * KEYS / STRIDE)).isLessThan(mostForAKey);
  }

  @ParameterizedTest
  @EnumSource
  void mappedFilesGiveTheSameRows(Shape shape, @TempDir Path folder) {
    Disk held = WriteBackDisk.over(new LocalDisk(folder, SimDisk.CLUSTER), 1 << 26);
    try (Copy copy = loaded(held, shape, 1)) {
      IntStream.range(0, 20).forEach(first -> deleteSome(copy, shape, first));
    }
  }

  /** Keys of random lengths, alphabets and prefixes, so that the packers meet their odd cases. */
  @Test
  void anyKeysEndJustTheirOwnRows() {
    long first = Long.getLong("seed", 0);
    for (long seed = first; seed < first + Long.getLong("seeds", 12); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<byte[]> keys = randomKeys(random);
      BitSet there = new BitSet();
      Disk folder = new SimDisk(seed).mount();
      try (Copy copy = new ColumnProvider(1, 1).open(folder, 1 << 26).open(new CopyId(1, 0))) {
        for (int step = 0; step < 12; step++) {
          boolean deletes = step > 0 && random.nextBoolean();
          int oneIn = step == 0 ? 2 : 1 << random.nextInt(2, 12);
          int[] some =
              IntStream.range(0, keys.size()).filter(_ -> random.nextInt(oneIn) == 0).toArray();
          long op = deletes ? ColumnIds.DELETE : ColumnIds.UPSERT;
          apply(copy, changes(op, IntStream.of(some).mapToObj(keys::get)));
          IntStream.of(some).forEach(key -> there.set(key, !deletes));
          if (step == 0 || random.nextBoolean()) {
            copy.checkpoint();
            settle(copy);
          }
          assertThat(count(copy, Scan.at(copy.applied())))
              .as("seed " + seed)
              .isEqualTo(there.cardinality());
        }
        BytesVector all = new BytesVector(0);
        keys.forEach(all::append);
        var found = copy.lookup(copy.applied(), all);
        assertThat(
                IntStream.range(0, keys.size()).filter(i -> found.get(i).exists() != there.get(i)))
            .as("seed " + seed)
            .isEmpty();
      }
    }
  }

  private static List<byte[]> randomKeys(SplittableRandom random) {
    byte[] prefix = new byte[random.nextBoolean() ? 0 : random.nextInt(20)];
    random.nextBytes(prefix);
    int longest = 1 + random.nextInt(random.nextBoolean() ? 8 : 70);
    int shortest = random.nextBoolean() ? longest : random.nextInt(longest);
    int mask = random.nextBoolean() ? 255 : random.nextInt(1, 256);
    int base = random.nextBoolean() ? 0 : random.nextInt(256);
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (int tries = random.nextInt(100, 200_000); tries > 0; tries--) {
      byte[] key = Arrays.copyOf(prefix, prefix.length + random.nextInt(shortest, longest + 1));
      for (int i = prefix.length; i < key.length; i++) {
        key[i] = (byte) (base + (random.nextInt() & mask));
      }
      keys.add(key);
    }
    return List.copyOf(keys);
  }

  @Test
  void aSmallerSegmentGetsALocatorOnceAppliesHavePaidForIt() {
    Copy copy = loaded(disk.mount(), Shape.UUID, Long.MAX_VALUE);
    long first = deleteSome(copy, Shape.UUID, 0);
    assertThat(copy.maintain()).isFalse();
    IntStream.range(1, 4).forEach(n -> deleteSome(copy, Shape.UUID, n));
    assertThat(copy.maintain()).isTrue();
    assertThat(deleteSome(copy, Shape.UUID, 4)).isLessThan(first / 10);
  }

  @Test
  void aLocatorGoesWithItsSegment() {
    Copy copy = loaded(disk.mount(), Shape.NUMBER, 1);
    apply(copy, changes(Shape.NUMBER, ColumnIds.DELETE, IntStream.range(0, KEYS)));
    copy.dropHistory(copy.applied());
    settle(copy);
    copy.checkpoint();
    assertThat(disk.files()).hasSize(1);
    assertThat(disk.openFiles()).isZero();
  }

  private String file(int number) {
    return disk.files().stream()
        .filter(it -> it.endsWith(number + ".data"))
        .findAny()
        .orElseThrow();
  }

  @Test
  void aDamagedLocatorOnlyCostsTime() {
    Copy copy = loaded(disk.mount(), Shape.NUMBER, 1);
    IntStream.range(0, 20_000).forEach(_ -> disk.flipBit(file(2)));
    IntStream.range(0, 10).forEach(first -> deleteSome(copy, Shape.NUMBER, first));
  }

  @Test
  void aDamagedKeyIsNotTakenForAnAbsentOne() {
    Copy copy = loaded(disk.mount(), Shape.UUID, 1);
    IntStream.range(0, 20_000).forEach(_ -> disk.flipBit(file(1)));
    assertDamaged(copy);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.data", "2.data"})
  void aMappedFileThatCannotBeReadIsDamage(String name, @TempDir Path folder) throws IOException {
    try (Copy copy = loaded(new LocalDisk(folder, SimDisk.CLUSTER), Shape.UUID, 1);
        Stream<Path> files = Files.walk(folder)) {
      // Enough to have the search compiled, where a fault is reported late.
      IntStream.range(1, 300)
          .forEach(n -> apply(copy, changes(Shape.UUID, ColumnIds.DELETE, some(n))));
      Path file = files.filter(it -> it.endsWith(name)).findAny().orElseThrow();
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(100);
      }
      assertDamaged(copy);
    }
  }

  private static void assertDamaged(Copy copy) {
    assertThatThrownBy(() -> apply(copy, changes(Shape.UUID, ColumnIds.DELETE, some(0))))
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DAMAGED));
  }
}
