package io.isochron.torture.history;

/** What a read asks of a table. Each says what the lines of its answer are. */
public sealed interface Query {
  /** The row of one key, if any. */
  record Point(long key) implements Query {}

  /** The rows of a closed range of keys, in order. */
  record Range(long from, long to) implements Query {}

  /** The rows that have one value, in order. An index serves it, when there is one. */
  record ByValue(long value) implements Query {}

  /** One line: the count of rows and the sum of their values. */
  record Totals() implements Query {}

  /** One line: the {@link Checksum} of all rows, worked out by the client. */
  record Scan() implements Query {}

  /** The same line, as CHECK TABLE gives it for one engine. */
  record Check() implements Query {}

  /** One line: the {@link Checksum} of the net changes after a delta, each with its sys_op. */
  record Changes(long after) implements Query {}

  /** Each version of one key, oldest first, followed by its sys_from and sys_to. */
  record Versions(long key) implements Query {}
}
