package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code sys.consumers}. */
final class ConsumerRows {
  private ConsumerRows() {}

  /** A user sees their own consumers, and those of the tables that they see. */
  static Stream<List<@Nullable Object>> of(CatalogState state, Rights rights) {
    return state.consumers().values().stream()
        .filter(
            it ->
                rights.controls(it.user(), it.createdAt())
                    || !it.isOfCluster() && !seenTables(state, rights, it).isEmpty())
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
                    it.tables().stream()
                        .map(state.tables()::get)
                        .filter(Objects::nonNull)
                        .filter(rights::sees)
                        .map(ConsumerRows::origin)
                        .collect(Collectors.joining(","))));
  }

  /** What {@code table_origin()} gives for an original table, and for those rebuilt from it. */
  static String origin(Table original) {
    return original.createdAt() + "." + original.id();
  }

  private static List<String> seenTables(
      CatalogState state, Rights rights, NamedConsumer consumer) {
    return consumer.tables().stream()
        .map(state::incarnations)
        .filter(all -> !all.isEmpty() && rights.sees(all.getLast()))
        .map(all -> all.getLast().name())
        .toList();
  }
}
