package io.isochron.sql.statement;

import java.util.List;
import java.util.Map;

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
      case AddColumn _ -> Pass.ADD_COLUMN;
      default -> Pass.OTHER;
    };
  }

  /** Whether it must be the only change of its statement. */
  default boolean standsAlone() {
    return this instanceof RenameColumn || this instanceof ArchiveHistory;
  }

  /** {@code OWNER TO} among other changes. */
  record SetOwner(String owner) implements Alteration {}

  record AddColumn(
      ColumnDefinition column, List<ConstraintDefinition> constraints, boolean ifNotExists)
      implements Alteration {}

  record DropColumn(String column, boolean ifExists, boolean cascade) implements Alteration {}

  record RenameColumn(String from, String to) implements Alteration {}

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
