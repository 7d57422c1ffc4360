package io.isochron.feeds.ingest;

/**
 * Half of a change of key, which Debezium sends as a delete and a create, in any two partitions.
 */
sealed interface KeyChange {
  /** The same in both halves. */
  String id();

  /** The new one in a create, and otherwise the old. */
  String key();

  /**
   * The delete, with its row's key as {@link LineBuilder#keyValues} gives it.
   *
   * @param isWhole whether the source has surely logged all of the old row
   */
  record From(String id, String key, boolean isWhole) implements KeyChange {}

  /** The create, with the new key. */
  record To(String id, String key) implements KeyChange {}
}
