package io.isochron.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Rows;
import io.isochron.pgvalues.ValueFormats;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Short ways to write expressions and plans, with values in their text form. */
final class Sql {
  static final Expr TRUE = Expr.Literal.TRUE;

  private Sql() {}

  static Vector vector(DataType type, List<String> texts) {
    Vector vector = type.newVector(texts.size());
    for (String text : texts) {
      if (text == null) {
        vector.appendNull();
      } else {
        byte[] bytes = text.getBytes(UTF_8);
        ValueFormats.text(type, ZoneOffset.UTC).parse(bytes, 0, bytes.length, vector);
      }
    }
    return vector;
  }

  static Expr value(DataType type, String text) {
    return Expr.Literal.of(type, vector(type, Collections.singletonList(text)), 0);
  }

  static Expr integer(long value) {
    return Expr.Literal.of((int) value == value ? DataType.INTEGER : DataType.BIGINT, value);
  }

  static Expr decimal(String text) {
    return Expr.Literal.decimal(new BigDecimal(text));
  }

  static Expr column(Plan plan, int index) {
    return new Expr.Input(index, plan.types().get(index));
  }

  static Expr equal(Expr left, Expr right) {
    return Exprs.compare(Comparison.EQUAL, left, right);
  }

  static AggregateCall aggregate(String name, Expr... arguments) {
    return Functions.aggregate(name, List.of(arguments), false, TRUE);
  }

  static Plan where(Plan input, Expr... conditions) {
    return new Plan.Filter(input, Exprs.and(List.of(conditions)));
  }

  static Plan select(Plan input, Expr... columns) {
    return new Plan.Project(input, List.of(columns));
  }

  static Plan total(Plan input, AggregateCall... calls) {
    return new Plan.Aggregate(input, List.of(), List.of(calls));
  }

  static Plan limit(Plan input, long offset, long count) {
    return new Plan.Limit(
        input, Expr.Literal.of(DataType.BIGINT, offset), Expr.Literal.of(DataType.BIGINT, count));
  }

  /** The values of a row such as {@code 1|null|x}. */
  static List<String> cells(String row) {
    return Stream.of(row.split("\\|", -1)).map(it -> it.equals("null") ? null : it).toList();
  }

  static Plan rowsOf(List<DataType> types, List<String> rows) {
    return new Plan.Values(
        types,
        rows.stream()
            .map(Sql::cells)
            .map(
                row ->
                    IntStream.range(0, row.size())
                        .mapToObj(i -> value(types.get(i), row.get(i)))
                        .toList())
            .toList());
  }

  static List<String> print(Rows rows, List<DataType> types, ZoneId zone) {
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < rows.count(); row++) {
      StringJoiner line = new StringJoiner("|");
      for (int i = 0; i < types.size(); i++) {
        assertThat(rows.column(i).size()).isEqualTo(rows.count());
        ByteSink text = new ByteSink();
        if (!rows.column(i).isNull(row)) {
          ValueFormats.text(types.get(i), zone).write(rows.column(i), row, text);
        }
        line.add(rows.column(i).isNull(row) ? "null" : new String(text.toArray(), UTF_8));
      }
      lines.add(line.toString());
    }
    return lines;
  }
}
