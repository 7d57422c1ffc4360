package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.executor.rows.Rows;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.pgwire.RowSource;
import io.isochron.sql.Tables;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts plain Java values into vectors, for the few rows that the gateway makes itself. */
public final class Cells {
  private Cells() {}

  /** One row's values: strings, whole numbers, booleans, instants and nulls. */
  public static List<@Nullable Object> row(@Nullable Object... values) {
    return Arrays.asList(values);
  }

  public static Rows rows(List<ResultColumn> columns, List<List<@Nullable Object>> rows) {
    Vector[] vectors = new Vector[columns.size()];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = columns.get(i).type().newVector(rows.size());
      for (List<@Nullable Object> row : rows) {
        append(vectors[i], row.get(i));
      }
    }
    return new Rows(rows.size(), vectors);
  }

  static List<ResultColumn> columns(Tables.SystemView view) {
    return view.columns().stream().map(it -> new ResultColumn(it.name(), it.type())).toList();
  }

  public static Result result(List<ResultColumn> columns, List<List<@Nullable Object>> rows) {
    return new Result.Rows(columns, RowSource.of(rows.size(), rows(columns, rows).columns()));
  }

  static void append(Vector vector, @Nullable Object value) {
    switch (value) {
      case null -> vector.appendNull();
      case String text -> ((BytesVector) vector).append(text.getBytes(UTF_8));
      case Enum<?> word -> append(vector, word.name().toLowerCase(Locale.ROOT));
      case Boolean truth -> append(vector, truth ? 1 : 0);
      case Double number -> append(vector, Double.doubleToLongBits(number));
      case Instant time -> append(vector, ChronoUnit.MICROS.between(Instant.EPOCH, time));
      default -> ((LongVector) vector).append(((Number) value).longValue());
    }
  }

  /** The text of an array. */
  static String array(Stream<?> elements) {
    return elements
        .map(it -> '"' + it.toString().replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }
}
