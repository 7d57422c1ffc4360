package io.isochron.feeds.ingest;

import io.isochron.client.Sql;
import io.isochron.client.wire.WireConnection;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far some of a topic's partitions have been applied. Each delta takes the next label of a
 * numbered series, and has the offsets as its fingerprint. A label commits at most once, so of two
 * writers that go on from the same offsets only one can.
 *
 * @param series what its labels begin with
 * @param number how many of them have committed
 * @param next for each partition from {@code firstPartition} on, the first offset not yet applied
 */
record Offsets(String series, long number, int firstPartition, List<Long> next) {
  /**
   * As many offsets as surely fit in a fingerprint. Further partitions have series of their own.
   */
  static final int PARTITIONS = 64;

  /**
   * Finds the last label of a series. With none, {@code earliest} is where its partitions begin.
   */
  static Offsets read(
      WireConnection connection, String stream, int firstPartition, List<Long> earliest)
      throws SQLException {
    String series = "ingest %s from partition %d #".formatted(stream, firstPartition);
    long found = 0;
    String fingerprint = "";
    for (long step = 1, missing = Long.MAX_VALUE; found + 1 < missing; step *= 2) {
      long tried = missing == Long.MAX_VALUE ? step : (found + missing) / 2;
      List<String> row = ofLabel(connection, "fingerprint", series + tried);
      if (row.isEmpty()) {
        missing = tried;
      } else {
        found = tried;
        fingerprint = row.getFirst();
      }
    }
    if (found == 0) {
      return new Offsets(series, 0, firstPartition, earliest);
    }
    if (!fingerprint.matches("\\d{1,18}(,\\d{1,18})*")) {
      throw SqlState.INVALID_PARAMETER.error(
          "the delta with the label \"%s\" was not made by ingest".formatted(series + found));
    }
    // A partition that was added since has had nothing applied.
    Stream<Long> stored = Stream.of(fingerprint.split(",", -1)).map(Long::valueOf);
    return new Offsets(
        series,
        found,
        firstPartition,
        Stream.concat(stored, Stream.generate(() -> 0L)).limit(earliest.size()).toList());
  }

  /** False if a recovery, a restore or a failover has lost the delta that stored them. */
  boolean areStored(WireConnection connection) throws SQLException {
    return number == 0
        || ofLabel(connection, "fingerprint", label()).stream()
            .anyMatch(stored -> (fingerprint() + ",").startsWith(stored + ","));
  }

  static int seriesOf(Line line) {
    return line.partition() / PARTITIONS;
  }

  /** These offsets once a delta has applied some lines, all of their own series. */
  Offsets after(List<Line> lines) {
    long[] moved = next.stream().mapToLong(Long::longValue).toArray();
    for (Line line : lines) {
      moved[line.partition() - firstPartition] = line.offset() + 1;
    }
    return followedBy(Arrays.stream(moved).boxed().toList());
  }

  Offsets followedBy(List<Long> others) {
    return new Offsets(series, number + 1, firstPartition, others);
  }

  /** For a line that these offsets have passed. */
  long deltaThatApplied(WireConnection connection, Line line) throws SQLException {
    long past = number;
    for (long before = 0, step = 1; before + 1 < past; step *= 2) {
      long tried = Math.max(past - step, (before + past) / 2);
      String[] then = ofLabel(connection, "fingerprint", series + tried).getFirst().split(",", -1);
      int place = line.partition() - firstPartition;
      if (place < then.length && Long.parseLong(then[place]) > line.offset()) {
        past = tried;
      } else {
        before = tried;
      }
    }
    return Long.parseLong(ofLabel(connection, "delta", series + past).getFirst());
  }

  /** A column of a label's delta; nothing if it has not committed. */
  static List<String> ofLabel(WireConnection connection, String column, String label)
      throws SQLException {
    return connection.run(
        "SELECT " + column + " FROM sys.deltas WHERE label = " + Sql.literal(label));
  }

  String label() {
    return series + number;
  }

  String fingerprint() {
    return next.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
