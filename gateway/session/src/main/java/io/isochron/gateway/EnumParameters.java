package io.isochron.gateway;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.UserType;
import io.isochron.core.schema.DataType;
import java.util.List;

/** A prepared statement's parameters keep their types, but an enum may gain labels meanwhile. */
final class EnumParameters {
  private EnumParameters() {}

  static boolean isOfEnum(DataType type) {
    return type.scalar().enumeration() != null;
  }

  /** The same types, with each enum as a state has it. */
  static List<DataType> asIn(CatalogState state, List<DataType> types) {
    return types.stream().map(it -> UserType.asIn(state, it)).toList();
  }
}
