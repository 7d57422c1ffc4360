package io.isochron.loader.load;

import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Dialect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to load.
 *
 * @param table as SQL would read it: in lower case, unless it is in double quotes; or {@link
 *     #TABLES}
 * @param files {@code -} is standard input; for one key in two files, the later file wins
 * @param label null for a new one
 * @param patience how long to retry while another write holds the table
 * @param streams how many connections send at once; 0 to go by the number of gateways
 * @param replace whether the table is to end up equal to the files
 * @param deltaBytes how much of the files goes into each of several deltas; 0 for one delta
 * @param checks must find no row in the tables as they would be
 * @param isDryRun whether it does everything but commit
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
    Packing packing,
    List<Check> checks,
    boolean isDryRun) {
  /** In place of a table: the only file is a folder, which has a folder for each table. */
  public static final String TABLES = "";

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

  /** One that has no checks, and is saved. */
  public Load(
      String table,
      List<Path> files,
      Dialect dialect,
      @Nullable String label,
      Duration patience,
      int streams,
      boolean replace,
      long deltaBytes,
      Packing packing) {
    this(
        table,
        files,
        dialect,
        label,
        patience,
        streams,
        replace,
        deltaBytes,
        packing,
        List.of(),
        false);
  }

  public Load {
    if (deltaBytes > 0 && (label == null || replace)) {
      throw SqlState.INVALID_PARAMETER.error(
          "--delta-size needs a --label to resume by, and cannot go with --replace");
    }
    if (deltaBytes > 0 && (isDryRun || table.equals(TABLES))) {
      throw SqlState.INVALID_PARAMETER.error(
          "--delta-size makes several deltas, and so cannot go with --dry-run or --tables");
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
    return new Load(
        table,
        files,
        dialect,
        label,
        patience,
        streams,
        replace,
        deltaBytes,
        packing,
        checks,
        isDryRun);
  }

  public Load withPacking(Packing packing) {
    return new Load(
        table,
        files,
        dialect,
        label,
        patience,
        streams,
        replace,
        deltaBytes,
        packing,
        checks,
        isDryRun);
  }

  public Load withFiles(List<Path> files) {
    return new Load(
        table,
        files,
        dialect,
        label,
        patience,
        streams,
        replace,
        deltaBytes,
        packing,
        checks,
        isDryRun);
  }

  public Load checkedBy(List<Check> checks, boolean isDryRun) {
    return new Load(
        table,
        files,
        dialect,
        label,
        patience,
        streams,
        replace,
        deltaBytes,
        packing,
        checks,
        isDryRun);
  }

  boolean hasSeveralTables() {
    return table.equals(TABLES);
  }
}
