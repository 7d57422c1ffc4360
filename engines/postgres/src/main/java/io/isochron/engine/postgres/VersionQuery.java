package io.isochron.engine.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.ColumnIds;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A read of the versions that are valid at some delta from {@code first} to {@code last}. One
 * statement, and so one snapshot, gives both tables' marks, each with the writer's token, and then
 * the rows. A retyped column withholds a mark.
 */
record VersionQuery(
    Tables tables, WriterToken writer, Layout layout, Retyped retyped, long first, long last) {
  /** Hands over the tuples that pass a condition, in order. They count only if this returns. */
  Mark run(Session session, String condition, Consumer<ByteBuffer> tuples) throws SQLException {
    List<Mark> marks = new ArrayList<>();
    session.copyOut(
        sql(condition, writer.expression(session)),
        tuple -> {
          if (tuple.getInt(tuple.position()) == 0) {
            marks.add(readMark(tuple));
          } else {
            tuples.accept(tuple);
          }
        });
    if (marks.size() != 2 || marks.getFirst().applied() != marks.getLast().applied()) {
      throw Mark.lost();
    }
    return new Mark(
        marks.getFirst().applied(), Math.min(marks.getFirst().floor(), marks.getLast().floor()));
  }

  /** A mark's tuple begins with an empty field, the token and SYS_FROM, and SYS_TO comes last. */
  private Mark readMark(ByteBuffer tuple) {
    int length = tuple.position(tuple.position() + Integer.BYTES).getInt();
    byte[] token = new byte[Math.max(0, length)];
    tuple.get(token);
    writer.seen().accept(length < 0 ? null : new String(token, UTF_8));
    return new Mark(
        tuple.getLong(tuple.position() + Integer.BYTES), tuple.getLong(tuple.limit() - Long.BYTES));
  }

  private String sql(String condition, String token) {
    String fields = Columns.names(layout.fields());
    String mark = "sys_key, " + token + ", sys_from::bigint, " + fields;
    String row =
        layout.restIds().length > 0
            ? Columns.shared(layout)
            : "sys_key, NULL::bytea, sys_from, " + fields;
    // A read of the latest delta leaves the history alone, however large it is.
    return String.format(
        Locale.ROOT,
        """
        SELECT %3$s, %9$d::bigint FROM %1$s WHERE %5$s AND NOT EXISTS (%11$s)
        UNION ALL SELECT %3$s, sys_to FROM %2$s WHERE %5$s
        UNION ALL (SELECT * FROM (
          SELECT %4$s, %9$d::bigint FROM %1$s WHERE %6$s AND sys_from <= %8$d
          UNION ALL SELECT %4$s, sys_to FROM %2$s WHERE %6$s AND sys_from <= %8$d AND sys_to > %7$d
            AND (SELECT max(sys_from) FROM %1$s WHERE %5$s) > %7$d
        ) versions ORDER BY %10$s, sys_from)
        """,
        tables.current(),
        tables.history(),
        mark,
        row,
        Tables.IS_MARK,
        condition,
        first,
        last,
        ColumnIds.CURRENT,
        order(),
        retyped.query());
  }

  /** By position, since a key's column may have the name that PostgreSQL gives an expression. */
  private String order() {
    return IntStream.range(0, layout.keys().size())
        .mapToObj(i -> Integer.toString(4 + i))
        .collect(Collectors.joining(", "));
  }
}
