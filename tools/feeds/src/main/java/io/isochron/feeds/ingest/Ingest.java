package io.isochron.feeds.ingest;

import static java.util.Objects.requireNonNullElse;

import io.isochron.client.Sql;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.KafkaTopic;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What to ingest.
 *
 * @param table as SQL would read it
 * @param columns those of a CSV record; none for all the table's
 * @param ignoresUnknown whether a field with no column is left out, and not refused
 * @param interval the longest that a record waits for others to share its delta
 * @param mostRecords in one delta
 * @param stopsAtEnd whether to return once the records that the topic had at the start are in
 */
public record Ingest(
    String table,
    KafkaTopic topic,
    Format format,
    List<String> columns,
    boolean ignoresUnknown,
    Connector connector,
    Duration interval,
    int mostRecords,
    List<Skip> skips,
    boolean stopsAtEnd) {
  /** What a record's value holds. */
  public enum Format {
    JSON,
    CSV,
    DEBEZIUM
  }

  /**
   * The settings of Debezium's that its records do not show, as far as the user has named them.
   *
   * @param sendsNulls whether a NULL comes as such, and never as its column's default
   * @param hasFlatArrays whether no array of the source has several dimensions
   * @param hasImmediateKeys whether the source's primary key is not deferrable
   * @param hasPlainIdentity whether its REPLICA IDENTITY is DEFAULT or FULL
   */
  public record Connector(
      @Nullable DecimalSpelling decimals,
      @Nullable ByteSpelling bytes,
      boolean sendsNulls,
      boolean hasFlatArrays,
      boolean hasImmediateKeys,
      boolean hasPlainIdentity) {}

  /** How Debezium writes bytes as a string. */
  public enum ByteSpelling {
    BASE64,
    HEX
  }

  /** How Debezium writes a decimal as a string, where no schema says. */
  public enum DecimalSpelling {
    BASE64,
    TEXT
  }

  /** Records to pass over, from one offset to another, both included. */
  public record Skip(int partition, long first, long last) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,9}):(\\d{1,18})(?:-(\\d{1,18}))?");

    public static Skip parse(String text) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()) {
        throw SqlState.INVALID_PARAMETER.error(
            "--skip takes PARTITION:OFFSET or PARTITION:FIRST-LAST, not " + text);
      }
      return new Skip(
          Integer.parseInt(parts.group(1)),
          Long.parseLong(parts.group(2)),
          Long.parseLong(requireNonNullElse(parts.group(3), parts.group(2))));
    }

    boolean covers(int inPartition, long offset) {
      return partition == inPartition && first <= offset && offset <= last;
    }
  }

  String sqlTable() {
    return Sql.table(Sql.tableName(table));
  }
}
