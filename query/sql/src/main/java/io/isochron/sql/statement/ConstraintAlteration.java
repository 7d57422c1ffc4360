package io.isochron.sql.statement;

import io.isochron.core.schema.ComputedDefault;
import org.jspecify.annotations.Nullable;

/** What an ALTER TABLE does to constraints and defaults. */
public sealed interface ConstraintAlteration {
  default boolean drops() {
    return this instanceof Drop
        || this instanceof DropIdentity
        || this instanceof SetDefault set && set.byDefault().equals(DefaultDefinition.NONE);
  }

  record Add(ConstraintDefinition constraint) implements ConstraintAlteration {}

  /** {@code ADD PRIMARY KEY} or {@code ADD UNIQUE}, with {@code USING INDEX}. */
  record AddUsingIndex(@Nullable String name, boolean isPrimary, String index)
      implements ConstraintAlteration {}

  record Drop(String name, boolean ifExists, boolean cascade) implements ConstraintAlteration {}

  record Rename(String from, String to) implements ConstraintAlteration {}

  record Validate(String name) implements ConstraintAlteration {}

  record Enforce(String name, boolean enforced) implements ConstraintAlteration {}

  /** SET DEFAULT, DROP DEFAULT or ADD GENERATED AS IDENTITY. */
  record SetDefault(String column, DefaultDefinition byDefault) implements ConstraintAlteration {}

  /** SET GENERATED, if {@code identity} is not null, and changes to the column's sequence. */
  record AlterIdentity(
      String column, ComputedDefault.@Nullable Identity identity, SequenceClauses sequence)
      implements ConstraintAlteration {}

  record DropIdentity(String column, boolean ifExists) implements ConstraintAlteration {}
}
