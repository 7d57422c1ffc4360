package io.isochron.torture.history;

/** One thing that a write does to a table. Later changes see the earlier ones. */
public sealed interface Change {
  String table();

  /** Adds or replaces a whole row, whose note follows from its value. */
  record Put(String table, long key, long value) implements Change {}

  /** Names the value alone, so an existing row keeps its note. */
  record Patch(String table, long key, long value) implements Change {}

  record Delete(String table, long key) implements Change {}

  /** Adds one to the value of each row with a key in this closed range. */
  record Increase(String table, long from, long to) implements Change {}

  /** The statement of the change before this one said that it had changed so many rows. */
  record Count(String table, long rows) implements Change {}

  /**
   * Adds a spare column, or renames or drops the newest. Every row has its default in it.
   *
   * @param clause of the ALTER TABLE
   * @param added how many more columns the table then has: 1, 0 or -1
   * @param value the column's default, as COPY writes it
   */
  record Alter(String table, String clause, int added, String value) implements Change {}

  /** A statement that leaves the rows and columns of its table as the model has them. */
  record Define(String table, String sql) implements Change {}
}
