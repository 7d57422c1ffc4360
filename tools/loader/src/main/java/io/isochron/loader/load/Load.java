package io.isochron.loader.load;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Dialect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to load.
 *
 * @param table as SQL would read it: in lower case, unless it is in double quotes
 * @param files {@code -} is standard input; for one key in two files, the later file wins
 * @param label null for a new one
 * @param patience how long to retry while another write holds the table
 * @param streams how many connections send at once; 0 to go by the number of gateways
 * @param replace whether the table is to end up equal to the files
 * @param deltaBytes how much of the files goes into each of several deltas; 0 for one delta
 */
public record Load(
    String table,
    List<Path> files,
    Dialect dialect,
    @Nullable String label,
    Duration patience,
    int streams,
    boolean replace,
    long deltaBytes,
    Packing packing) {
  /** Whether the loader parses the rows itself, and sends them packed. */
  public enum Packing {
    AUTO,
    ALWAYS,
    NEVER
  }

  public Load(
      String table,
      List<Path> files,
      Dialect dialect,
      @Nullable String label,
      Duration patience,
      int streams,
      boolean replace,
      long deltaBytes) {
    this(table, files, dialect, label, patience, streams, replace, deltaBytes, Packing.AUTO);
  }

  public Load {
    if (deltaBytes > 0 && (label == null || replace)) {
      throw SqlState.INVALID_PARAMETER.error(
          "--delta-size needs a --label to resume by, and cannot go with --replace");
    }
  }

  /** Files without a header, under a new label, into a table that should be free. */
  public static Load of(String table, List<Path> files) {
    return of(table, List.of(), files);
  }

  /** The same for files with these columns. */
  public static Load of(String table, List<String> columns, List<Path> files) {
    return new Load(table, files, Dialect.of(false, columns), null, Duration.ZERO, 0, false, 0);
  }

  public Load labelled(String label) {
    return new Load(table, files, dialect, label, patience, streams, replace, deltaBytes, packing);
  }

  public Load withPacking(Packing packing) {
    return new Load(table, files, dialect, label, patience, streams, replace, deltaBytes, packing);
  }

  public Load withFiles(List<Path> files) {
    return new Load(table, files, dialect, label, patience, streams, replace, deltaBytes, packing);
  }

  String tableName() {
    return Sql.tableName(table);
  }
}
