package io.isochron.catalog.state;

import java.util.List;

/**
 * What a transaction has defined ahead of its end, and may yet take back. Until then nobody else
 * may build on it.
 *
 * @param heir the transaction's own write, which may take the tables; or 0
 */
public record Reservation(List<Name> names, long heir) {
  /** What is reserved under a name. */
  public enum Kind {
    /** The definition of a table, view or index. */
    RELATION,
    /** Changes to a table's rows. */
    ROWS,
    TAG,
    USER,
    /** Only a user's existence. Several transactions may reserve that. */
    GRANTEE;

    public Name of(String name) {
      return new Name(this, name);
    }
  }

  /** One thing that is reserved. */
  public record Name(Kind kind, String name) {}
}
