package io.isochron.engine.clickhouse;

import static java.util.stream.Collectors.joining;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.engine.server.TableView;
import io.isochron.pgvalues.PortableText;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The query behind a view: for each key its last change up to a delta, unless that is a delete.
 *
 * @param isCurrent whether the server has parameters, and types for most dates and times
 */
record ViewQuery(TableView view, Namespace namespace, boolean isCurrent) {
  /** What gives an old server the delta: a setting that means nothing to any SELECT. */
  private static final String DELTA_SETTING = "insert_distributed_timeout";

  private static final String FLOOR = "reinterpretAsInt64(substring(sys_rest, 1, 8))";

  // The days of 1900-01-01 and 2299-12-31. Beyond those, a server prints the nearer one.
  private static final long FIRST_DAY = -25_567;
  private static final long LAST_DAY = 120_529;
  private static final long MICROS_A_DAY = 86_400_000_000L;

  /**
   * Its text has the label. The first branch has a row that is never shown. None of its values is a
   * constant, since a server that can tell that no row will pass does not run the check.
   */
  String sql(String label) {
    String nothing =
        view.columns().stream()
            .map(it -> "materialize(" + none(it) + ") AS " + alias(it))
            .collect(joining(", "));
    List<String> branches = new ArrayList<>();
    branches.add("SELECT materialize(toInt8(1)) AS gone, " + nothing + " FROM system.one");
    view.parts().forEach(part -> branches.add(latest(part)));
    String rows = String.join("\nUNION ALL ", branches);
    // An old server would run the subquery as the view is made, so only the rows may throw there.
    String check =
        isCurrent
            ? "(SELECT %s) = 0".formatted(failUnless(covered(label)))
            : failUnless("materialize(%s)".formatted(covered(label))) + " = 0";
    List<String> shown = new ArrayList<>();
    view.columns().forEach(it -> shown.add(shown(it) + " AS " + Sql.name(it.name())));
    return "SELECT %s FROM (SELECT * FROM (%s) WHERE %s AND gone = 0)"
        .formatted(String.join(", ", shown), rows, check);
  }

  private String delta() {
    return isCurrent
        ? "{delta:Int64}"
        : "(SELECT toInt64(value) FROM system.settings WHERE name = '" + DELTA_SETTING + "')";
  }

  private String failUnless(String condition) {
    String why = ", 'a shard in this server has not applied that delta, or no longer holds it'";
    return "throwIf(NOT ifNull(" + condition + ", 0)" + (isCurrent ? why : "") + ")";
  }

  /** No column of the user's has such a name, so the view's own names cannot hide these. */
  private String alias(Column column) {
    String alias = "v" + column.id();
    while (view.schema().column(alias).isPresent()) {
      alias += "_";
    }
    return alias;
  }

  /**
   * Whether the delta is recorded as readable, and each table has its origin and one head, which is
   * late enough.
   */
  private String covered(String label) {
    List<String> marks = new ArrayList<>();
    marks.add("SELECT toInt32(0) AS shard, toInt64(0) AS applied");
    for (TableView.Part part : view.parts()) {
      marks.add(
          ("SELECT toInt32(%s), if(count() = 2 AND countIf(sys_try = 0) = 1 AND min(sys_sign) = 1"
                  + " AND max(%s) <= %s, max(sys_from), -1) FROM %s FINAL WHERE %s")
              .formatted(marks.size(), FLOOR, delta(), table(part), Table.IS_HEAD));
    }
    return """
        (SELECT countIf(shape = %s AND notEmpty('%s') AND arrayCount(d -> d <= %s, deltas) %% 2 = 1
          AND arrayAll((held, wanted) -> held >= wanted,
            (SELECT arraySort((a, s) -> s, groupArray(applied), groupArray(shard)) FROM (%s)),
            arrayResize(arrayPushFront(needed, 0), %s))) = 1
        FROM %s FINAL WHERE id = %s)
        """
        .formatted(
            view.stamp().shape(),
            label,
            delta(),
            String.join(" UNION ALL ", marks),
            marks.size(),
            namespace.progress(),
            view.id());
  }

