package io.isochron.catalog;

import io.isochron.core.bytes.Since;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.Constraint;
import org.jspecify.annotations.Nullable;

/** A change to a table's constraints or defaults. The gateway checks the rows against it. */
public sealed interface ConstraintChange {
  /** A primary key can only be added where it names the key that the table has. */
  record Add(Constraint constraint) implements ConstraintChange {}

  /** With {@code cascade}, the foreign keys that need it go too. */
  record Drop(String name, boolean cascade) implements ConstraintChange {}

  record Rename(String from, String to) implements ConstraintChange {}

  record Validate(String name) implements ConstraintChange {}

  /** Turns a foreign key on, as a validated one, or off. */
  @Since(5)
  record Enforce(String name, boolean enforced) implements ConstraintChange {}

  /** Names the column that an upsert may not lower, or none. */
  @Since(5)
  record SetNewerBy(@Nullable String column) implements ConstraintChange {}

  /** Gives a column a constant default, a computed one, or none. */
  record SetDefault(String column, @Nullable String constant, @Nullable ComputedDefault computed)
      implements ConstraintChange {}
}
