package io.isochron.feeds.ingest;

import java.util.List;

/**
 * Half of a change of key, which Debezium sends as a delete and a create, in any two partitions.
 */
sealed interface KeyChange {
  /** The same in both halves. */
  String id();

  /** The delete, with the SQL condition that finds its row. */
  record From(String id, String row) implements KeyChange {}

  /** A create that lacks the values of some columns, which only the old row has. */
  record To(String id, List<String> lacking) implements KeyChange {}
}
