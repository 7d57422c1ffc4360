package io.isochron.engine.clickhouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.engine.Aggregation;
import io.isochron.engine.clickhouse.Block.Column;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An aggregation of the rows at a delta. Each head passes through it as a group of its own. */
record GroupQuery(Table table, Head head, Aggregation wanted) {
  /** A larger table is scanned in pages, since the server holds all its keys at once for this. */
  private static final long MOST_TABLE_BYTES = 512L << 20;

  /** The server's sums wrap around, and its widest has room only for those of 18 digits. */
  boolean isSafe() {
    return head.bytes() <= MOST_TABLE_BYTES
        && head.layout().types(wanted)
        // An old server crashes when it reads such a key back from among others, unaligned.
        && wanted.keys().stream()
            .noneMatch(id -> column(id).type().form() == WireType.Form.WIDE_DECIMAL)
        && wanted.measures().stream()
            .noneMatch(it -> it.summed() && type(it.column()).holdsBytes());
  }

  /** Sums come as text, so {@code checkTypes} is given the layout that they must rest on. */
  Aggregation.Totals run(Mark needed, long delta, Consumer<Layout> checkTypes) {
    List<Column> keys = wanted.keys().stream().map(this::key).toList();
    List<Column> columns =
        new ArrayList<>(
            List.of(
                new Column("if(head < 0, 'k', '')", WireType.STRING),
                new Column("max(sys_from)", WireType.INT64),
                new Column("head", WireType.INT32),
                new Column("any(head_rest)", WireType.STRING)));
    columns.addAll(keys);
    wanted.measures().forEach(measure -> columns.addAll(columns(measure)));
    String stored =
        Stream.concat(
                wanted.keys().stream(), wanted.measures().stream().map(Aggregation.Measure::column))
            .filter(id -> id != ColumnIds.KEY)
            .distinct()
            .map(id -> ", " + column(id).name())
            .collect(joining());
    String source =
        """
        FROM (SELECT sys_key, sys_from, sys_op, toInt32(if(%1$s, sys_try, -1)) AS head,
            if(%1$s, sys_rest, '') AS head_rest%2$s
          FROM %3$s FINAL WHERE %1$s OR sys_from <= %4$s
          ORDER BY sys_key, sys_from DESC LIMIT 1 BY sys_key, head)
        WHERE head >= 0 OR sys_op = 0 GROUP BY head%5$s ORDER BY head DESC LIMIT %6$s
        """
            .formatted(
                Table.IS_HEAD,
                stored,
                table.name(),
                delta,
                keys.stream().map(key -> ", " + key.name()).collect(joining()),
                Table.HEADS + Aggregation.MOST_GROUPS + 1);
    Table.Answer answer = table.ask(columns, "head >= 0", source, Http.LONG);
    answer.head().mark().require(needed);
    checkTypes.accept(answer.head().layout());

    List<Vector> found = answer.columns().subList(Table.OF_HEADS, columns.size());
    List<LongVector> counts = new ArrayList<>();
    List<List<BigDecimal>> sums = new ArrayList<>();
    for (Aggregation.Measure measure : wanted.measures()) {
      int at = keys.size() + 2 * counts.size();
      BytesVector texts = (BytesVector) found.get(at + 1);
      int scale = measure.summed() ? type(measure.column()).scale() : 0;
      counts.add((LongVector) found.get(at));
      sums.add(
          IntStream.range(0, texts.size())
              .mapToObj(row -> new BigDecimal(new String(texts.get(row), UTF_8)).setScale(scale))
              .toList());
    }
    return new Aggregation.Totals(
        answer.columns().getFirst().size(), found.subList(0, keys.size()), counts, sums);
  }

  private DataType type(int id) {
    return head.layout().field(id).orElseThrow().type();
  }

  private Column column(int id) {
    Layout.Field field = head.layout().field(id).orElseThrow();
    return head.layout().keys().contains(field) ? Table.key(field) : Table.value(field);
  }

  /** A long string is cut, but stays too long to pass. */
  private Column key(int id) {
    Column column = column(id);
    return column.type().form() == WireType.Form.STRING
        ? new Column(
            "substring(%s, 1, %s)".formatted(column.name(), Aggregation.MOST_KEY_BYTES + 1),
            column.type())
        : column;
  }

  /** Its count, and its sum as text. */
  private List<Column> columns(Aggregation.Measure measure) {
    int id = measure.column();
    String count = id == ColumnIds.KEY ? "count()" : "sum(isNotNull(" + column(id).name() + "))";
    String sum =
        measure.summed()
            ? "ifNull(toString(sum(toDecimal128(%s, %s))), '0')"
                .formatted(column(id).name(), type(id).scale())
            : "'0'";
    return List.of(
        new Column("toInt64(" + count + ")", WireType.INT64), new Column(sum, WireType.STRING));
  }
}
