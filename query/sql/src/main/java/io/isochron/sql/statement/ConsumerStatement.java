package io.isochron.sql.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes a named consumer. */
public sealed interface ConsumerStatement {
  String name();

  /** {@code CREATE CONSUMER}. Without {@code after} it begins with all that is retained. */
  record Create(
      String name,
      boolean ifNotExists,
      List<TableName> tables,
      @Nullable Long after,
      @Nullable String maxLag)
      implements ConsumerStatement {}

  record Advance(String name, long delta) implements ConsumerStatement {}

  record SetMaxLag(String name, String maxLag) implements ConsumerStatement {}

  record Drop(String name, boolean ifExists) implements ConsumerStatement {}
}
