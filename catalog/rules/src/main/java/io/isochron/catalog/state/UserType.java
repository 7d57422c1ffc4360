package io.isochron.catalog.state;

import io.isochron.core.schema.DataType;
import io.isochron.core.schema.EnumType;
import java.time.Instant;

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

  /** An enum, or an array of one, as a state has it. Any other type is as it was. */
  public static DataType asIn(CatalogState state, DataType type) {
    return state.types().values().stream()
        .map(UserType::type)
        .filter(type.scalar()::isSameEnum)
        .findAny()
        .map(it -> type.isArray() ? it.array() : it)
        .orElse(type);
  }
}
