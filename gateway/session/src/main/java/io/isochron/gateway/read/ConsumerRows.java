package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Rights;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code sys.consumers}. */
final class ConsumerRows {
  private ConsumerRows() {}

  /** A user sees their own consumers, and those of the tables that they see. */
  static Stream<NamedConsumer> seenBy(CatalogState state, Rights rights) {
    return state.consumers().values().stream()
        .filter(
            it -> rights.owns(it) || !it.isOfCluster() && !seenTables(state, rights, it).isEmpty());
  }

  static Stream<List<@Nullable Object>> of(CatalogState state, Rights rights) {
    return seenBy(state, rights)
        .map(
            it ->
                Cells.row(
                    it.name(),
                    it.delta(),
                    it.isOfCluster() ? null : String.join(",", seenTables(state, rights, it)),
                    it.passedBy(state).isPresent() ? "lost" : "retained",
                    state.gaps().countUpTo(state.lastDelta()) - state.gaps().countUpTo(it.delta()),
                    it.maxLag().toString(),
                    it.user(),
                    it.createdAt(),
                    it.advancedAt(),
                    seen(state, rights, it)
                        .map(ConsumerRows::origin)
                        .collect(Collectors.joining(","))));
  }

  /** What {@code table_origin()} gives. */
  static String origin(LogicalTable table) {
    return table.origin();
  }

  private static List<String> seenTables(
      CatalogState state, Rights rights, NamedConsumer consumer) {
    return seen(state, rights, consumer).map(LogicalTable::name).toList();
  }

  private static Stream<LogicalTable> seen(
      CatalogState state, Rights rights, NamedConsumer consumer) {
    return LogicalTable.followedBy(state, consumer).filter(table -> rights.sees(table.latest()));
  }
}
