package io.isochron.sql.statement;

import java.util.List;

/** A statement that defines sequences. */
public sealed interface SequenceStatement {
  record CreateSequence(TableName name, boolean ifNotExists, SequenceClauses clauses)
      implements SequenceStatement {}

  record AlterSequence(TableName name, boolean ifExists, SequenceClauses clauses)
      implements SequenceStatement {}

  record DropSequences(List<TableName> names, boolean ifExists, boolean cascade)
      implements SequenceStatement {}
}
