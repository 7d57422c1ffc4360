package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.isochron.client.ConnectionSettings;
import io.isochron.endtoend.FaultyGateway.Fault;
import io.isochron.loader.export.Export;
import io.isochron.loader.input.Dialect;
import io.isochron.loader.load.Load;
import io.isochron.loader.load.Loader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoadingTest extends OnCluster {
  private static final String EVERY_TYPE =
      """
      (id BIGINT, "Odd, ""name"" " TEXT, flag BOOLEAN, small SMALLINT, whole INTEGER, price DECIMAL(18,3),
       wide DECIMAL(38,10), ratio DOUBLE PRECISION, code VARCHAR(5), due DATE, seen TIMESTAMP, sent TIMESTAMPTZ,
       token UUID, blob BYTEA, PRIMARY KEY (code, id))""";
  private static final String EXTREMES =
      """
      1,,,,,,,,"",,,,,
      -9223372036854775808," a,""b""\r
      \\.\t\\N ",t,-32768,-2147483648,-999999999999999.999,-9999999999999999999999999999.9999999999,-0,\uD83D\uDE00,4714-11-24 BC,4714-11-24 00:00:00 BC,0001-01-01 00:00:00+00 BC,00000000-0000-0000-0000-000000000000,\\x
      9223372036854775807,"",f,32767,2147483647,1.234,9999999999999999999999999999.9999999999,NaN, x ,5874897-12-31,294246-12-31 23:59:59.999999,2027-03-04 05:06:07.000008+05:30,ffffffff-ffff-ffff-ffff-ffffffffffff,\\x00ff0a
      4,NULL,f,0,0,0,0,4.9e-324,id,0044-03-15 BC,1969-12-31 23:59:59.5,1970-01-01 00:00:00Z,,
      5,\uFEFF,t,1,1,1,-1.5,-Infinity,id,0099-01-01,10000-01-01 00:00:00,,,
      """;

  private long load(String table, boolean replace, Path... files) throws SQLException {
    return Loader.load(
        cluster.connection(),
        new Load(table, List.of(files), Dialect.of(true), null, Duration.ZERO, 0, replace, 0),
        _ -> {});
  }

  private Set<String> checksums(String table) throws SQLException {
    return first.rows("CHECK TABLE " + table).stream()
        .map(row -> row.split(",", 3)[2])
        .collect(Collectors.toSet());
  }

  @Test
  void replacingATableChangesNoRowThatItsFileHas(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("depots.csv"), "id,parent\n2,1\n3,\n");
    Path pruned = Files.writeString(folder.resolve("pruned.csv"), "id,parent\n3,\n");
    for (String action : List.of("CASCADE", "SET NULL")) {
      first.run(
          "CREATE TABLE depot (id INT PRIMARY KEY, parent INT REFERENCES depot ON DELETE %s) WITH (shards = 2)"
              .formatted(action),
          "CREATE TABLE dock (depot INT PRIMARY KEY REFERENCES depot ON DELETE CASCADE) WITH (shards = 2)",
          "INSERT INTO depot VALUES (1, NULL), (2, 1), (3, NULL); INSERT INTO dock VALUES (1), (3)");
      assertThatThrownBy(() -> load("depot", true, file))
          .hasFieldOrPropertyWithValue("SQLState", "23503");
      load("depot", true, pruned);
      assertThat(first.rows("TABLE dock")).containsExactly("3");
      first.run("DROP TABLE dock, depot");
    }
  }

  @Test
  void aLabelPassesOnlyForTheTableThatItLoaded(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("rates.csv"), "1,10\n");
    Callable<Long> monday =
        () ->
            Loader.load(
                cluster.connection(), Load.of("tariff", List.of(file)).labelled("tariff"), _ -> {});
    String swap =
        "ALTER TABLE tariff RENAME TO swapped; ALTER TABLE next_tariff RENAME TO tariff; ALTER TABLE swapped RENAME TO next_tariff";
    first.run(
        "CREATE TABLE tariff (zone INT PRIMARY KEY, rate INT) WITH (shards = 2)",
        "CREATE TABLE next_tariff (zone INT PRIMARY KEY, rate INT) WITH (shards = 2)");
    long delta = monday.call();
    first.run(swap);
    assertThatThrownBy(monday::call).hasMessageContaining("another table");
    first.run(swap, "ALTER TABLE tariff ALTER rate TYPE TEXT");
    assertThat(monday.call()).isEqualTo(delta);
  }

  @Test
  void soDoesOneWhoseFingerprintHasOnlyTheTablesName(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("tolls.csv"), "1,10\n");
    Callable<Long> repeat =
        () ->
            Loader.load(
                cluster.connection(), Load.of("toll", List.of(file)).labelled("toll"), _ -> {});
    first.run(
        "CREATE TABLE toll (zone INT PRIMARY KEY, rate INT) WITH (shards = 2)",
        "CREATE TABLE next_toll (zone INT PRIMARY KEY, rate INT) WITH (shards = 2)");
    // As the release of format 3 loads that file.
    long delta =
        first.commit(
            "SET LOCAL label = 'toll'; SET LOCAL fingerprint = '49ccf08eb0c20265b23e2ab672bc1f37'; INSERT INTO toll VALUES (1, 10)");
    assertThat(repeat.call()).isEqualTo(delta);
    first.run("ALTER TABLE toll RENAME TO old_toll; ALTER TABLE next_toll RENAME TO toll");
    assertThatThrownBy(repeat::call).hasMessageContaining("another table");
  }

  @Test
  void aLoadStaysWithItsTableWhenItsNameComesToMeanAnother(@TempDir Path folder) throws Exception {
    Path file =
        Files.writeString(folder.resolve("parcels.csv"), "Parcels of today\n\nid,weight\n1,2.5\n");
    String own = first.rows("SELECT current_user").getFirst();
    String columns = " (id INT PRIMARY KEY, weight DECIMAL(4,1)) WITH (shards = 2)";
    first.run("CREATE TABLE parcel" + columns, "CREATE SCHEMA " + own);
    try {
      // A note on how the file is read comes once the table is taken, and before any row is sent.
      Loader.load(
          cluster.connection(),
          new Load("parcel", List.of(file), Dialect.of(true), null, Duration.ZERO, 0, false, 0),
          _ ->
              assertThatCode(
                      () -> second.run("CREATE TABLE IF NOT EXISTS " + own + ".parcel" + columns))
                  .doesNotThrowAnyException());
      assertThat(first.rows("TABLE " + own + ".parcel")).isEmpty();
      assertThat(first.rows("TABLE public.parcel")).containsExactly("1,2.5");
    } finally {
      first.run("DROP SCHEMA " + own + " CASCADE");
    }
  }

  @Test
  void anExportOfAnOldDeltaLoadsBackToTheSameChecksumInEveryFormat(@TempDir Path folder)
      throws Exception {
    first.run("CREATE TABLE typed " + EVERY_TYPE);
    first.copyIn("typed", EXTREMES);
    long delta = first.number("SELECT last_commit_delta()");
    Set<String> expected = checksums("typed");
    first.run("DELETE FROM typed WHERE id = 4", "ALTER TABLE typed DROP COLUMN flag");

    for (String ending : List.of("csv", "gz", "zst", "parquet")) {
      Path file = folder.resolve("typed." + ending);
      assertThat(
              new Export("typed", String.valueOf(delta), Export.Format.ofName(file), 3, false)
                  .to(file, cluster.connection()))
          .isEqualTo(delta);
      first.run("CREATE TABLE from_" + ending + " " + EVERY_TYPE);
      load("from_" + ending, false, file);
      assertThat(checksums("from_" + ending)).as(ending).isEqualTo(expected);
      long unchanged = load("from_" + ending, true, file);
      assertThat(first.number("SELECT row_count FROM sys.deltas WHERE delta = " + unchanged))
          .isZero();
    }
  }

  @Test
  void paddedLooseAndNestedValuesLoadBackAsTheyWereExported(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE more " + MoreTypes.COLUMNS, "INSERT INTO more " + MoreTypes.VALUES);
    for (String ending : List.of("csv", "parquet")) {
      Path file = folder.resolve("more." + ending);
      new Export("more", "latest", Export.Format.ofName(file), 2, false)
          .to(file, cluster.connection());
      first.run("CREATE TABLE more_" + ending + MoreTypes.COLUMNS);
      load("more_" + ending, false, file);
      assertThat(first.rows("TABLE more_" + ending))
          .containsExactlyInAnyOrderElementsOf(first.rows("TABLE more"));
      long unchanged = load("more_" + ending, true, file);
      assertThat(first.number("SELECT row_count FROM sys.deltas WHERE delta = " + unchanged))
          .isZero();
    }
  }

  @Test
  void anExportForASpreadsheetHasNothingThatItWouldRunOrRound(@TempDir Path folder)
      throws Exception {
    first.run(
        "CREATE TABLE sheet (id BIGINT PRIMARY KEY, \"=note\" TEXT, price DECIMAL(6,2))",
        "UPSERT INTO sheet VALUES (1, '=SUM(A1:A9)', -1.5), (2, '007', NULL), (3, '', 0), (4, NULL, 0), (340123450000000001, 'a=b', 1)");
    Path file = folder.resolve("sheet.csv");
    new Export("sheet", "latest", Export.Format.CSV, 1, true).to(file, cluster.connection());
    assertThat(Files.readAllLines(file))
        .containsExactlyInAnyOrder(
            "\uFEFFid,'=note,price",
            "1,'=SUM(A1:A9),-1.50",
            "2,'007,",
            "3,\"\",0.00",
            "4,,0.00",
            "'340123450000000001,a=b,1.00");
  }

  @Test
  void aParquetFileOfUsualValuesLoadsByColumnsToTheSameChecksum(@TempDir Path folder)
      throws Exception {
    String columns =
        " (id BIGINT PRIMARY KEY, price DECIMAL(12,2), ratio DOUBLE PRECISION, flag BOOLEAN, due DATE, note TEXT)";
    first.run(
        "CREATE TABLE usual" + columns,
        "CREATE TABLE by_columns" + columns,
        "UPSERT INTO usual SELECT g, nullif(g % 7, 0) * -1.25, nullif(g % 5, 0) / 3.0, nullif(g % 3, 0) = 1,"
            + " DATE '2027-01-01' + CAST(nullif(g % 11, 0) AS INTEGER), md5(CAST(nullif(g % 5000, 0) AS TEXT)) FROM generate_series(1, 200000) g");
    Path file = folder.resolve("usual.parquet");
    new Export("usual", "latest", Export.Format.ofName(file), 3, false)
        .to(file, cluster.connection());

    load("by_columns", false, file);
    assertThat(checksums("by_columns")).isEqualTo(checksums("usual"));
  }

  @Test
  void aFailedExportLeavesTheOldFile(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("kept.csv"), "old");
    assertThatThrownBy(
            () ->
                new Export("absent", "latest", Export.Format.CSV, 2, false)
                    .to(file, cluster.connection()))
        .hasMessageContaining("absent");
    assertThat(folder.toFile().list()).containsExactly("kept.csv");
    assertThat(file).hasContent("old");
  }

  @Test
  void anExportAndItsNameAreSynced(@TempDir Path folder, @TempDir Path scratch) throws Exception {
    first.run("CREATE TABLE synced (id BIGINT PRIMARY KEY)");
    Path events = scratch.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new Export("synced", "latest", Export.Format.CSV, 1, false)
          .to(folder.resolve("a.csv"), cluster.connection());
      recording.stop();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events)).hasSize(2);
  }

  @Test
  void replaceStoresOnlyTheDifferences(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE feed (note TEXT, id BIGINT PRIMARY KEY, price DECIMAL(6,2) NOT NULL)");
    long before =
        first.commit(
            "UPSERT INTO feed VALUES ('same', 1, 1.5), ('old', 2, 2), ('gone', 3, 3), (NULL, 4, 4)");
    Path early =
        Files.writeString(
            folder.resolve("a.csv"), "id,price,note\n1,9,overruled\n2,2,new\n4,4,\"\"\n");
    Path late =
        Files.writeString(folder.resolve("b.csv"), "Note;ID;Price\nsame;01;1,50\nadded;5;5\n");
    long after = load("feed", true, early, late);
    assertThat(
            first.rows(
                "SELECT id, sys_op FROM changes('feed', %d, %d) ORDER BY id"
                    .formatted(before, after)))
        .containsExactly("2,0", "3,1", "4,0", "5,0");
    assertThat(
            second.rowsOfEveryEngine(
                "SELECT id, note, sys_from - %d FROM feed ORDER BY id".formatted(before)))
        .containsExactly("1,same,0", "2,new,1", "4,,1", "5,added,1");

    Files.writeString(late, "");
    assertThatThrownBy(() -> load("feed", true, late)).hasMessageContaining("b.csv is empty");
    Files.writeString(late, "id,price\n1,1\n");
    assertThatThrownBy(() -> load("feed", true, late)).hasMessageContaining("exactly the table's");
    Files.writeString(late, "id,price,note\n1,1,a\n2,,b\n");
    assertThatThrownBy(() -> load("feed", true, late))
        .hasMessageContaining("b.csv, line 3, column price");
    Files.writeString(late, "id,price,note\n1,1,a\n2,2," + "x".repeat(9 << 20) + "\n");
    assertThatThrownBy(() -> load("feed", true, late))
        .hasMessageContaining("b.csv, line 3, column note");
  }

  @Test
  void theLastRowOfAKeyWinsAcrossPiecesAndFilesAndABadOneIsNamed(@TempDir Path folder)
      throws Exception {
    first.run("CREATE TABLE ordered (id BIGINT PRIMARY KEY, place INTEGER, filler TEXT)");
    String filler = "x".repeat(500);
    String rows =
        IntStream.range(0, 40_000)
            .mapToObj(row -> row % 10_000 + "," + row / 10_000 + "," + filler + "\n")
            .collect(Collectors.joining());
    List<Path> files =
        new ArrayList<>(
            List.of(Files.writeString(folder.resolve("big.csv"), "id,place,filler\n" + rows)));
    for (int place = 4; place < 30; place++) {
      String text =
          place % 9 == 0
              ? "place,id,filler\n%1$d,0,\n%1$d,-%1$d,\n"
              : "id,place,filler\n0,%1$d,\n-%1$d,%1$d,\n";
      files.add(Files.writeString(folder.resolve(place + ".csv"), text.formatted(place)));
    }
    load("ordered", false, files.toArray(Path[]::new));
    assertThat(
            second.rowsOfEveryEngine(
                "SELECT place, count(*) FROM ordered WHERE id >= 0 GROUP BY place ORDER BY place"))
        .containsExactly("3,9999", "29,1");

    Path bad =
        Files.writeString(
            folder.resolve("bad.csv"),
            "Title\nid,place,filler\n0,0,\"two\nlines\"\n\n" + rows + "1,9999999999,\n");
    assertThatThrownBy(() -> load("ordered", false, bad))
        .hasMessageContaining("bad.csv, line 40006, column place: ");
    assertThat(first.rows("SELECT place FROM ordered WHERE id = 0")).containsExactly("29");
  }

  @Test
  void columnsThatTheFilesLeaveOutKeepTheirValues(@TempDir Path folder) throws Exception {
    first.run(
        "CREATE TABLE partly (id BIGINT PRIMARY KEY, n INTEGER, note TEXT DEFAULT 'new')",
        "UPSERT INTO partly VALUES (1, 0, 'kept')");
    Path early = Files.writeString(folder.resolve("a.csv"), "id,n\n1,1\n2,1");
    Path late = Files.writeString(folder.resolve("b.csv"), "id,n\r\n2,2\r\n");
    load("partly", false, early);
    load("partly", false, early, late);
    assertThat(second.rowsOfEveryEngine("SELECT * FROM partly ORDER BY id"))
        .containsExactly("1,1,kept", "2,2,new");
    Files.writeString(late, "id,n\n3,3\n,4\n");
    assertThatThrownBy(() -> load("partly", false, early, late))
        .hasMessageContaining("b.csv, line 3, column id");
  }

  @Test
  void aLoadInSeveralDeltasGoesOnWhereItStopped(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE huge (id BIGINT PRIMARY KEY)");
    List<Path> files = new ArrayList<>();
    for (String row : List.of("1", "2", "3", "x", "5")) {
      files.add(Files.writeString(folder.resolve(row), row + "\n"));
    }
    Load load = new Load("huge", files, Dialect.of(false), "huge", Duration.ZERO, 0, false, 4);
    assertThatThrownBy(() -> Loader.load(cluster.connection(), load, _ -> {}))
        .hasMessageContaining("The 2 files before it are saved");
    Files.writeString(files.get(3), "4\n");
    Loader.load(cluster.connection(), load, _ -> {});
    assertThat(
            first.rows(
                "SELECT label, row_count FROM sys.deltas WHERE label LIKE 'huge%' ORDER BY delta"))
        .containsExactly("huge/1,2", "huge/2,2", "huge/3,1");
  }

  @Test
  void aLabelLoadsOnceWithAndWithoutADeltaSize(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE once (id BIGINT PRIMARY KEY)");
    Load whole = Load.of("once", List.of(Files.writeString(folder.resolve("a"), "1\n")));
    Load inParts = new Load("once", whole.files(), whole.dialect(), "", Duration.ZERO, 0, false, 4);
    load(cluster.connection(), whole.labelled("whole first"));
    load(cluster.connection(), inParts.labelled("parts first"));
    first.run("DELETE FROM once");

    for (Load again : List.of(inParts.labelled("whole first"), whole.labelled("parts first"))) {
      assertThatThrownBy(() -> load(cluster.connection(), again))
          .hasMessageContaining("--delta-size");
    }
    assertThat(first.rows("SELECT * FROM once")).isEmpty();
  }

  @Test
  void aLabelIsFreeAfterOneThatOnlyLooksLikeItsFirstPart(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE yearly (id BIGINT PRIMARY KEY)");
    Path january = Files.writeString(folder.resolve("a"), "1\n");
    Path february = Files.writeString(folder.resolve("b"), "2\n");
    load(cluster.connection(), Load.of("yearly", List.of(january)).labelled("2027/1"));
    load(cluster.connection(), Load.of("yearly", List.of(january, february)).labelled("2027"));
    assertThat(first.rows("SELECT * FROM yearly ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void aPlainFilesDoubtfulTimeIsRefusedWithItsLine(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE clocked (sent TIMESTAMPTZ PRIMARY KEY)");
    Path file =
        Files.writeString(folder.resolve("a"), "2027-10-31 01:30:00\n2027-10-31 02:30:00\n");
    ZoneId oslo = ZoneId.of("Europe/Oslo");
    Dialect dialect =
        new Dialect(false, List.of(), 0, UTF_8, null, null, null, null, null, null, oslo, false);
    Load load = new Load("clocked", List.of(file), dialect, null, Duration.ZERO, 0, false, 0);
    assertThatThrownBy(() -> load(cluster.connection(), load))
        .hasMessageContainingAll("line 2", "twice");
  }

  @Test
  void anExportOfAViewIsRefusedAsThat(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE shown (id BIGINT PRIMARY KEY)");
    String before = String.valueOf(first.commit("INSERT INTO shown VALUES (7)"));
    first.run("DROP TABLE shown", "CREATE VIEW shown AS SELECT 1 AS one");
    assertThatThrownBy(
            () ->
                new Export("shown", "latest", Export.Format.CSV, 2, false)
                    .to(folder.resolve("a.csv"), cluster.connection()))
        .hasMessageContaining("is a view");
    assertThat(folder).isEmptyDirectory();

    new Export("shown", before, Export.Format.CSV, 2, false)
        .to(folder.resolve("a.csv"), cluster.connection());
    assertThat(folder.resolve("a.csv")).hasContent("id\n7");
  }

  private long load(ConnectionSettings settings, Load load) throws SQLException {
    return Loader.load(settings, load, _ -> {});
  }

  private String stateOf(ConnectionSettings settings, Load load) {
    return catchThrowableOfType(SQLException.class, () -> load(settings, load)).getSQLState();
  }

  @Test
  void aLabelDoesNotPassForAnotherTableOfTheSameName(@TempDir Path folder) throws Exception {
    String create = "CREATE TABLE remade (id BIGINT PRIMARY KEY)";
    Load load =
        Load.of("remade", List.of(Files.writeString(folder.resolve("a"), "1\n"))).labelled("made");
    first.run(create);
    long delta = load(cluster.connection(), load);
    long later = first.commit("UPSERT INTO remade VALUES (2)");
    first.run("ALTER TABLE remade TRUNCATE HISTORY BEFORE DELTA " + later);
    assertThat(load(cluster.connection(), load)).isEqualTo(delta);

    first.run("DROP TABLE remade");
    assertThatThrownBy(() -> load(cluster.connection(), load)).hasMessageContaining("dropped");
    first.run(create);
    assertThatThrownBy(() -> load(cluster.connection(), load)).hasMessageContaining("dropped");
  }

  @Test
  void aRerunThatCannotLookItsLabelUpSaysThatTheOutcomeIsUnknown(@TempDir Path folder)
      throws Exception {
    first.run("CREATE TABLE rerun (id BIGINT PRIMARY KEY)");
    Load load = Load.of("rerun", List.of(Files.writeString(folder.resolve("a"), "1\n")));
    long delta = load(cluster.connection(), load.labelled("saved"));
    ConnectionSettings gone;
    try (FaultyGateway gateway = new FaultyGateway(cluster.connection(), Fault.IS_CUT_OFF, "")) {
      gone = gateway.alone();
      assertThat(stateOf(gone, load.labelled("saved"))).isEqualTo("40003");
      assertThat(stateOf(gone, load)).isEqualTo("55000");
    }
    assertThat(stateOf(gone, load.labelled("saved"))).isEqualTo("40003");
    assertThat(stateOf(gone, load)).startsWith("08");

    first.run("BEGIN", "SET LOCAL label = 'open'", "LOCK TABLE rerun");
    assertThat(stateOf(cluster.connection(), load.labelled("open"))).isEqualTo("40003");
    assertThat(stateOf(cluster.connection(), load.labelled("new"))).isEqualTo("55P03");
    assertThat(load(cluster.connection(), load.labelled("saved"))).isEqualTo(delta);
  }

  @Test
  void aNameIsFoldedAsSqlFoldsIt(@TempDir Path folder) throws Exception {
    first.run(
        "CREATE TABLE \u00C5L (id BIGINT PRIMARY KEY)",
        "CREATE TABLE \u00E5L (id BIGINT PRIMARY KEY)");
    load("\u00C5L", true, Files.writeString(folder.resolve("a"), "id\n1\n"));
    assertThat(first.rows("TABLE \u00C5L")).containsExactly("1");
    assertThat(first.rows("TABLE \u00E5L")).isEmpty();
  }

  @Test
  void aNameMayHaveASchemaOrADot(@TempDir Path folder) throws Exception {
    first.run(
        "CREATE SCHEMA depot",
        "CREATE TABLE bays (other TEXT PRIMARY KEY)",
        "CREATE TABLE depot.bays (id BIGINT PRIMARY KEY, n INT NOT NULL)",
        "CREATE TABLE \"v1.bays\" (id BIGINT PRIMARY KEY, n INT NOT NULL)");
    Path file = folder.resolve("a.csv");
    for (String table : List.of("Depot.\"bays\"", "\"v1.bays\"")) {
      load(table, false, Files.writeString(file, "id,n\n1,1\n2,2\n"));
      load(table, true, Files.writeString(file, "id,n\n2,3\n"));
      assertThat(first.rows("TABLE " + table)).containsExactly("2,3");
      Files.writeString(file, "id,n\n1,1\n2,\n");
      assertThatThrownBy(() -> load(table, false, file)).hasMessageContaining("a.csv, line 3");
    }
  }

  @Test
  void namesMayHaveLineBreaks(@TempDir Path folder) throws Exception {
    String name = "\"net\r\n\\000A \"\"kg\"\"\"";
    first.run("CREATE TABLE %1$s (id BIGINT PRIMARY KEY, %1$s INTEGER)".formatted(name));
    String text = "id," + name + "\n1,2\n";
    load(name, true, Files.writeString(folder.resolve("a"), text));
    Path file = folder.resolve("b");
    new Export(name, "latest", Export.Format.CSV, 2, false).to(file, cluster.connection());
    assertThat(Files.readString(file)).isEqualTo(text);
  }

  @ParameterizedTest
  @EnumSource
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLoadGoesRoundAFaultyGateway(Fault fault, @TempDir Path folder) throws Exception {
    String table = "loaded_" + fault;
    first.run(
        "CREATE TABLE " + table + " (id BIGINT PRIMARY KEY)",
        "UPSERT INTO " + table + " VALUES (1)");
    List<Path> files = List.of(Files.writeString(folder.resolve("a"), "2\n"));
    try (FaultyGateway gateway = new FaultyGateway(cluster.connection(), fault, "COPY")) {
      load(
          gateway.withSoundOne(),
          new Load(table, files, Dialect.of(false), null, Duration.ZERO, 0, true, 0));
      assertThat(gateway.wentWrong()).isTrue();
    }
    assertThat(first.rows("TABLE " + table)).containsExactly("2");
  }

  @ParameterizedTest
  @EnumSource
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anExportGoesRoundAFaultyGateway(Fault fault, @TempDir Path folder) throws Exception {
    String table = "exported_" + fault;
    first.run(
        "CREATE TABLE " + table + " (id BIGINT PRIMARY KEY)",
        "UPSERT INTO " + table + " SELECT g FROM generate_series(1, 1000) g");
    Path file = folder.resolve("a");
    try (FaultyGateway gateway = new FaultyGateway(cluster.connection(), fault, "COPY")) {
      new Export(table, "latest", Export.Format.CSV, 8, false).to(file, gateway.withSoundOne());
      assertThat(gateway.wentWrong()).isTrue();
    }
    assertThat(Files.readAllLines(file)).startsWith("id").hasSize(1001).doesNotHaveDuplicates();
  }

  @Test
  void anExportLeavesNoSettingToAPoolsNextClient(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE pooled (id BIGINT PRIMARY KEY)", "INSERT INTO pooled VALUES (1)");
    for (String lasting : List.of("SET delta", "SET TimeZone")) {
      try (var gateway = new FaultyGateway(cluster.connection(), Fault.HOLDS, lasting)) {
        gateway.release();
        new Export("pooled", "latest", Export.Format.CSV, 2, false)
            .to(folder.resolve("a"), gateway.alone());
        assertThat(gateway.wentWrong()).isFalse();
      }
    }
    assertThat(Files.readAllLines(folder.resolve("a"))).containsExactly("id", "1");
  }

  @Test
  void aRandomLoadIsTheSameInOnePartAsInManyAndItsExportLoadsBackEqual(@TempDir Path folder)
      throws Exception {
    long firstSeed = Long.getLong("seed", 1);
    int saved = 0;
    for (long seed = firstSeed; seed < firstSeed + Integer.getInteger("rounds", 4); seed++) {
      Random random = new Random(new SplittableRandom(seed).nextLong());
      RandomLoad table = new RandomLoad(random, (int) (seed % 4));
      first.run(table.create("in_one"), table.create("in_many"));
      for (int round = 0; round < 3; round++) {
        List<String> lines = table.lines(round);
        List<Path> parts = new ArrayList<>();
        for (int from = 1, to; from < lines.size(); from = to) {
          to = Math.min(lines.size(), from + 1 + random.nextInt(12));
          List<String> part = new ArrayList<>(lines.subList(from, to));
          part.addFirst(lines.getFirst());
          parts.add(Files.write(folder.resolve(from + ".csv"), part));
        }
        Load.Packing packing = random.nextBoolean() ? Load.Packing.ALWAYS : Load.Packing.NEVER;
        String outcome =
            outcomeOf(
                asWritten("in_one", List.of(Files.write(folder.resolve("all.csv"), lines)), 1));
        assertThat(outcomeOf(asWritten("in_many", parts, 4).withPacking(packing)))
            .as("-Dseed=%d", seed)
            .isEqualTo(outcome)
            .isIn("saved", "breaks a constraint");
        assertThat(first.copyOut(table.contents("in_many")))
            .as("-Dseed=%d", seed)
            .isEqualTo(first.copyOut(table.contents("in_one")));
        saved += outcome.equals("saved") ? 1 : 0;
      }
      for (String name : List.of("back.csv", "back.parquet")) {
        Path file = folder.resolve(name);
        new Export("in_many", "latest", Export.Format.ofName(file), 2, false)
            .to(file, cluster.connection());
        first.run(table.create("loaded_back"));
        assertThat(outcomeOf(asWritten("loaded_back", List.of(file), 2)))
            .as("-Dseed=%d", seed)
            .isEqualTo("saved");
        assertThat(checksums("loaded_back"))
            .as("-Dseed=%d, %s", seed, name)
            .isEqualTo(checksums("in_many"));
        first.run("DROP TABLE loaded_back");
      }
      first.run("DROP TABLE in_one, in_many");
    }
    assertThat(saved).isPositive();
  }

  private static Load asWritten(String table, List<Path> files, int streams) {
    Dialect dialect =
        new Dialect(
            true, List.of(), 0, UTF_8, null, null, null, null, null, null, ZoneOffset.UTC, true);
    return new Load(table, files, dialect, null, Duration.ofMinutes(1), streams, false, 0);
  }

  private String outcomeOf(Load load) {
    try {
      Loader.load(cluster.connection(), load, _ -> {});
      return "saved";
    } catch (SQLException e) {
      return String.valueOf(e.getSQLState()).startsWith("23")
          ? "breaks a constraint"
          : e.toString();
    }
  }

  @Test
  void rowsOfNullsSurviveAnExportAndALoad(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE voids (n INT)", "INSERT INTO voids VALUES (NULL), (NULL)");
    Path file = folder.resolve("a.csv");
    new Export("voids", "latest", Export.Format.CSV, 1, false).to(file, cluster.connection());
    load(cluster.connection(), asWritten("voids", List.of(file), 0));
    assertThat(first.rows("SELECT count(*), count(n) FROM voids")).containsExactly("4,0");
  }
}
