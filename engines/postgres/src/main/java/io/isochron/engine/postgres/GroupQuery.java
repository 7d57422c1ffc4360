package io.isochron.engine.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.engine.Aggregation;
import io.isochron.engine.server.Layout;
import io.isochron.engine.server.Mark;
import io.isochron.pgvalues.ValueFormats;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation of the rows at a delta, as one pass over the tables.
 *
 * @param marks reads the marks, and has the delta as its {@code last}
 */
record GroupQuery(VersionQuery marks, Aggregation wanted) {
  /** Larger tables are scanned in pages, since a statement must end within a minute. */
  private static final long MOST_TABLE_BYTES = 1L << 30;

  /** Null if the tables are too large. The marks and the rows are read in one snapshot. */
  Aggregation.@Nullable Totals run(Session session, Mark needed) throws SQLException {
    Tables tables = marks.tables();
    boolean isOld = marks.last() < needed.applied();
    String tooLarge =
        "SELECT 1 WHERE pg_relation_size(?::regclass) + pg_relation_size(?::regclass) * ? > ?";
    if (!session
        .query(tooLarge, tables.current(), tables.history(), isOld ? 1 : 0, MOST_TABLE_BYTES)
        .isEmpty()) {
      return null;
    }
    List<ByteBuffer> tuples = new ArrayList<>();
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL enable_seqscan = on");
    try {
      Mark mark = marks.run(session, "false", _ -> {});
      mark.require(needed);
      session.copyOut(sql(marks.last() < mark.applied()), tuples::add);
    } finally {
      session.execute("ROLLBACK");
    }
    try {
      return totals(tuples);
    } catch (IsochronException | NumberFormatException e) {
      throw SqlState.DAMAGED.error("its server holds a value that was never stored", e);
    }
  }

  private String sql(boolean withHistory) {
    String columns = Columns.names(marks.layout().fields());
    String valid = " WHERE sys_key <> '' AND sys_from <= " + marks.last();
    String rows = "SELECT " + columns + " FROM " + marks.tables().current() + valid;
    if (withHistory) {
      rows +=
          " UNION ALL SELECT "
              + columns
              + " FROM "
              + marks.tables().history()
              + valid
              + " AND sys_to > "
              + marks.last();
    }
    Stream<String> measures =
        wanted.measures().stream()
            .map(
                it ->
                    "count(%s), coalesce(%s, 0)::text"
                        .formatted(
                            name(it.column()),
                            it.summed() ? "sum(" + name(it.column()) + ")" : "0"));
    String places =
        IntStream.rangeClosed(1, wanted.keys().size())
            .mapToObj(Integer::toString)
            .collect(joining(", "));
    return "SELECT %s FROM (%s) versions GROUP BY %s HAVING count(*) > 0 LIMIT %s"
        .formatted(
            Stream.concat(wanted.keys().stream().map(this::key), measures).collect(joining(", ")),
            rows,
            places.isEmpty() ? "()" : places,
            Aggregation.MOST_GROUPS + 1);
  }

  private String name(int id) {
    return id == ColumnIds.KEY ? "*" : Columns.quoted(field(id).name());
  }

  private Layout.Field field(int id) {
    return marks.layout().field(id).orElseThrow();
  }

  /** A long string is cut, but stays too long to pass. */
  private String key(int id) {
    return switch (field(id).type().kind()) {
      case TEXT, VARCHAR, CHAR, BYTEA ->
          "substr(%s, 1, %s)".formatted(name(id), Aggregation.MOST_KEY_BYTES + 1);
      default -> name(id);
    };
  }

  @SuppressWarnings("ByteBufferBackingArray") // A tuple wraps the whole of its message.
  private Aggregation.Totals totals(List<ByteBuffer> tuples) {
    List<DataType> types = wanted.keys().stream().map(id -> field(id).type()).toList();
    List<Vector> keys = types.stream().map(type -> type.newVector(tuples.size())).toList();
    List<LongVector> counts =
        wanted.measures().stream().map(_ -> new LongVector(tuples.size())).toList();
    List<List<BigDecimal>> sums =
        wanted.measures().stream().<List<BigDecimal>>map(_ -> new ArrayList<>()).toList();
    for (ByteBuffer tuple : tuples) {
      for (int i = 0; i < keys.size(); i++) {
        TupleReader.readValue(tuple, ValueFormats.binary(types.get(i)), keys.get(i));
      }
      for (int i = 0; i < counts.size(); i++) {
        TupleReader.readValue(tuple, ValueFormats.binary(DataType.BIGINT), counts.get(i));
        int start = TupleReader.field(tuple);
        sums.get(i)
            .add(new BigDecimal(new String(tuple.array(), start, tuple.position() - start, UTF_8)));
      }
    }
    return new Aggregation.Totals(tuples.size(), keys, counts, sums);
  }
}
