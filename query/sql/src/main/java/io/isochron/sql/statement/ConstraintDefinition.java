package io.isochron.sql.statement;

import io.isochron.core.schema.Constraint.Action;
import io.isochron.core.schema.Constraint.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constraint as a statement gives it. See {@link io.isochron.core.schema.Constraint}. */
public sealed interface ConstraintDefinition {
  /** Null if one is to be made up. */
  @Nullable String name();

  record PrimaryKey(@Nullable String name, List<String> columns) implements ConstraintDefinition {}

  record Check(@Nullable String name, Source condition, boolean validated, boolean notEnforced)
      implements ConstraintDefinition {}

  record Unique(
      @Nullable String name,
      List<String> columns,
      @Nullable Source where,
      boolean nullsDistinct,
      boolean isIndex,
      Timing timing)
      implements ConstraintDefinition {}

  /** Without {@code parentColumns}, it refers to the parent's primary key. */
  record ForeignKey(
      @Nullable String name,
      List<String> columns,
      TableName parent,
      List<String> parentColumns,
      boolean matchFull,
      Action onDelete,
      Action onUpdate,
      Timing timing,
      boolean validated,
      boolean notEnforced)
      implements ConstraintDefinition {}
}
