package io.isochron.oracle;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Types whose values can stand in for each other, with the values on which databases go wrong. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are immutable.
enum Family {
  BOOL("boolean", "true;false"),
  INT("integer;smallint", "0;1;2;3;-1;7;100;32767;-32768;46341;2147483647;-2147483648"),
  BIG(
      "bigint",
      "0;1;2;3;-1;2147483648;3037000500;9007199254740993;9223372036854775807;-9223372036854775808"),
  NUM(
      "numeric(12,2);numeric(4,2);numeric(18,0);numeric(18,9);numeric(19,4);numeric(38,0);"
          + "numeric(38,10);numeric(38,37);numeric;numeric",
      "0;0.00;1;1.0;1.00;2;2.5;-2.5;0.005;1.005;-0.5;3;99.99;0.000000001;999999999.999999999;"
          + "9999999999.99;999999999999999999;-999999999999999.9999;9223372036854775808;"
          + "99999999999999999999999999999999999999;-9999999999999999999999999999.9999999999;"
          + "0.0000000000000000000000000000000000001;9.9999999999999999999999999999999999999"),
  DBL(
      "double precision",
      "0;-0;1;2;2.5;-1.5;0.1;1e15;1e-7;123456789.125;9007199254740993;1.7976931348623157e308;"
          + "-1e308;5e-324;NaN;Infinity;-Infinity"),
  TEXT(
      "text;varchar(3);varchar(40)",
      ";a;b;A;ab;abc;a ; a;a%b;a_b;it's;1;-12;2.5;t;NaN;é;ß;Ärger;ｚ;😀;a😀b;😀😀😀;𝒜;\\;a,b c"),
  DATE(
      "date",
      "1970-01-01;1969-12-31;2000-02-29;2024-02-29;2026-03-08;2026-12-31;2027-01-03;2027-01-31;"
          + "0100-01-01;1582-10-10;9999-12-31"),
  TS(
      "timestamp;timestamp;timestamp(3)",
      "1970-01-01 00:00:00;1969-12-31 23:59:59.999999;2024-02-29 12:00:00;2026-03-08 02:30:00;"
          + "2026-11-01 01:30:00;2026-03-29 01:30:00;2026-10-04 02:15:00;2027-01-31 00:00:00;"
          + "2027-01-03 23:59:59.5;0100-06-01 00:00:00;9999-12-31 23:59:59.999999"),
  TZ(
      "timestamptz;timestamptz;timestamptz(0)",
      "1970-01-01 00:00:00+00;1969-12-31 23:59:59.999999+00;2026-03-08 07:00:00+00;"
          + "2026-03-07 02:30:00-05;2026-11-01 01:30:00-04;2026-11-01 01:30:00-05;"
          + "2026-04-04 15:00:00+00;2027-01-31 05:45:00+05:45;2038-01-19 03:14:08+00;"
          + "1800-01-01 00:00:00+00;9999-06-30 12:00:00.25+00"),
  UUID(
      "uuid",
      "00000000-0000-0000-0000-000000000000;7fffffff-ffff-ffff-ffff-ffffffffffff;"
          + "80000000-0000-0000-0000-000000000000;00000000-0000-0000-8000-000000000000;"
          + "ffffffff-ffff-ffff-ffff-ffffffffffff"),
  BYTES("bytea", "\\x;\\x00;\\x0000;\\x00ff;\\x61;\\x7f;\\x80;\\xff;\\x5c27"),
  CHR("character(3);character(6)", ";a;a ;b;A;ab;ab ;abc; a;é;😀;a😀 ;1;a\t;abcdef"),
  REAL("real", "0;-0;1;2.5;-1.5;0.1;16777217;3.4028235e38;1e-45;NaN;Infinity;-Infinity"),
  TIME("time;time(0);time(2)", "00:00;00:00:00.000001;04:05:06.789;12:00;23:59:59.999999;24:00"),
  JSON(
      "jsonb",
      """
      null;1;1.0;-2.50;"a";"é\\n";true;false;[];{};[1];[1.0, "a"];[[1], {"a": 1}];{"a": 1};{"a": 1.00};\
      {"b": null, "a": [1, 2]};{"ab": {"a": "x"}, "a": "a"}\
      """),
  LIST("text[]", "{};{a};{a,b};{b,a};{NULL};{a,NULL};{\"\"};{\"a b\",é};{😀,a,a}");

