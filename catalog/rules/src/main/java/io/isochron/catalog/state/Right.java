package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.List;

/** What a user may be allowed to do with something. */
public enum Right {
  /** To read a table or a view, at any delta. */
  SELECT,
  /** All of the {@link #CHANGES}. */
  WRITE,
  /** To do anything with a table or a view, and to give and take rights on it. */
  OWNER,
  /** To create tables and views in a schema. */
  CREATE,
  INSERT,
  UPDATE,
  DELETE,
  TRUNCATE,
  /** To name the things in a schema. Every user may in {@code public}. */
  USAGE,
  /** To see the deltas, tags and events of a table, and who made them, but none of its rows. */
  @Since(5)
  AUDIT;

  /** The ways to change a table's rows. */
  public static final List<Right> CHANGES = List.of(INSERT, UPDATE, DELETE, TRUNCATE);

  /** The rights that this one consists of. */
  public List<Right> parts() {
    return this == WRITE ? CHANGES : List.of(this);
  }
}
