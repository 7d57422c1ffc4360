package io.isochron.torture.clients;

import io.isochron.torture.history.Row;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/** The columns of a large table. A row follows from its key and a seed, so none has to be kept. */
public enum Shape {
  NUMBERED(Kind.BIGINT, Kind.BIGINT, Kind.TEXT, Kind.MONEY, Kind.DATE, Kind.FILLER),
  /** As many columns, with strings where the other has numbers. */
  NAMED(Kind.TEXT, Kind.TEXT, Kind.BIGINT, Kind.FILLER, Kind.WIDE_MONEY, Kind.TEXT);

  /** In place of a seed: there is no row. */
  static final long ABSENT = 0;

  private static final int FILLER_BYTES = 96;

  /** A seed's lowest bits choose, for each column, how often it is NULL and how its values look. */
  private static final int STYLE_BITS = 24;

  private enum Kind {
    BIGINT("BIGINT"),
    MONEY("DECIMAL(12,2)"),
    WIDE_MONEY("DECIMAL(30,2)"),
    DATE("DATE"),
    TEXT("TEXT"),
    /** Does not compress, so that a write is large. */
    FILLER("TEXT");

    final String type;

    Kind(String type) {
      this.type = type;
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // List.of gives an immutable one.
  private final List<Kind> kinds;

  Shape(Kind... kinds) {
    this.kinds = List.of(kinds);
  }

  /** A new row's seed, whose values look like those of others with this style. */
  static long seed(SplittableRandom random, int style) {
    return random.nextLong(1, 1L << 38) << STYLE_BITS | style & (1 << STYLE_BITS) - 1;
  }

  /** As CREATE TABLE takes them. The first, {@code c0}, is the key. */
  String definitions() {
    StringJoiner columns = new StringJoiner(", ");
    for (int i = 0; i < kinds.size(); i++) {
      columns.add("c" + i + " " + kinds.get(i).type + (i == 0 ? " PRIMARY KEY" : ""));
    }
    return columns.toString();
  }

  String key(int key) {
    return kinds.getFirst() == Kind.TEXT ? "key-" + key : Integer.toString(key);
  }

  /** As COPY writes the row in text format. */
  String line(int key, long seed) {
    return String.join("\t", values(key, seed));
  }

  /** The change that makes the row so, as a line of CSV that ends in its sys_op. */
  String csv(int key, long seed) {
    StringJoiner line = new StringJoiner(",", "", seed == ABSENT ? ",1\n" : ",0\n");
    for (String value : values(key, seed)) {
      line.add(value.equals(Row.NULL) ? "" : value.isEmpty() ? "\"\"" : value);
    }
    return line.toString();
  }

  private List<String> values(int key, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> values = new ArrayList<>(List.of(key(key)));
    for (int i = 1; i < kinds.size(); i++) {
      int style = (int) (seed >> 4 * i);
      int nullsInAHundred = kinds.get(i) == Kind.FILLER ? 1 : nullsInAHundred(style & 3);
      boolean isNull = seed == ABSENT || random.nextInt(100) < nullsInAHundred;
      values.add(isNull ? Row.NULL : value(kinds.get(i), style >> 2 & 3, random));
    }
    return values;
  }

  private static int nullsInAHundred(int style) {
    return style == 3 ? 100 : style * style * 10;
  }

  private static String value(Kind kind, int look, SplittableRandom random) {
    return switch (kind) {
      case BIGINT -> Long.toString(random.nextLong() >> 21 * look);
      case MONEY -> BigDecimal.valueOf(random.nextLong() >> 25 + 12 * look, 2).toPlainString();
      case WIDE_MONEY -> BigDecimal.valueOf(random.nextLong(), -look).setScale(2).toPlainString();
      case DATE -> LocalDate.ofEpochDay(random.nextInt(1 << 4 * look)).toString();
      case TEXT -> text(look, random);
      case FILLER -> {
        byte[] bytes = new byte[FILLER_BYTES + random.nextInt(8)];
        random.nextBytes(bytes);
        yield Base64.getEncoder().encodeToString(bytes);
      }
    };
  }

  /** Each look is packed in another way. */
  private static String text(int look, SplittableRandom random) {
    return switch (look) {
      case 0 -> "é".repeat(random.nextInt(5));
      case 1 -> "PO" + random.nextInt(1_000_000, 10_000_000);
      case 2 -> "0".repeat(random.nextInt(3)) + random.nextInt(1000);
      default -> Long.toString(random.nextLong() >>> random.nextInt(64), 36);
    };
  }
}
