package io.isochron.executor.function;

import static io.isochron.core.schema.DataType.Kind.DATE;
import static io.isochron.core.schema.DataType.Kind.DECIMAL;
import static io.isochron.core.schema.DataType.Kind.DOUBLE;
import static io.isochron.core.schema.DataType.Kind.INTEGER;
import static io.isochron.core.schema.DataType.Kind.INTERVAL;
import static io.isochron.core.schema.DataType.Kind.TEXT;
import static io.isochron.core.schema.DataType.Kind.TIME;
import static io.isochron.core.schema.DataType.Kind.TIMESTAMP;
import static io.isochron.core.schema.DataType.Kind.TIMESTAMPTZ;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.core.schema.Interval;
import io.isochron.core.schema.Moments;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.Numerics;
import io.isochron.pgvalues.TimeZones;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** Functions of dates, timestamps and intervals. */
final class TimeFunctions {
  /** Reads a field of one row's value. */
  @FunctionalInterface
  private interface FieldReader {
    BigDecimal read(TimeField field, Arguments in, int row);
  }

  private TimeFunctions() {}

  static void addTo(Overloads table) {
    commutative(table, "+", DATE, INTEGER, DATE, in -> addDays(in, 1));
    table.add("-", List.of(DATE, INTEGER), DATE, in -> addDays(in, -1));
    table.add(
        "-",
        List.of(DATE, DATE),
        INTEGER,
        in -> in.toLongs(row -> in.integer(0, row) - in.integer(1, row)));
    for (Kind kind : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
      Kind result = kind == DATE ? TIMESTAMP : kind;
      commutative(table, "+", kind, INTERVAL, result, in -> move(in, it -> it));
      table.add("-", List.of(kind, INTERVAL), result, in -> move(in, Interval::negated));
    }
    for (Kind kind : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      table.add(
          "-",
          List.of(kind, kind),
          INTERVAL,
          in -> in.toSpans(row -> Interval.between(in.integer(1, row), in.integer(0, row))));
      table.add(
          "age",
          List.of(kind, kind),
          INTERVAL,
          in ->
              in.toSpans(
                  row -> Interval.age(in.integer(1, row), in.integer(0, row), zoneOf(in, 0))));
      table.add("date_trunc", List.of(TEXT, kind), kind, TimeFunctions::truncate);
      table.add("to_char", List.of(kind, TEXT), TEXT, TimeFunctions::print);
      fields(table, kind, TimeFunctions::fieldOfTimestamp);
    }
    table.add("to_char", List.of(INTERVAL, TEXT), TEXT, TimeFunctions::print);
    table.add("date_trunc", List.of(TEXT, TIMESTAMPTZ, TEXT), TIMESTAMPTZ, TimeFunctions::truncate);
    table.add(
        "extract",
        List.of(TEXT, DATE),
        DECIMAL,
        in -> in.toDecimals(reading(in, (field, _, row) -> field.ofDate(in.integer(1, row)))));
    table.add(
        "date_part",
        List.of(TEXT, DATE),
        DOUBLE,
        in -> toDoubles(in, TimeFunctions::fieldOfTimestamp));
    fields(table, INTERVAL, (field, in, row) -> field.ofSpan(in.span(1, row)));
    table.add("timezone", List.of(TEXT, TIMESTAMP), TIMESTAMPTZ, TimeFunctions::atZone);
    table.add("timezone", List.of(TEXT, TIMESTAMPTZ), TIMESTAMP, TimeFunctions::atZone);
    table.add(
        "make_date",
        List.of(INTEGER, INTEGER, INTEGER),
        DATE,
        in -> in.toLongs(row -> date(in.integer(0, row), in.integer(1, row), in.integer(2, row))));
    table.add(
        "to_timestamp",
        List.of(DOUBLE),
        TIMESTAMPTZ,
        in -> in.toLongs(row -> sinceEpoch(in.real(0, row))));

    addTimesOfDay(table);
    List<Kind> spans = List.of(INTERVAL, INTERVAL);
    table.add("+", spans, INTERVAL, in -> in.toSpans(row -> in.span(0, row).plus(in.span(1, row))));
    table.add(
        "-",
        spans,
        INTERVAL,
        in -> in.toSpans(row -> in.span(0, row).plus(in.span(1, row).negated())));
    table.add("-", List.of(INTERVAL), INTERVAL, in -> in.toSpans(row -> in.span(0, row).negated()));
    commutative(
        table,
        "*",
        INTERVAL,
        DOUBLE,
        INTERVAL,
        in -> in.toSpans(row -> in.span(0, row).scaled(part -> part * in.real(1, row))));
    table.add(
        "/",
        List.of(INTERVAL, DOUBLE),
        INTERVAL,
        in -> in.toSpans(row -> divide(in.span(0, row), in.real(1, row))));
  }

