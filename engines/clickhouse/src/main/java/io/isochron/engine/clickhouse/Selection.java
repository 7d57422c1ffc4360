package io.isochron.engine.clickhouse;

import io.isochron.core.schema.DataType;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Layout;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Which of a table's changes a read wants.
 *
 * @param condition on {@code sys_key} and {@code sys_from}
 * @param latestOnly of each key, only the last that passes that
 * @param filter on values, for those last changes alone, or else empty
 */
record Selection(String condition, boolean latestOnly, String filter) {
  /** So that the bounds of every typed column fit in a statement. */
  private static final int MOST_BOUND_BYTES = 128;

  static Selection of(String condition) {
    return new Selection(condition, false, "");
  }

  /**
   * At least the changes that a scan needs. The server is given a filter only at one delta, since a
   * row that fails it may be what ends another.
   */
  static Selection of(Scan scan, Layout layout) {
    String filter =
        scan.first() != scan.last()
            ? ""
            : scan.bounds().stream()
                .flatMap(bound -> passing(bound, layout.values()).stream())
                .collect(Collectors.joining(" AND "));
    return new Selection("sys_from <= " + scan.last(), !filter.isEmpty(), filter);
  }

  Selection and(String more) {
    return new Selection(condition + " AND " + more, latestOnly, filter);
  }

  /** A bound as SQL, where ClickHouse is sure to compare as we do. */
  private static Optional<String> passing(Scan.Bound bound, List<Layout.Field> fields) {
    return fields.stream()
        .filter(field -> field.id() == bound.column())
        .findAny()
        .flatMap(
            field ->
                switch (bound) {
                  case Scan.LongBound(_, long min, long max) -> onLongs(field, min, max);
                  case Scan.BytesBound bytes -> onBytes(field, bytes);
                });
  }

  private static Optional<String> onLongs(Layout.Field field, long min, long max) {
    DataType type = field.type();
    return switch (type.kind()) {
      case DOUBLE -> Optional.empty();
      case DECIMAL -> Optional.of(between(field, decimal(type, min), decimal(type, max)));
      default -> Optional.of(between(field, "toInt64('" + min + "')", "toInt64('" + max + "')"));
    };
  }

  /** The nearest value that the type has. At an end of the type, a few more rows may pass. */
  private static String decimal(DataType type, long unscaled) {
    long most = Math.powExact(10L, type.precision()) - 1;
    BigDecimal value = BigDecimal.valueOf(Math.clamp(unscaled, -most, most), type.scale());
    return "CAST('%s' AS %s)".formatted(value.toPlainString(), WireType.of(type).name());
  }

  private static Optional<String> onBytes(Layout.Field field, Scan.BytesBound bound) {
    if (!WireType.of(field.type()).equals(WireType.STRING)
        || bound.min().length + (bound.max() == null ? 0 : bound.max().length) > MOST_BOUND_BYTES) {
      return Optional.empty();
    }
    String min = Sql.literal(bound.min());
    return Optional.of(
        bound.max() == null
            ? Table.value(field).name() + " >= " + min
            : between(field, min, Sql.literal(bound.max())));
  }

  private static String between(Layout.Field field, String min, String max) {
    return "%1$s >= %2$s AND %1$s <= %3$s".formatted(Table.value(field).name(), min, max);
  }
}
