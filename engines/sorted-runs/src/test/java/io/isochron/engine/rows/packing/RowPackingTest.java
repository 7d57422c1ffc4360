package io.isochron.engine.rows.packing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Packed rows come back as {@link RowCodec} would give them. Replay one seed with -Dseed. */
class RowPackingTest {
  @Test
  void numbersOfEveryLengthAreThoseOfAByteSink() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long value : new long[] {1L << bit, (1L << bit) - 1, -1L << bit}) {
        ByteSink sink = new ByteSink();
        sink.writeUnsigned(value);
        byte[] exact = sink.toArray();
        byte[] roomy = new byte[Varints.MOST_BYTES];
        assertThat(Arrays.copyOf(roomy, Varints.write(roomy, 0, value))).isEqualTo(exact);
        assertThat(Varints.size(value)).isEqualTo(exact.length);
        Arrays.fill(roomy, exact.length, roomy.length, (byte) -1);
        for (byte[] bytes : List.of(exact, roomy)) {
          assertThat(Varints.read(bytes, 0)).isEqualTo(value);
          assertThat(Varints.skip(bytes, 0)).isEqualTo(exact.length);
        }
      }
    }
  }

  @Test
  void rowsOfEveryFormComeBackOneAtATimeAndInBulk() {
    long first = Long.getLong("seed", 0);
    RowPacker packer = new RowPacker();
    for (long seed = first; seed < first + Long.getLong("seeds", 400); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Batch entries = entries(random);
      AtomicInteger done = new AtomicInteger();
      try {
        packer.pack(
            entries,
            0,
            rows -> check(rows, entries.slice(done.get(), done.addAndGet(rows.size())), random));
        assertThat(done).hasValue(entries.rows());
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("with -Dseed=" + seed, e);
      }
    }
  }

  @Test
  void fieldsTakeOnlyTheBitsThatTheirValuesNeed() {
    SplittableRandom random = new SplittableRandom(1);
    BytesVector keys = new BytesVector(0);
    LongVector seconds = new LongVector(0);
    BytesVector status = new BytesVector(0);
    BytesVector digits = new BytesVector(0);
    for (int row = 0; row < Batch.ROWS; row++) {
      keys.append(new byte[] {1, 2, 3, 4, 5, 6, (byte) (row >> 8), (byte) row});
      seconds.append(1_700_000_000_000_000L + 1_000_000L * random.nextInt(1 << 13));
      status.append(("status " + "x".repeat(random.nextInt(4))).getBytes(UTF_8));
      digits.append(("" + random.nextLong(10_000_000, 100_000_000)).getBytes(UTF_8));
    }
    Batch batch =
        new Batch(
            Batch.ROWS,
            new int[] {ColumnIds.KEY, 6, 7, 9},
            new Vector[] {keys, seconds, status, digits});
    // The head is 12 bits, and the body 13, 2 and 32.
    assertThat(new RowPacker().packWhole(batch).starts()[Batch.ROWS])
        .isEqualTo((2 + 6) * Batch.ROWS);
  }

  private static void check(PackedRows rows, Batch expected, SplittableRandom random) {
    Frame frame = rows.frame();
    byte[] data = Arrays.copyOf(rows.data(), rows.starts()[rows.size()] + Frame.SLACK);
    int[] starts = new int[frame.mostRowsIn(data.length)];
    assertThat(frame.findRows(data, 0, data.length - Frame.SLACK, starts, 0))
        .isEqualTo(expected.rows());
    RowUnpacker unpacker = new RowUnpacker();
    BytesVector keys = new BytesVector(0);
    unpacker.keys(frame, data, starts, 0, rows.size(), keys);
    ByteSink written = new ByteSink();
    written.writeByte(0);
    FlatFrame.write(frame, written);
    FlatFrame flat = new FlatFrame(written.toArray(), 1);
    for (int row = 0; row < rows.size(); row++) {
      byte[] key = expected.keys().get(row);
      boolean deletion = expected.longs(ColumnIds.OP).get(row) == ColumnIds.DELETE;
      boolean same =
          keys.compare(row, key) == 0
              && frame.compareKey(data, starts[row], key, new ByteSink()) == 0
              && frame.isDeletion(data, starts[row]) == deletion
              && frame.sysFrom(data, starts[row]) == expected.longs(ColumnIds.SYS_FROM).get(row)
              && (deletion
                  || Arrays.equals(frame.values(data, starts[row]), values(expected, row)));
      assertThat(same).as("row %d", row).isTrue();
      checkFlat(flat, frame, Arrays.copyOfRange(data, starts[row], rows.starts()[row + 1]), key);
    }
    int[] chosen =
        IntStream.range(0, rows.size())
            .filter(row -> !frame.isDeletion(data, starts[row]) && random.nextInt(4) > 0)
            .toArray();
    int[] ids =
        IntStream.of(expected.ids())
            .filter(id -> id == 6 || id > 6 && random.nextBoolean())
            .toArray();
    Batch unpacked = new Batch(chosen.length, ids, Batch.newVectors(ids, 0));
    int[] places = IntStream.of(chosen).map(row -> starts[row]).toArray();
    unpacker.values(frame, data, places, 0, chosen.length / 2, ids, unpacked.vectors());
    unpacker.values(frame, data, places, chosen.length / 2, chosen.length, ids, unpacked.vectors());
    Batch wanted = expected.project(ids).select(chosen, 0, chosen.length);
    assertThat(unpacked.byteSize()).isEqualTo(wanted.byteSize());
    assertThat(
            IntStream.range(0, chosen.length)
                .filter(row -> !Arrays.equals(values(unpacked, row), values(wanted, row))))
        .isEmpty();
  }

  private static void checkFlat(FlatFrame flat, Frame frame, byte[] exact, byte[] key) {
    byte[] row = Arrays.copyOf(exact, exact.length + Frame.SLACK);
    ByteSink buffer = new ByteSink(0);
    int body = flat.unpackKey(row, buffer);
    boolean same =
        body > 0
            && FlatFrame.isKey(buffer, key)
            && !FlatFrame.isKey(buffer, Arrays.copyOf(key, key.length + 1))
            && flat.rowBytes(row) == exact.length
            && flat.sysFrom(row) == frame.sysFrom(row, 0)
            && flat.isDeletion(row) == frame.isDeletion(row, 0)
            && (flat.isDeletion(row)
                || Arrays.equals(flat.values(row, body, buffer), frame.values(row, 0)));
    assertThat(same).as("read through a flat frame").isTrue();
  }

  private static byte[] values(Batch batch, int row) {
    return StoredRow.of(1, batch, row).values();
  }

  private static Batch entries(SplittableRandom random) {
    int rows = 1 + random.nextInt(1 << random.nextInt(11));
    int[] ids =
        ColumnIds.union(
            random.ints(random.nextInt(12), 6, 400).toArray(),
            ColumnIds.SYS_FROM,
            ColumnIds.KEY,
            ColumnIds.OP,
            6);
    Vector[] vectors = Batch.newVectors(ids, 0);
    Stream.generate(strings(random))
        .limit(rows)
        .sorted(Arrays::compareUnsigned)
        .forEach(((BytesVector) vectors[1])::append);
    int deletePercent = percent(random);
    LongVector ops = (LongVector) vectors[2];
    for (int row = 0; row < rows; row++) {
      ((LongVector) vectors[0]).append(random.nextInt(1, 4));
      ops.append(random.nextInt(100) < deletePercent ? ColumnIds.DELETE : ColumnIds.UPSERT);
    }
    for (int i = ColumnIds.firstValue(ids); i < ids.length; i++) {
      int nullPercent = percent(random);
      LongSupplier numbers = numbers(random);
      Supplier<byte[]> strings = strings(random);
      for (int row = 0; row < rows; row++) {
        if (ops.get(row) == ColumnIds.DELETE || random.nextInt(100) < nullPercent) {
          vectors[i].appendNull();
        } else if (vectors[i] instanceof LongVector longs) {
          longs.append(numbers.getAsLong());
        } else {
          ((BytesVector) vectors[i]).append(strings.get());
        }
      }
    }
    return new Batch(rows, ids, vectors);
  }

  private static int percent(SplittableRandom random) {
    return new int[] {0, 0, 0, 5, 50, 90, 100}[random.nextInt(7)];
  }

  private static LongSupplier numbers(SplittableRandom random) {
    long base = random.nextLong() >> random.nextInt(64);
    long step = random.nextBoolean() ? 1 : random.nextLong() >>> random.nextInt(64);
    int shift = random.nextBoolean() ? random.nextInt(10) : random.nextInt(64);
    return switch (random.nextInt(5)) {
      case 0 -> () -> base;
      case 1 -> () -> base ^ random.nextLong() & step;
      default -> () -> base + step * (random.nextLong() >> shift);
    };
  }

  /** Strings of one length or many, from a narrow or a wide alphabet, with or without a prefix. */
  private static Supplier<byte[]> strings(SplittableRandom random) {
    int prefix = random.nextBoolean() ? 0 : random.nextInt(40);
    int shortest = prefix + random.nextInt(12);
    int lengths = random.nextBoolean() ? 1 : 1 + random.nextInt(60);
    int least = random.nextInt(256);
    int letters = 1 << random.nextInt(9);
    boolean someLarge = random.nextInt(20) == 0;
    Supplier<byte[]> fresh =
        () -> {
          boolean large = someLarge && random.nextInt(100) == 0;
          byte[] value = new byte[large ? 100_000 : shortest + random.nextInt(lengths)];
          for (int at = 0; at < value.length; at++) {
            value[at] = (byte) (least + (at < prefix ? 0 : random.nextInt(letters)));
          }
          return value;
        };
    List<byte[]> few = Stream.generate(fresh).limit(1 + random.nextInt(8)).toList();
    return random.nextInt(3) > 0 ? fresh : () -> few.get(random.nextInt(few.size()));
  }
}
