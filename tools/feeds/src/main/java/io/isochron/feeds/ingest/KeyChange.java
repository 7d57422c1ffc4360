package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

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
   * @param newKey null unless {@link KeyChanges} has the create at hand
   */
  record From(String id, String key, @Nullable String newKey) implements KeyChange {
    From(String id, String key) {
      this(id, key, null);
    }
  }

  /** The create, with the new key. */
  record To(String id, String key) implements KeyChange {}

  /** The earlier half, once the other is known. The row gets its new key before that line. */
  record Move(Line delete, Line create) implements KeyChange {
    static Move of(Line one, Line other) {
      return one.keyChange() instanceof From ? new Move(one, other) : new Move(other, one);
    }

    @Override
    public String id() {
      return requireNonNull(delete.keyChange()).id();
    }

    @Override
    public String key() {
      return requireNonNull(delete.keyChange()).key();
    }

    String newKey() {
      return requireNonNull(create.keyChange()).key();
    }
  }
}