  private static void addTimesOfDay(Overloads table) {
    commutative(table, "+", TIME, INTERVAL, TIME, in -> moveInDay(in, 1));
    commutative(
        table,
        "+",
        DATE,
        TIME,
        TIMESTAMP,
        in -> in.toLongs(row -> Moments.timestamp(in.integer(0, row), in.integer(1, row))));
    table.add("-", List.of(TIME, INTERVAL), TIME, in -> moveInDay(in, -1));
    table.add(
        "-",
        List.of(TIME, TIME),
        INTERVAL,
        in -> in.toSpans(row -> new Interval(0, 0, in.integer(0, row) - in.integer(1, row))));
    fields(table, TIME, (field, in, row) -> field.ofTimeOfDay(in.integer(1, row)));
    table.add(
        "make_time",
        List.of(INTEGER, INTEGER, DOUBLE),
        TIME,
        in -> in.toLongs(row -> time(in.integer(0, row), in.integer(1, row), in.real(2, row))));
  }

  private static Vector moveInDay(Arguments in, int sign) {
    return in.toLongs(
        row ->
            Moments.timeOfDay(
                in.integer(0, row) + sign * (in.span(1, row).micros() % Moments.DAY)));
  }

  private static long time(long hour, long minute, double second) {
    long micros =
        hour * Moments.HOUR + minute * Moments.MINUTE + (long) Math.rint(second * Moments.SECOND);
    if (hour < 0
        || minute < 0
        || minute > 59
        || !(second >= 0 && second <= 60)
        || micros > Moments.DAY) {
      throw Moments.outOfRange("time field value");
    }
    return micros;
  }

  private static void commutative(
      Overloads table, String name, Kind first, Kind second, Kind result, Kernel kernel) {
    table.add(name, List.of(first, second), result, kernel);
    table.add(
        name,
        List.of(second, first),
        result,
        in -> {
          Rows swapped = new Rows(in.count(), in.vector(1), in.vector(0));
          return kernel.apply(in.with(swapped, in.types().reversed(), in.result()));
        });
  }

  private static void fields(Overloads table, Kind kind, FieldReader reader) {
    table.add("extract", List.of(TEXT, kind), DECIMAL, in -> in.toDecimals(reading(in, reader)));
    table.add("date_part", List.of(TEXT, kind), DOUBLE, in -> toDoubles(in, reader));
  }

  private static IntFunction<BigDecimal> reading(Arguments in, FieldReader reader) {
    IntFunction<TimeField> fields = in.parsed(0, TimeField::named);
    return row -> reader.read(fields.apply(row), in, row);
  }

  private static Vector toDoubles(Arguments in, FieldReader reader) {
    IntFunction<BigDecimal> values = reading(in, reader);
    IntFunction<TimeField> fields = in.parsed(0, TimeField::named);
    return in.toDoubles(row -> fields.apply(row).rounded(values.apply(row)));
  }

  private static BigDecimal fieldOfTimestamp(TimeField field, Arguments in, int row) {
    long stored = timestamp(in, 1, row);
    return field.ofTimestamp(stored, Moments.toLocal(stored, zoneOf(in, 1)), in.types().get(1));
  }

