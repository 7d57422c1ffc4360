package io.isochron.gateway.session;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Namespace;
import io.isochron.catalog.state.Table;
import io.isochron.gateway.constraint.Violations;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stored names of a state's relations, with those of the indexes of its primary keys. */
public final class RelationNames {
  private final CatalogState state;
  private final Map<String, List<Table>> byKey;

  public RelationNames(CatalogState state) {
    this.state = state;
    byKey =
        state.tables().values().stream()
            .filter(table -> table.droppedAt() == 0 && !table.schema().hasHiddenKey())
            .collect(Collectors.groupingBy(this::keyName));
  }

  private String keyName(Table table) {
    return Namespace.storedName(
        state.access().schemaOf(table.name()), Violations.keyName(state, table));
  }

  /** The table whose primary key's index has this name. */
  public Optional<Table> keyedBy(String name) {
    return byKey.getOrDefault(name, List.of()).stream().findFirst();
  }

  int count(String name) {
    Stream<Boolean> kinds =
        Stream.of(
            state.table(name, state.lastDelta()).isPresent(),
            state.views().containsKey(name),
            state.sequences().byName().containsKey(name),
            state.findIndexed(name).isPresent());
    return byKey.getOrDefault(name, List.of()).size() + (int) kinds.filter(it -> it).count();
  }
}
