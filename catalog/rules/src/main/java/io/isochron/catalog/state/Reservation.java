package io.isochron.catalog.state;

import java.util.List;

/**
 * Only in format 2: what a transaction has defined ahead of its end, and may yet take back. Until
 * then nobody else may build on it.
 *
 * @param heir the write that the transaction has opened or joined, which may take the tables; or 0
 * @param ownWrite the latest that it has opened, whose commit is the transaction's; or 0
 */
public record Reservation(List<Name> names, long heir, long ownWrite, Undo undo) {
  public Reservation withUndo(Undo changed) {
    return new Reservation(names, heir, ownWrite, changed);
  }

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
