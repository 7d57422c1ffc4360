package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

/**
 * Half of a change of key, which Debezium sends as a delete and a create, in any two partitions.
 */
sealed interface KeyChange {
  /** The same in both halves. */
  String id();

  /** That of its own line's row. */
  String key();

  /** The delete, with its row's key as {@link LineBuilder#keyValues} gives it. */
  record From(String id, String key) implements KeyChange {}

  /** The create, with the new key. */
  record To(String id, String key) implements KeyChange {}

  /** The earlier half, once the other is known. The row gets its new key before that line. */
  record Move(String id, String key, Line delete, Line create) implements KeyChange {
    static Move of(Line earlier, Line later) {
      KeyChange own = requireNonNull(earlier.keyChange());
      return own instanceof From
          ? new Move(own.id(), own.key(), earlier, later)
          : new Move(own.id(), own.key(), later, earlier);
    }

    String oldKey() {
      return requireNonNull(delete.keyChange()).key();
    }

    String newKey() {
      return requireNonNull(create.keyChange()).key();
    }
  }
}