  private String table(TableView.Part part) {
    return namespace.qualified(part.generation().toString());
  }

  /** A purge may have begun since the check, so the floor is read again beside the rows. */
  private String latest(TableView.Part part) {
    String values =
        view.columns().stream()
            .map(it -> value(part, it) + " AS " + alias(it))
            .collect(joining(", "));
    String isHeld = "sys_key != '' OR " + FLOOR + " <= " + delta();
    return """
        SELECT * FROM (SELECT sys_op AS gone, %s FROM %s FINAL WHERE if(%s, %s, sys_from <= %s)
          ORDER BY sys_key, sys_from DESC LIMIT 1 BY sys_key)
        """
        .formatted(values, table(part), Table.IS_HEAD, failUnless(isHeld), delta());
  }

  private WireType type(Column column) {
    WireType type = WireType.of(column.type());
    return view.schema().isKey(column) ? type : type.orNull();
  }

  private String none(Column column) {
    return view.schema().isKey(column)
        ? constant(column, zero(column.type()))
        : "CAST(NULL AS %s)".formatted(type(column).name());
  }

  private static Vector zero(DataType type) {
    return type.holdsBytes() ? BytesVector.of(new byte[0]) : LongVector.filled(0, 1);
  }

  private String value(TableView.Part part, Column column) {
    String stored =
        part.field(column.id())
            .map(
                it ->
                    it.type().equals(column.type())
                        ? Table.key(it).name()
                        : "CAST(%s AS %s)".formatted(Table.key(it).name(), type(column).name()))
            .orElse(none(column));
    return view.backfill(column)
        .map(
            it ->
                "CAST(if(sys_from < %s, %s, %s) AS %s)"
                    .formatted(
                        it.since(), constant(column, it.vector()), stored, type(column).name()))
        .orElse(stored);
  }

  /** A vector's first value. One of no bytes stands for zero. */
  private static String constant(Column column, Vector value) {
    DataType type = column.type();
    boolean isZero = value instanceof BytesVector bytes && bytes.length(0) == 0;
    String text =
        switch (PortableText.isNeeded(type) ? DataType.Kind.TEXT : type.kind()) {
          case DECIMAL -> Sql.literal(isZero ? "0" : Decimals.get(type, value, 0).toPlainString());
          case DOUBLE ->
              "reinterpretAsFloat64(unhex('%s'))"
                  .formatted(
                      HexFormat.of().toHexDigits(Long.reverseBytes(((LongVector) value).get(0))));
          case UUID ->
              "UUIDNumToString(toFixedString(%s, 16))"
                  .formatted(Sql.literal(((BytesVector) value).get(0)));
          case VARCHAR, TEXT, CHAR, JSON, JSONB, BYTEA ->
              Sql.literal(
                  (PortableText.isNeeded(type)
                          ? PortableText.print(type, value)
                          : (BytesVector) value)
                      .get(0));
          default -> Long.toString(((LongVector) value).get(0));
        };
    return "CAST(%s AS %s)".formatted(text, WireType.of(type).name());
  }

  /** Dates and times get their own types where the server has them, and else stay numbers. */
  private String shown(Column column) {
    String number = alias(column);
    return switch (isCurrent ? column.type().kind() : DataType.Kind.BIGINT) {
      case BOOLEAN -> "toBool(%s)".formatted(number);
      case DATE -> "toDate32('1970-01-01') + %s".formatted(within(number, 1));
      case TIMESTAMP, TIMESTAMPTZ ->
          "fromUnixTimestamp64Micro(%s, 'UTC')".formatted(within(number, MICROS_A_DAY));
      default -> number;
    };
  }

  private static String within(String number, long aDay) {
    return "(%1$s + throwIf(ifNull(%1$s < %2$s OR %1$s >= %3$s, 0), '%4$s'))"
        .formatted(
            number,
            FIRST_DAY * aDay,
            (LAST_DAY + 1) * aDay,
            "ClickHouse has no date before 1900 or after 2299");
  }
}
