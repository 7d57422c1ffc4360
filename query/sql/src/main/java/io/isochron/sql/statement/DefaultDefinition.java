package io.isochron.sql.statement;

import io.isochron.core.schema.ComputedDefault;

/** A column's default as a statement gives it. */
public sealed interface DefaultDefinition {
  DefaultDefinition NONE = new None();

  record None() implements DefaultDefinition {}

  record Expression(Source source) implements DefaultDefinition {}

  /** The numbers of a sequence of the column's own. Unless it is an identity, it is a serial. */
  record Numbered(ComputedDefault.Identity identity, SequenceClauses sequence)
      implements DefaultDefinition {}
}
