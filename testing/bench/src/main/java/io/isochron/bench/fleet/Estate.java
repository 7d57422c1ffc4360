package io.isochron.bench.fleet;

import io.isochron.cli.kestrel.Key;
import io.isochron.cli.kestrel.Workload;
import io.isochron.client.Sql;
import io.isochron.core.batch.Shards;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Kestrel's tables. The first is the large one. The next nine are one delta large, so that ten can
 * be written at once. The rest fall away in size, and take the small commits.
 *
 * @param run makes its labels its own, since labels outlive their tables
 * @param sliceRows the most rows in one delta of the first load
 */
record Estate(long run, long seed, long rows, long deltaRows, long sliceRows, int tables) {
  static final int LARGE_TABLES = 10;
  static final String TOPIC = "estate";

  private static final long FEWEST_ROWS = 100;

  static Estate parse(String note) {
    long[] fields = Arrays.stream(note.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    return new Estate(fields[0], fields[1], fields[2], fields[3], fields[4], (int) fields[5]);
  }

  String note() {
    return "%d %d %d %d %d %d".formatted(run, seed, rows, deltaRows, sliceRows, tables);
  }

  Estate inRun(long other) {
    return new Estate(other, seed, rows, deltaRows, sliceRows, tables);
  }

  Workload workload(int table) {
    long rank = Math.max(1, table - LARGE_TABLES + 2);
    return workload(table, table == 0 ? rows : Math.max(FEWEST_ROWS, deltaRows / rank / rank));
  }

  /** A small commit adds the next shipment, so a table that took some is just a larger base. */
  Workload workload(int table, long baseRows) {
    Workload workload =
        new Workload(
            seed * 1_000_003 + table * 100_000L,
            baseRows,
            Math.min(baseRows, deltaRows),
            Key.BIGINT);
    return table == 0 ? workload : workload.named("kestrel_%02d".formatted(table));
  }

  /** A small table's shards are no smaller than those of a table of one delta, or it has one. */
  int shards(int table, int ofFirst) {
    long share = Shards.DEFAULT * workload(table).baseRows() / deltaRows;
    return table == 0 ? ofFirst : Integer.highestOneBit(Math.clamp(share, 1, Shards.DEFAULT));
  }

  List<Lines> slices(int table) {
    long all = workload(table).baseRows();
    return new Lines(0, all).split(Math.toIntExact(Math.ceilDiv(all, sliceRows)));
  }

  private String labelPrefix() {
    return "kestrel-" + run + "-";
  }

  String sliceLabel(int table, int slice) {
    return labelPrefix() + table + "-base-" + slice;
  }

  String versionLabel(int table, int version) {
    return version == 0
        ? sliceLabel(table, slices(table).size() - 1)
        : labelPrefix() + table + "-" + version;
  }

  static @Nullable Long deltaOf(String label, Link link) throws SQLException {
    String delta = link.value("SELECT delta FROM sys.deltas WHERE label = " + Sql.literal(label));
    return delta == null ? null : Long.valueOf(delta);
  }

  /** The delta of each version of a table that has committed. */
  List<Long> deltas(int table, Link link) throws SQLException {
    List<Long> deltas = new ArrayList<>();
    for (Long next; (next = deltaOf(versionLabel(table, deltas.size()), link)) != null; ) {
      deltas.add(next);
    }
    if (deltas.isEmpty()) {
      throw SqlState.INVALID_PARAMETER.error(
          "the first load of "
              + workload(table).table()
              + " is not complete; run the step `load` again");
    }
    return deltas;
  }
}
