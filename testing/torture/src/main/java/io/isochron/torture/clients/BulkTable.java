package io.isochron.torture.clients;

import io.isochron.client.Sql;
import io.isochron.torture.history.Checksum;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a table with too many rows for the history must hold. It has one writer. */
final class BulkTable {
  /** The table at a delta, and how many keys the delta changed and deleted. */
  record Version(long previous, long delta, Checksum checksum, long changed, long deleted) {}

  final String name;
  final Shape shape;
  private long[] rows;
  private Version latest;

  BulkTable(String name, Shape shape, int keys, long created) {
    this.name = name;
    this.shape = shape;
    rows = new long[keys];
    latest = new Version(created, created, Checksum.EMPTY, 0, 0);
  }

  /** The seed of each key's row. */
  long[] rows() {
    return rows;
  }

  Version commit(long delta, long[] after) {
    Checksum checksum = latest.checksum();
    long changed = 0;
    long deleted = 0;
    for (int key = 0; key < rows.length; key++) {
      if (rows[key] != after[key]) {
        String was = rows[key] == Shape.ABSENT ? "" : shape.line(key, rows[key]);
        String is = after[key] == Shape.ABSENT ? "" : shape.line(key, after[key]);
        checksum = was.isEmpty() ? checksum : checksum.minus(was);
        checksum = is.isEmpty() ? checksum : checksum.plus(is);
        changed += was.equals(is) ? 0 : 1;
        deleted += is.isEmpty() ? 1 : 0;
      }
    }
    rows = after;
    latest = new Version(latest.delta(), delta, checksum, changed, deleted);
    return latest;
  }

  String where(int[] keys) {
    return IntStream.of(keys)
        .mapToObj(key -> Sql.literal(shape.key(key)))
        .collect(Collectors.joining(", ", " WHERE c0 IN (", ")"));
  }

  /** Looks up some distinct keys at the latest delta. */
  void checkLookups(Connection connection, int[] keys) throws SQLException {
    List<String> found = lines(connection, "SELECT * FROM " + name + where(keys));
    List<String> expected =
        IntStream.of(keys)
            .filter(key -> rows[key] != Shape.ABSENT)
            .mapToObj(key -> shape.line(key, rows[key]))
            .sorted()
            .toList();
    require(found.stream().sorted().toList(), expected, "a lookup", latest);
  }

  /** Has each engine give a version's checksum, and count its changes. */
  void check(Connection connection, Version version, List<String> engines) throws SQLException {
    Sql.run(connection, "SET engine = 'auto'");
    require(
        lines(connection, "CHECK TABLE %s AS OF DELTA %d".formatted(name, version.delta())).stream()
            .sorted()
            .toList(),
        engines.stream()
            .sorted()
            .map(it -> "%s\t%d\t%s\tt".formatted(it, version.delta(), version.checksum().line()))
            .toList(),
        "CHECK TABLE",
        version);
    String changes =
        "SELECT count(*), sum(sys_op) FROM changes('%s', %d, %d)"
            .formatted(name, version.previous(), version.delta());
    for (String engine : engines) {
      Sql.run(connection, "SET engine = " + Sql.literal(engine));
      require(
          lines(connection, changes),
          List.of(version.changed() + "\t" + version.deleted()),
          "changes() on " + engine,
          version);
    }
    Sql.run(connection, "SET engine = 'auto'");
  }

  private void require(List<String> found, List<String> expected, String what, Version version) {
    Broken.unless(
        found.equals(expected),
        "%s of %s at delta %d gave %s, not %s"
            .formatted(what, name, version.delta(), found, expected));
  }

  private static List<String> lines(Connection connection, String query) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet answer = statement.executeQuery(query)) {
      while (answer.next()) {
        lines.add(Reading.line(answer, 1));
      }
    }
    return lines;
  }
}
