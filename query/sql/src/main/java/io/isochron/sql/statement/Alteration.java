package io.isochron.sql.statement;

import java.util.List;
import java.util.Map;

/** What an ALTER TABLE does. */
public sealed interface Alteration {
  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Alteration {}

  record DropColumn(String column, boolean ifExists, boolean cascade) implements Alteration {}

  record RenameColumn(String from, String to) implements Alteration {}

  /** {@code SET (name = 'value', ...)}. The names are not checked. */
  record SetOptions(Map<String, String> options) implements Alteration {}

  /** {@code RESET (name, ...)}. */
  record ResetOptions(List<String> options) implements Alteration {}

  record ArchiveHistory(long beforeDelta) implements Alteration {}

  record TruncateHistory(long beforeDelta) implements Alteration {}
}
