package io.isochron.sql.lex;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.EnumType;
import java.util.List;

/** Finds the types that users have made. */
@FunctionalInterface
public interface UserTypes {
  /** For a text in which only the built-in types have a meaning. */
  UserTypes NONE =
      path -> {
        throw SqlState.UNDEFINED_OBJECT.error(
            "type \"" + String.join(".", path) + "\" does not exist");
      };

  /**
   * For a statement that is read before the catalog is: an enum of id 0, whose labels are the path.
   */
  UserTypes LATER = path -> DataType.of(new EnumType(0, String.join(".", path), path));

  /** The type of a name, which may have a schema before it; or the error 42704. */
  DataType find(List<String> path);

  /** A type that {@link #LATER} may have given, as it really is. */
  default DataType resolve(DataType type) {
    if (!(type.scalar().enumeration() instanceof EnumType(int id, _, List<String> path))
        || id != 0) {
      return type;
    }
    return type.isArray() ? find(path).array() : find(path);
  }
}
