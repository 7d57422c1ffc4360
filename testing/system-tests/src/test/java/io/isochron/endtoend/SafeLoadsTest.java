package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.client.Status;
import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Check;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import io.isochron.loader.watch.Watcher;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class SafeLoadsTest extends OnCluster {
  @TempDir Path folder;

  private Path file(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.writeString(folder.resolve(name), text);
  }

  private static Load of(String table, boolean replace, Path... files) {
    return new Load(table, List.of(files), Dialect.of(true), null, Duration.ZERO, 0, replace, 0);
  }

  private long run(Load load) throws SQLException {
    return Loader.load(cluster.connection(), load, _ -> {});
  }

  private List<String> lastDelta() throws SQLException {
    return first.rows("SELECT max(delta) FROM sys.deltas");
  }

  @Test
  void aLoadIsSavedOnlyIfItsChecksFindNoRowInTheTableAsItWouldBe() throws Exception {
    first.run(
        "CREATE TABLE charge (id INT PRIMARY KEY, amount INT, note TEXT) WITH (shards = 4)",
        "INSERT INTO charge VALUES (1, 5, 'old'), (2, 9000, 'old')");
    List<Check> checks =
        Check.read(
            file(
                "checks.sql",
                "SELECT id, amount FROM charge WHERE amount > 1000 ORDER BY id;\nSELECT count(*) FROM charge HAVING count(note) <> 2 -- kept"));
    List<String> before = lastDelta();

    Path cents =
        file(
            "cents.csv",
            "id,amount\n"
                + IntStream.range(3, 200)
                    .mapToObj(i -> i + ",5000\n")
                    .collect(Collectors.joining()));
    assertThatThrownBy(() -> run(of("charge", false, cents).checkedBy(checks, false)))
        .hasFieldOrPropertyWithValue("SQLState", "23514")
        .hasMessageContainingAll(
            "1 of 2 checks", "checks.sql, line 1", "id=2, amount=9000", "id=101,")
        .hasMessageNotContaining("id=102,");
    Load good = of("charge", false, file("good.csv", "id,amount\n2,90\n3,7\n")).labelled("good");
    assertThat(run(good.checkedBy(checks, true))).isZero();
    assertThatThrownBy(
            () ->
                run(
                    good.checkedBy(
                        Check.read(file("typo.sql", "\nSELECT amuont FROM charge")), false)))
        .hasMessageContaining("typo.sql, line 2");
    assertThatThrownBy(
            () ->
                run(
                    good.checkedBy(
                        Check.read(
                            file(
                                "sly.sql", "WITH x AS (SELECT 1) DELETE FROM charge RETURNING id")),
                        false)))
        .hasMessageContaining("sly.sql");
    Path blinding =
        file(
            "blinding.sql",
            "SELECT 1 WHERE set_config('delta', read_delta()::text, true) IS NULL;\nSELECT id FROM charge WHERE id = 3");
    assertThatThrownBy(() -> run(good.checkedBy(Check.read(blinding), false)))
        .hasMessageContainingAll("blinding.sql, line 1", "set_config");
    assertThat(lastDelta()).isEqualTo(before);

    run(good.checkedBy(checks, false));
    assertThat(second.rows("SELECT * FROM charge ORDER BY id"))
        .containsExactly("1,5,old", "2,90,old", "3,7,null");
  }

  @Test
  void severalTablesAreOneDeltaOrNone() throws Exception {
    first.run(
        "CREATE TABLE shipment (id INT PRIMARY KEY) WITH (shards = 2)",
        "CREATE TABLE invoice (id INT PRIMARY KEY, shipment INT REFERENCES shipment ON DELETE CASCADE) WITH (shards = 2)");
    file("batch/invoice/a.csv", "id,shipment\n10,1\n20,2\n");
    file("batch/Shipment/a.csv", "id\n1\n");
    Load batch = of(Load.TABLES, false, folder.resolve("batch")).labelled("batch");
    assertThatThrownBy(() -> run(batch.checkedBy(List.of(), true)))
        .hasFieldOrPropertyWithValue("SQLState", "23503");
    assertThatThrownBy(() -> run(batch)).hasFieldOrPropertyWithValue("SQLState", "23503");
    assertThat(first.rows("TABLE shipment")).isEmpty();

    Path late = file("batch/Shipment/b.csv", "id\n2\n");
    long delta = run(batch);
    assertThat(first.rows("SELECT sys_from FROM shipment UNION SELECT sys_from FROM invoice"))
        .containsExactly(Long.toString(delta));
    assertThat(run(batch)).isEqualTo(delta);
    Files.delete(late);
    assertThatThrownBy(() -> run(batch)).hasMessageContaining("with other input");

    Load replacing = of(Load.TABLES, true, folder.resolve("batch"));
    assertThatThrownBy(() -> run(replacing)).hasFieldOrPropertyWithValue("SQLState", "23503");
    file("batch/invoice/a.csv", "id,shipment\n10,1\n");
    run(replacing);
    assertThat(
            first.rows(
                "SELECT s.id, i.id FROM shipment s FULL JOIN invoice i ON i.shipment = s.id"))
        .containsExactly("1,10");

    file("batch/public.invoice/a.csv", "id,shipment\n");
    assertThatThrownBy(() -> run(replacing)).hasMessageContaining("mean one table");
    file("batch/stray.csv", "id\n3\n");
    assertThatThrownBy(() -> run(replacing)).hasMessageContaining("stray.csv is no folder");
  }

  @ParameterizedTest(name = "replacing: {0}")
  @ValueSource(booleans = {false, true})
  void aRefusalListsTheFirstHundredBadRowsOfEveryKind(boolean replace) throws Exception {
    first.run(
        "DROP TABLE IF EXISTS crate",
        "CREATE TABLE crate (id INT PRIMARY KEY, kg INT NOT NULL CHECK (kg > 0), code VARCHAR(3)) WITH (shards = 2)");
    List<String> bad = List.of("0,a", "heavy,a", ",a", "1,long", "1", "N/A,a");
    IntFunction<String> row =
        i -> i + "," + (i % 1000 == 0 ? bad.get(i / 1000 % bad.size()) : "1,a") + "\n";
    Path few =
        file(
            "few.csv",
            "id,kg,code\n" + IntStream.range(2, 6500).mapToObj(row).collect(Collectors.joining()));
    Path many =
        file(
            "many.csv",
            "id,kg,code\n"
                + IntStream.range(2, 200_000).mapToObj(row).collect(Collectors.joining()));

    List<String> wanted = new ArrayList<>();
    IntStream.rangeClosed(1, 6).forEach(i -> wanted.add("few.csv, line " + i * 1000));
    assertThat(placesIn(catchThrowable(() -> run(of("crate", replace, few))))).isEqualTo(wanted);
    IntStream.rangeClosed(1, 94).forEach(i -> wanted.add("many.csv, line " + i * 1000));
    assertThat(placesIn(catchThrowable(() -> run(of("crate", replace, few, many)))))
        .isEqualTo(wanted);
    assertThat(first.rows("TABLE crate")).isEmpty();
  }

  @Test
  void aLateLoadChangesNoNewerRowInAnyEngineUnlessItReplacesTheTable() throws Exception {
    first.run(
        "CREATE TABLE parcel (id INT PRIMARY KEY, seen INT, state TEXT) WITH (newer_by = 'seen', shards = 2)");
    IntFunction<String> csv =
        seen ->
            "id,seen,state\n"
                + IntStream.range(0, 400_000)
                    .mapToObj(
                        i ->
                            i
                                + ","
                                + (i % 4 == 0 ? 2 : seen)
                                + ",state "
                                + seen
                                + " "
                                + i * 7919L
                                + "\n")
                    .collect(Collectors.joining());
    long newer = run(of("parcel", false, file("3.csv", csv.apply(3))));
    Path late = file("1.csv", csv.apply(1));
    List<String> notes = new ArrayList<>();
    long retry = Loader.load(cluster.connection(), of("parcel", false, late), notes::add);

    assertThat(notes).anyMatch(it -> it.startsWith("300000 upserts are left out"));
    assertThat(first.rows("SELECT row_count, left_out FROM sys.deltas WHERE delta = " + retry))
        .containsExactly("100000,300000");
    for (String engine : List.of("row", "column", "memory", "analytic")) {
      second.run("SET engine = '" + engine + "'");
      assertThat(
              second.rows(
                  "SELECT left(state, 7), sys_from FROM parcel WHERE id IN (4, 5) ORDER BY id"))
          .containsExactly("state 1," + retry, "state 3," + newer);
      assertThat(
              second.rows(
                  "SELECT left(state, 7), sys_from, count(*) FROM parcel GROUP BY 1, 2 ORDER BY 1"))
          .containsExactly("state 1," + retry + ",100000", "state 3," + newer + ",300000");
    }
    run(of("parcel", true, late));
    assertThat(first.rows("SELECT max(seen) FROM parcel")).containsExactly("2");
  }

  @Test
  void oneCopyMayHaveMoreKeysThanItsGatewayCanRemember() throws Exception {
    first.run(
        "CREATE TABLE scan (id TEXT PRIMARY KEY, seen INT) WITH (newer_by = 'seen', shards = 2)");
    String padding = "x".repeat(400);
    Path rows = folder.resolve("scans.csv");
    Files.write(
        rows,
        IntStream.range(0, 300_000)
            .mapToObj(i -> i % 150_000 + padding + "," + (i < 150_000 ? 5 : 4 + i % 2 * 2))
            .toList());
    try (Connection connection = cluster.connection().connect(0);
        InputStream in = Files.newInputStream(rows)) {
      assertThat(
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY scan FROM STDIN (FORMAT csv)", in))
          .isEqualTo(225_000);
    }
    assertThat(first.rows("SELECT seen, count(*) FROM scan GROUP BY 1 ORDER BY 1"))
        .containsExactly("5,75000", "6,75000");
  }

  @Test
  void statusWarnsForAsLongAsABadFileStopsAWatchedFolder() throws Exception {
    first.run("CREATE TABLE pallet (id INT PRIMARY KEY, kg INT) WITH (shards = 2)");
    file("incoming/1.csv", "id,kg\n1,-1\n2,2\n");
    List<Check> checks = Check.read(file("light.sql", "SELECT id FROM pallet WHERE kg < 0"));
    Watcher watcher =
        new Watcher(
            cluster::connection,
            folder.resolve("incoming"),
            of("pallet", false).checkedBy(checks, false),
            true,
            _ -> {},
            _ -> {});
    Thread thread =
        Thread.ofPlatform()
            .start(
                new FutureTask<>(
                    () -> {
                      watcher.run();
                      return true;
                    }));
    try {
      while (!status().contains("WARNING: The feed of pallet has stopped")) {
        Thread.sleep(50);
      }
      Path error = folder.resolve("incoming/_failed/1.csv.error");
      assertThat(error).content().contains("id=1");
      Files.delete(error);
      while (status().contains("feed of pallet")) {
        Thread.sleep(50);
      }
    } finally {
      thread.interrupt();
      thread.join();
    }
  }

  private String status() throws SQLException {
    StringWriter text = new StringWriter();
    try (Connection connection = cluster.connection().connect(1)) {
      Status.print(connection, new PrintWriter(text, true));
    }
    return text.toString();
  }

  private static List<String> placesIn(Throwable refusal) {
    return Pattern.compile("\\w+\\.csv, line \\d+")
        .matcher(refusal.getMessage())
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
