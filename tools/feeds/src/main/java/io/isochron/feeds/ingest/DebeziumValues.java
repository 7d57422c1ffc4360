package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns Debezium's values into PostgreSQL's text. Where a record has no schema, the source's column
 * is taken to be declared as the table's is.
 */
final class DebeziumValues {
  private static final Pattern NUMERAL = Pattern.compile("[-+]?\\d+(\\.\\d*)?([eE][-+]\\d+)?");
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}");

  private static final Pattern HEX = Pattern.compile("[0-9a-f]+");

  /** What Debezium counts a month of an interval as. */
  private static final long MICROS_A_MONTH = 2_629_800_000_000L;

  /** What stands for a large value that an update left alone, and PostgreSQL did not log. */
  static final String UNLOGGED = "__debezium_unavailable_value";

  /** The same as any string: text, bytes in each spelling, or an hstore. */
  private static final Set<String> UNLOGGED_STRINGS = placeholders(UNLOGGED.getBytes(UTF_8));

  /** The same as any array or object, in JSON. */
  private static final Set<String> UNLOGGED_STRUCTURES = structures(UNLOGGED.getBytes(UTF_8));

  /** What Debezium writes for each row of an array of two dimensions, unless it writes NULL. */
  private static final Pattern JAVA_ARRAY = Pattern.compile("\\[+(L[\\w.$]+;|B)@[0-9a-f]{1,8}");

  /** Debezium has a placeholder for every array that one of these can stand for. */
  private static final Set<DataType.Kind> WITH_PLACEHOLDER =
      Set.of(
          DataType.Kind.INTEGER,
          DataType.Kind.UUID,
          DataType.Kind.JSON,
          DataType.Kind.JSONB,
          DataType.Kind.BYTEA,
          DataType.Kind.DATE);

  private static final Pattern TEMPORAL = Pattern.compile("Date|Time");

  private final Ingest.Connector connector;

  DebeziumValues(Ingest.Connector connector) {
    this.connector = connector;
  }

  private static Set<String> placeholders(byte[] bytes) {
    String hex = HexFormat.of().formatHex(bytes);
    return Set.of(UNLOGGED, hex, "\\x" + hex, Base64.getEncoder().encodeToString(bytes), asMap());
  }

  private static String asMap() {
    return "{\"%s\":\"%1$s\"}".formatted(UNLOGGED);
  }

  private static Set<String> structures(byte[] bytes) {
    Set<String> all = new HashSet<>();
    all.add(asMap());
    all.add(Arrays.toString(bytes).replace(" ", ""));
    all.add("[\"" + UUID.nameUUIDFromBytes(bytes) + "\"]");
    placeholders(bytes)
        .forEach(it -> all.add("[\"" + it.replace("\\", "\\\\").replace("\"", "\\\"") + "\"]"));
    return Set.copyOf(all);
  }

  /** The value that a parser is at, for a column of a type; or {@link #UNLOGGED}. */
  @Nullable String read(JsonParser json, DataType type, @Nullable ConnectSchema schema)
      throws IOException {
    if (json.currentToken() == JsonToken.VALUE_NULL) {
      requireFlatNull(type, schema);
    }
    String forNull = schema == null || connector.sendsNulls() ? null : schema.forNull();
    if (forNull == null && json.currentToken().isScalarValue()) {
      return textOrUnlogged(json, type, schema);
    }
    String sent = JsonDecoder.whole(json);
    if (sent.equals(forNull)) {
      throw new IllegalArgumentException(
          "it has its default, which Kafka's converter also writes for a NULL; set value.converter.replace.null.with.default=false, and give --sends-nulls");
    }
    requireFlat(sent);
    try (JsonParser again = JsonDecoder.JSON.createParser(sent)) {
      again.nextToken();
      return UNLOGGED_STRUCTURES.contains(sent) ? UNLOGGED : textOrUnlogged(again, type, schema);
    }
  }

  /** Whether Debezium may send NULL for a large value of this column that was not logged. */
  static boolean lacksPlaceholder(DataType type, @Nullable ConnectSchema schema) {
    ConnectSchema items = schema == null ? null : schema.parts().get(ConnectSchema.ITEMS);
    if (!type.isArray()) {
      return items != null;
    }
    return !WITH_PLACEHOLDER.contains(type.scalar().kind())
        || items != null && items.type().equals("int16");
  }

  /** An old value, unless Debezium may have made it up, or it cannot be compared. */
  @Nullable String surelyLogged(JsonParser json, DataType type, @Nullable ConnectSchema schema)
      throws IOException {
    if (!json.currentToken().isScalarValue()
        || type.kind() == DataType.Kind.JSON
        || schema != null && JsonDecoder.whole(json).equals(schema.usual())) {
      return null;
    }
    try {
      String text = textOrUnlogged(json, type, schema);
      return text == null || text.equals(UNLOGGED) || DoubtfulKey.isFiller(text) ? null : text;
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      return null;
    }
  }

  private @Nullable String textOrUnlogged(
      JsonParser json, DataType type, @Nullable ConnectSchema schema) throws IOException {
    // The column's type says nothing of the form that the source's type gives the placeholder.
    return json.currentToken() == JsonToken.VALUE_STRING
            && json.getTextLength() >= UNLOGGED.length()
            && UNLOGGED_STRINGS.contains(json.getText())
        ? UNLOGGED
        : text(json, type, schema);
  }

  /** Debezium sends no values of an array of several dimensions, and no sign that it had any. */
  private void requireFlat(String sent) throws IOException {
    try (JsonParser json = JsonDecoder.JSON.createParser(sent)) {
      if (connector.hasFlatArrays()
          || json.nextToken() != JsonToken.START_ARRAY
          || json.nextToken() == JsonToken.END_ARRAY) {
        return;
      }
      while (json.currentToken() == JsonToken.VALUE_NULL
          || json.currentToken() == JsonToken.VALUE_STRING
              && JAVA_ARRAY.matcher(json.getText()).matches()) {
        json.nextToken();
      }
      if (json.currentToken() == JsonToken.END_ARRAY) {
        throw mayBeNested("its array has no values");
      }
    }
  }

  /** If such an array has dates or times, it sends NULL for all of it. */
  private void requireFlatNull(DataType type, @Nullable ConnectSchema schema) {
    ConnectSchema items = schema == null ? null : schema.parts().get(ConnectSchema.ITEMS);
    if (!connector.hasFlatArrays()
        && (items != null || type.isArray())
        && TEMPORAL.matcher(items == null ? usualName(type.scalar()) : items.name()).find()) {
      throw mayBeNested("its array is NULL");
    }
  }

  private static IllegalArgumentException mayBeNested(String sign) {
    return new IllegalArgumentException(
        sign
            + ", as Debezium sends one of several dimensions; leave the column out with column.exclude.list, or give --flat-arrays if the source has no such arrays");
  }

  private @Nullable String text(JsonParser json, DataType type, @Nullable ConnectSchema schema)
      throws IOException {
    return switch (json.currentToken()) {
      case VALUE_NULL -> null;
      case START_ARRAY -> {
        ConnectSchema items = schema == null ? null : schema.parts().get(ConnectSchema.ITEMS);
        yield type.kind() == DataType.Kind.JSON || type.kind() == DataType.Kind.JSONB
            ? JsonDecoder.whole(json)
            : JsonDecoder.array(json, () -> text(json, type.scalar(), items));
      }
      case START_OBJECT ->
          (schema == null
                  ? type.kind() == DataType.Kind.DECIMAL
                  : schema.name().equals("VariableScaleDecimal"))
              ? scaledDecimal(json)
              : JsonDecoder.whole(json);
      case VALUE_NUMBER_INT -> ofNumber(json, schema == null ? usualName(type) : schema.name());
      case VALUE_STRING ->
          schema == null ? ofString(json.getText(), type) : ofString(json.getText(), type, schema);
      default -> json.getText();
    };
  }

  /** The logical type that Debezium gives a column by default, if its values are whole numbers. */
  private static String usualName(DataType type) {
    return switch (type.kind()) {
      case DATE -> "Date";
      case TIME -> type.secondDigits() <= 3 ? "Time" : "MicroTime";
      case TIMESTAMP, TIMESTAMPTZ -> type.secondDigits() <= 3 ? "Timestamp" : "MicroTimestamp";
      case INTERVAL -> "MicroDuration";
      default -> "";
    };
  }

  private static String ofNumber(JsonParser json, String logicalType) throws IOException {
    return switch (logicalType) {
      case "Date" -> LocalDate.ofEpochDay(json.getLongValue()).toString();
      case "Timestamp" -> moment(json.getLongValue(), ChronoUnit.MILLIS);
      case "MicroTimestamp" -> moment(json.getLongValue(), ChronoUnit.MICROS);
      case "NanoTimestamp" -> moment(json.getLongValue(), ChronoUnit.NANOS);
      case "Time" -> timeOfDay(json.getLongValue(), ChronoUnit.MILLIS);
      case "MicroTime" -> timeOfDay(json.getLongValue(), ChronoUnit.MICROS);
      case "NanoTime" -> timeOfDay(json.getLongValue(), ChronoUnit.NANOS);
      case "MicroDuration" -> interval(json.getLongValue());
      case "NanoDuration" -> interval(json.getLongValue() / 1000);
      default -> json.getText();
    };
  }

  private static String interval(long micros) {
    if (Math.absExact(micros) >= MICROS_A_MONTH) {
      throw new IllegalArgumentException(
          "the interval may have had months, which Debezium has turned into hours; set interval.handling.mode=string");
    }
    return micros + " microseconds";
  }

  private static String moment(long count, ChronoUnit unit) {
    return LocalDateTime.ofInstant(Instant.EPOCH.plus(count, unit), ZoneOffset.UTC)
        .toString()
        .replace('T', ' ');
  }

  private static String timeOfDay(long count, ChronoUnit unit) {
    Duration time = Duration.of(count, unit);
    return time.equals(Duration.ofDays(1))
        ? "24:00"
        : LocalTime.ofNanoOfDay(time.toNanos()).toString();
  }

  private String ofString(String text, DataType type, ConnectSchema schema) {
    if (!schema.type().equals("bytes")) {
      return type.kind() == DataType.Kind.BYTEA ? spelledBytes(text, false) : text;
    }
    return switch (schema.name()) {
      case "Decimal" -> decimal(text, schema.scale());
      case "Bits" ->
          type.kind() == DataType.Kind.BYTEA ? bytea(text) : bits(text, type, schema.length());
      default -> bytea(text);
    };
  }

  /** Debezium sends BIT(n) and VARBIT(n) alike: as a number, with its low byte first. */
  private static String bits(String base64, DataType type, int length) {
    BitSet bits = BitSet.valueOf(Base64.getDecoder().decode(base64));
    boolean isCertain =
        switch (type.kind()) {
          case CHAR -> type.precision() == length && bits.length() <= length;
          case TEXT, VARCHAR -> bits.length() == length;
          default -> false;
        };
    if (!isCertain) {
      throw new IllegalArgumentException(
          "Debezium does not say how many zeros its bits begin with; make the column CHAR(n) for a source's BIT(n), or BYTEA");
    }
    StringBuilder text = new StringBuilder();
    for (int bit = length - 1; bit >= 0; bit--) {
      text.append(bits.get(bit) ? '1' : '0');
    }
    return text.toString();
  }

  private String ofString(String text, DataType type) {
    return switch (type.kind()) {
      case BYTEA -> spelledBytes(text, !HEX.matcher(text).matches());
      case DECIMAL -> {
        if (spelling(text) == Ingest.DecimalSpelling.TEXT) {
          yield text;
        }
        if (type.precision() == 0) {
          throw new IllegalArgumentException(
              "neither a schema nor the column's type gives its scale");
        }
        yield decimal(text, type.scale());
      }
      default -> text;
    };
  }

  private String spelledBytes(String text, boolean isSurelyBase64) {
    if (text.isEmpty() || text.startsWith("\\x")) {
      return text;
    }
    if (connector.bytes() == null && !isSurelyBase64) {
      throw new IllegalArgumentException(
          "its bytes come as a string, and the record does not say in which spelling; give --bytes hex or --bytes base64");
    }
    return connector.bytes() == Ingest.ByteSpelling.HEX
        ? "\\x" + text
        : bytea(text.replace('-', '+').replace('_', '/'));
  }

  private Ingest.DecimalSpelling spelling(String text) {
    Ingest.DecimalSpelling decimals = connector.decimals();
    if (decimals != null) {
      return decimals;
    }
    if (text.length() % 4 != 0 || !BASE64.matcher(text).matches()) {
      return Ingest.DecimalSpelling.TEXT;
    }
    if (NUMERAL.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "\"%s\" may be a number or base64, and the record has no schema; give --decimals text or --decimals base64"
              .formatted(text));
    }
    return Ingest.DecimalSpelling.BASE64;
  }

  static String bytea(String base64) {
    return "\\x" + HexFormat.of().formatHex(Base64.getDecoder().decode(base64));
  }

  private static String decimal(String base64, int scale) {
    BigDecimal value = new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64)), scale);
    return Math.abs((long) scale) > 1000 ? value.toString() : value.toPlainString();
  }

  private static String scaledDecimal(JsonParser json) throws IOException {
    int scale = 0;
    String value = "";
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      switch (name) {
        case "scale" -> scale = json.getIntValue();
        case "value" -> value = json.getText();
        default -> throw new IllegalArgumentException("a decimal has no member " + name);
      }
    }
    return decimal(value, scale);
  }
}
