package io.isochron.torture.history;

/**
 * A row of a test table, without its key.
 *
 * @param origin what the column {@code note} is made from, or {@link #NO_NOTE} for NULL
 */
public record Row(long value, long origin) {
  public static final String COLUMNS = "k BIGINT PRIMARY KEY, v BIGINT, note TEXT";
  public static final String NULL = "\\N";
  static final long NO_NOTE = -1;

  /** Text of varying length that no other origin gives. */
  public static String note(long origin) {
    return ("n" + origin + "é").repeat(1 + (int) (origin % 5));
  }

  /** As COPY writes it in text format. */
  String line(long key) {
    return key + "\t" + value + "\t" + (origin == NO_NOTE ? NULL : note(origin));
  }
}
