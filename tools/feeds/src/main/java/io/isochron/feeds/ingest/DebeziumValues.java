package io.isochron.feeds.ingest;

import com.fasterxml.jackson.core.JsonParser;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns Debezium's values into PostgreSQL's text. Where a record has no schema, the source's column
 * is taken to be declared as the table's is.
 */
final class DebeziumValues {
  private static final Pattern NUMERAL = Pattern.compile("[-+]?\\d+(\\.\\d*)?([eE][-+]\\d+)?");
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}");

  private final Ingest.@Nullable DecimalSpelling decimals;

  DebeziumValues(Ingest.@Nullable DecimalSpelling decimals) {
    this.decimals = decimals;
  }

  /** The value that a parser is at, for a column of a type. */
  @Nullable String text(JsonParser json, DataType type, @Nullable ConnectSchema schema)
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
          schema == null ? ofString(json.getText(), type) : ofString(json.getText(), schema);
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
      case "MicroDuration" -> json.getLongValue() + " microseconds";
      case "NanoDuration" -> json.getLongValue() / 1000 + " microseconds";
      default -> json.getText();
    };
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

  private static String ofString(String text, ConnectSchema schema) {
    if (!schema.type().equals("bytes")) {
      return text;
    }
    return schema.name().equals("Decimal") ? decimal(text, schema.scale()) : bytea(text);
  }

  private String ofString(String text, DataType type) {
    return switch (type.kind()) {
      case BYTEA -> bytea(text);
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

  private Ingest.DecimalSpelling spelling(String text) {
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