  /** Numbers and text come up most. */
  private static final List<Family> WEIGHTED =
      Stream.concat(Stream.of(values()), Stream.of(INT, INT, BIG, NUM, NUM, NUM, DBL, TEXT, TEXT))
          .toList();

  final List<String> types;
  private final List<String> edges;

  Family(String types, String edges) {
    this.types = List.of(types.split(";", -1));
    this.edges = List.of(edges.split(";", -1));
  }

  static Family any(Dice dice) {
    return dice.any(WEIGHTED);
  }

  static Family named(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** The type that holds every value of the family. */
  String widest() {
    return this == NUM ? "numeric" : this == CHR ? "bpchar" : types.getFirst();
  }

  /**
   * The widest type of the family in which a column's values still look alike if they are equal.
   */
  String wider(String type) {
    return this == NUM ? type.replaceFirst("\\d+", "38") : this == CHR ? types.getLast() : widest();
  }

  /** Whether values that are equal can look different, as 1.0 and 1.00 or 0 and -0 do. */
  boolean isLoose() {
    return this == NUM || this == CHR || isLoose(widest());
  }

  /** The same for the values of one column. Such a column cannot be in a key. */
  static boolean isLoose(String type) {
    return Set.of("numeric", "double precision", "real", "jsonb").contains(type);
  }

  /** A quoted value that a column of this type can hold. */
  String value(Dice dice, String type) {
    String text = dice.oneIn(3) ? ordinary(dice) : dice.any(edges);
    return fits(text, type) ? "'" + text.replace("'", "''") + "'" : value(dice, type);
  }

  private String ordinary(Dice dice) {
    long bits = dice.anyLong();
    long number = bits >> dice.below(Long.SIZE);
    return switch (this) {
      case BOOL, CHR, LIST -> dice.any(edges);
      case REAL -> Float.toString(number / 1024f);
      case TIME -> LocalTime.ofNanoOfDay(Math.floorMod(bits, 86_400_000_000L) * 1000).toString();
      case JSON -> "{\"b\": %s, \"a\": [%s]}".formatted(dice.any(edges), dice.any(edges));
      case INT -> Integer.toString(dice.oneIn(2) ? dice.below(20) : (int) number);
      case BIG -> Long.toString(dice.oneIn(2) ? dice.below(20) : number);
      case NUM -> BigDecimal.valueOf(number, dice.below(12)).toPlainString();
      case DBL -> Double.toString(number / 1024.0);
      case TEXT -> dice.any(edges) + dice.any(edges) + dice.below(100);
      case DATE -> LocalDate.ofEpochDay(dice.below(25_000)).toString();
      case TS, TZ -> Instant.ofEpochSecond(bits >>> 33, dice.below(1_000_000) * 1000L).toString();
      case UUID -> new java.util.UUID(bits, number).toString();
      case BYTES -> "\\x" + HexFormat.of().toHexDigits(bits).substring(2 * dice.below(8));
    };
  }

  private boolean fits(String text, String type) {
    if (type.equals("smallint")) {
      return Integer.parseInt(text) == (short) Integer.parseInt(text);
    }
    String[] sizes = type.split("[(,)]", -1);
    if (sizes.length == 1 || this != TEXT && this != CHR && this != NUM) {
      return true;
    }
    int size =
        this != NUM
            ? text.codePointCount(0, text.length())
            : new BigDecimal(text)
                .setScale(Integer.parseInt(sizes[2]), RoundingMode.HALF_UP)
                .precision();
    return size <= Integer.parseInt(sizes[1]);
  }
}