  /** A timestamp, or the start of a date. */
  private static long timestamp(Arguments in, int argument, int row) {
    long value = in.integer(argument, row);
    return in.types().get(argument).kind() == DATE ? Moments.timestamp(value, 0) : value;
  }

  /** A value without time zone behaves as an instant does in UTC. */
  private static ZoneId zoneOf(Arguments in, int argument) {
    return in.types().get(argument).kind() == TIMESTAMPTZ ? in.zone() : ZoneOffset.UTC;
  }

  private static Vector addDays(Arguments in, int sign) {
    return in.toLongs(row -> Moments.checkedDate(in.integer(0, row) + sign * in.integer(1, row)));
  }

  private static Vector move(Arguments in, UnaryOperator<Interval> direction) {
    ZoneId zone = zoneOf(in, 0);
    return in.toLongs(row -> direction.apply(in.span(1, row)).addTo(timestamp(in, 0, row), zone));
  }

  private static Vector truncate(Arguments in) {
    IntFunction<TimeField> fields = in.parsed(0, TimeField::named);
    IntFunction<ZoneId> zones = in.arity() == 3 ? zones(in, 2) : _ -> zoneOf(in, 1);
    return in.toLongs(
        row -> {
          TimeField field = fields.apply(row);
          ZoneId zone = zones.apply(row);
          long stored = in.integer(1, row);
          long local = Moments.toLocal(stored, zone);
          long start = field.truncate(local, in.result());
          return field.isWithinDay() ? stored - (local - start) : Moments.toInstant(start, zone);
        });
  }

  private static Vector print(Arguments in) {
    IntFunction<TimeTemplate> templates = in.template(1, TimeTemplate::new);
    ZoneId zone = zoneOf(in, 0);
    return in.build(
        (row, out) -> {
          if (in.bytes(1).length(row) == 0) {
            out.appendNull();
          } else {
            TimeTemplate template = templates.apply(row);
            String text =
                in.types().getFirst().kind() == INTERVAL
                    ? template.print(in.span(0, row))
                    : template.print(Moments.toLocal(in.integer(0, row), zone));
            ((BytesVector) out).append(text.getBytes(UTF_8));
          }
        });
  }

  private static Vector atZone(Arguments in) {
    IntFunction<ZoneId> zones = zones(in, 0);
    return in.toLongs(
        row ->
            in.result().kind() == TIMESTAMP
                ? Moments.timestamp(0, Moments.toLocal(in.integer(1, row), zones.apply(row)))
                : Moments.toInstant(in.integer(1, row), zones.apply(row)));
  }

  /** The zones that an argument names, for the timestamps that are the second. */
  private static IntFunction<ZoneId> zones(Arguments in, int argument) {
    IntFunction<TimeZones.Meaning> named = in.parsed(argument, name -> zone(name, in.zone()));
    return row -> named.apply(row).at(in.integer(1, row));
  }

  private static TimeZones.Meaning zone(String name, ZoneId session) {
    TimeZones.Meaning zone = TimeZones.inValue(name, session);
    if (zone == null) {
      throw SqlState.INVALID_PARAMETER.error(
          "time zone \"" + name + "\" not recognized; use a name such as Europe/Oslo");
    }
    return zone;
  }

  private static long date(long year, long month, long day) {
    String message = "date field value out of range: %d-%02d-%02d";
    if (year == 0) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error(message.formatted(year, month, day));
    }
    try {
      return Moments.checkedDate(
          LocalDate.of((int) (year < 0 ? year + 1 : year), (int) month, (int) day).toEpochDay());
    } catch (DateTimeException e) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error(message.formatted(year, month, day), e);
    }
  }

  private static long sinceEpoch(double seconds) {
    if (Double.isNaN(seconds)) {
      throw Moments.outOfRange("timestamp");
    }
    return Moments.timestamp(0, (long) Math.rint(seconds * Moments.SECOND));
  }

  private static Interval divide(Interval span, double divisor) {
    if (divisor == 0) {
      throw Numerics.divisionByZero();
    }
    return span.scaled(part -> part / divisor);
  }
}
