package io.isochron.sql.statement;

import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an ALTER TABLE does. */
public sealed interface Alteration {
  /** The changes of one statement run pass by pass, as in PostgreSQL, however they are listed. */
  enum Pass {
    DROP,
    SET_TYPE,
    ADD_COLUMN,
    OTHER
  }

  default Pass pass() {
    return switch (this) {
      case DropColumn _ -> Pass.DROP;
      case SetType _ -> Pass.SET_TYPE;
      case AddColumn _ -> Pass.ADD_COLUMN;
      default -> Pass.OTHER;
    };
  }

  /** Whether it must be the only change of its statement. */
  default boolean standsAlone() {
    return this instanceof RenameColumn
        || this instanceof RenameTable
        || this instanceof ArchiveHistory;
  }

  /** {@code OWNER TO} among other changes. */
  record SetOwner(String owner) implements Alteration {}

  record AddColumn(
      ColumnDefinition column, List<ConstraintDefinition> constraints, boolean ifNotExists)
      implements Alteration {}

  record DropColumn(String column, boolean ifExists, boolean cascade) implements Alteration {}

  record RenameColumn(String from, String to) implements Alteration {}

  record RenameTable(String to) implements Alteration {}

  record SetType(String column, DataType type, @Nullable Source using) implements Alteration {}

  /** SET or DROP NOT NULL. */
  record SetNotNull(String column, boolean notNull) implements Alteration {}

  /** {@code SET (name = 'value', ...)}. The names are not checked. */
  record SetOptions(Map<String, String> options) implements Alteration {}

  /** {@code RESET (name, ...)}. */
  record ResetOptions(List<String> options) implements Alteration {}

  record ArchiveHistory(long beforeDelta) implements Alteration {}

  record TruncateHistory(long beforeDelta) implements Alteration {}

  record OfConstraints(ConstraintAlteration change) implements Alteration {
    @Override
    public Pass pass() {
      return change.drops() ? Pass.DROP : Pass.OTHER;
    }

    @Override
    public boolean standsAlone() {
      return change instanceof ConstraintAlteration.Rename;
    }
  }
}
