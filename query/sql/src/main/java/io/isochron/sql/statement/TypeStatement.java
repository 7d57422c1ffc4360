package io.isochron.sql.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER or DROP TYPE, of enums. */
public sealed interface TypeStatement {
  record Create(TableName name, List<String> labels) implements TypeStatement {}

  record AddValue(
      TableName name, String label, boolean ifNotExists, @Nullable String neighbour, boolean before)
      implements TypeStatement {}

  record Rename(TableName name, String to) implements TypeStatement {}

  record SetOwner(TableName name, String owner) implements TypeStatement {}

  record Drop(List<TableName> names, boolean ifExists, boolean cascade) implements TypeStatement {}
}
