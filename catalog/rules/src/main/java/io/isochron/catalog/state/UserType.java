package io.isochron.catalog.state;

import io.isochron.core.schema.DataType;
import io.isochron.core.schema.EnumType;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An enum type as it is now. Each column of it has a copy of the definition, so an old delta keeps
 * the labels that it had.
 *
 * @param ownedSince tells its owner from a later user of that name
 */
public record UserType(EnumType definition, String owner, Instant ownedSince) {
  public DataType type() {
    return DataType.of(definition);
  }

  /**
   * The names of all but one of the types that share an id. A standby leaves them to its primary,
   * whose deltas it replays.
   */
  public static List<String> toRenumber(CatalogState state) {
    if (state.formatVersion() < 5 || !state.site().takesWrites()) {
      return List.of();
    }
    Set<Integer> ids = new HashSet<>();
    return state.types().values().stream()
        .map(UserType::definition)
        .sorted(Comparator.comparing(EnumType::name))
        .filter(it -> !ids.add(it.id()))
        .map(EnumType::name)
        .toList();
  }

  /** An enum, or an array of one, as a state has it. Any other type is as it was. */
  public static DataType asIn(CatalogState state, DataType type) {
    return state.types().values().stream()
        .map(UserType::type)
        .filter(type.scalar()::isSameEnum)
        .filter(it -> mayHaveGrown(it.labels(), type.scalar().labels()))
        .findAny()
        .map(it -> type.isArray() ? it.array() : it)
        .orElse(type);
  }

  /** The old deltas of a renumbered type have the id of another, but not its labels. */
  private static boolean mayHaveGrown(List<String> one, List<String> other) {
    return one.size() >= other.size()
        ? Set.copyOf(one).containsAll(other)
        : Set.copyOf(other).containsAll(one);
  }
}
