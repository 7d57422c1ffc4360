package io.isochron.catalog.state;

/** A name that an open write holds for its definitions, until it ends. */
public record NameLock(Kind kind, String name, Mode mode) {
  /** What the name is of. Tables, views and indexes share their names. */
  public enum Kind {
    RELATION,
    TAG,
    USER,
    SCHEMA
  }

  /** What the write does with the thing, weakest first. */
  public enum Mode {
    /** Has defined something that depends on it. */
    USE,
    /** Changes what nothing depends on: its rights, indexes, options or password. */
    ALTER,
    /** Creates, replaces or drops it, or changes its columns. */
    EXCLUSIVE
  }

  public boolean conflictsWith(Mode other) {
    return mode == Mode.EXCLUSIVE
        || other == Mode.EXCLUSIVE
        || mode == Mode.ALTER && other == Mode.ALTER;
  }
}
