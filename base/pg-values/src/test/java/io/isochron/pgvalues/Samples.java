package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Moments;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Types, random values and recorded answers for the tests. */
final class Samples {
  static final ZoneId ZONE = ZoneId.of("America/New_York");

  static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.decimal(3, 3),
          DataType.decimal(5, 2),
          DataType.decimal(18, 0),
          DataType.decimal(38, 10),
          DataType.NUMERIC,
          DataType.DOUBLE,
          DataType.varchar(3),
          DataType.TEXT,
          DataType.DATE,
          DataType.TIMESTAMP,
          DataType.TIMESTAMPTZ,
          DataType.UUID,
          DataType.BYTEA,
          DataType.INTERVAL);

  private static final List<String> PIECES =
      List.of("a", "N", ".", ",", "\\", "\"", "'", "|", " ", "\t", "\n", "\r", "\b", "é", "😀");

  private Samples() {}

  static SplittableRandom random() {
    long seed = Long.getLong("seed", 1);
    System.out.println("replay with -Dseed=" + seed);
    return new SplittableRandom(seed);
  }

  /** The fields of each line of a table of PostgreSQL's answers. */
  static List<List<String>> recorded(String name) throws IOException {
    try (InputStream in = Samples.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> Stream.of(line.split("\t", -1)).map(String::translateEscapes).toList())
          .toList();
    }
  }

  static void appendRandom(DataType type, SplittableRandom random, Vector out) {
    switch (type.kind()) {
      case DECIMAL -> Decimals.append(type, decimal(type, random), out);
      case VARCHAR, TEXT -> {
        StringBuilder text = new StringBuilder();
        for (int i = random.nextInt(type.precision() == 0 ? 40 : 4); i > 0; i--) {
          text.append(PIECES.get(random.nextInt(PIECES.size())));
        }
        ((BytesVector) out).append(text.toString().getBytes(UTF_8));
      }
      case UUID, INTERVAL, BYTEA -> {
        byte[] bytes = new byte[type.equals(DataType.BYTEA) ? random.nextInt(20) : 16];
        random.nextBytes(bytes);
        ((BytesVector) out).append(bytes);
      }
      default -> ((LongVector) out).append(number(type, random));
    }
  }

  private static BigDecimal decimal(DataType type, SplittableRandom random) {
    BigInteger unscaled =
        new BigInteger(130, Random.from(random))
            .mod(
                BigInteger.TEN.pow(
                    1 + random.nextInt(type.precision() == 0 ? 39 : type.precision())));
    return new BigDecimal(
        random.nextBoolean() ? unscaled : unscaled.negate(),
        type.precision() == 0 ? random.nextInt(45) : type.scale());
  }

  private static long number(DataType type, SplittableRandom random) {
    long any = random.nextLong() >> random.nextInt(Long.SIZE);
    long day = random.nextLong(Moments.FIRST_DAY, Moments.LAST_TIMESTAMP_DAY) >> random.nextInt(12);
    return switch (type.kind()) {
      case BOOLEAN -> any & 1;
      case SMALLINT -> (short) any;
      case INTEGER -> (int) any;
      case DOUBLE -> Double.doubleToLongBits(Double.longBitsToDouble(random.nextLong()));
      case DATE -> day;
      case TIMESTAMP, TIMESTAMPTZ -> day * Moments.DAY + Math.floorMod(any, Moments.DAY);
      default -> any;
    };
  }

  /** A vector's values, in a form that compares by content. */
  static List<String> values(Vector vector) {
    return IntStream.range(0, vector.size()).mapToObj(row -> value(vector, row)).toList();
  }

  private static String value(Vector vector, int row) {
    if (vector.isNull(row)) {
      return "NULL";
    }
    return switch (vector) {
      case LongVector longs -> Long.toString(longs.get(row));
      case BytesVector strings -> HexFormat.of().formatHex(strings.get(row));
    };
  }

  static byte[] written(ValueFormat format, Vector vector, int row) {
    ByteSink out = new ByteSink();
    format.write(vector, row, out);
    return out.toArray();
  }

  /** The bytes with a few changed, added or dropped, and sometimes cut short. */
  static byte[] damaged(byte[] original, SplittableRandom random) {
    byte[] likely = "0123456789+-.:eE /\\\",\t\r\nx".getBytes(UTF_8);
    ByteSink out = new ByteSink();
    for (byte next : original) {
      int dice = random.nextInt(2 * original.length + 2);
      if (dice < 2) {
        out.writeByte(
            random.nextBoolean() ? random.nextInt() : likely[random.nextInt(likely.length)]);
      }
      if (dice == 0 || dice > 2) {
        out.writeByte(next);
      }
    }
    return Arrays.copyOf(
        out.array(), random.nextInt(8) == 0 ? random.nextInt(out.size() + 1) : out.size());
  }
}
