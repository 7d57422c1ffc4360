package io.isochron.catalog.state;

/** What a user may be allowed to do with something. */
public enum Right {
  /** To read a table or a view, at any delta. */
  SELECT,
  /** To add, change and delete a table's rows. */
  WRITE,
  /** To do anything with a table or a view, and to give and take rights on it. */
  OWNER,
  /** To create tables and views in the schema. */
  CREATE
}
