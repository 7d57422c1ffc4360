package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.backup.IncrementalBackup;
import io.isochron.backup.Restore;
import io.isochron.backup.RestorePoint;
import io.isochron.catalog.state.CatalogState;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.cold.ColdWriter;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.testkit.tools.S3Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest extends OnCluster {
  static final List<String> KEPT_ENGINES = List.of("row", "memory", "analytic");

  private ConfigFile source() {
    return ConfigFile.in(cluster.folder());
  }

  @Test
  void aClusterOfAnotherShapeHasAllThatWasThereWhileHistoryMoved(@TempDir Path folder)
      throws Exception {
    fillOneKeyPastAFile();
    long loaded = ColdHistoryTest.fill(first, "t");
    first.run(
        "ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + (loaded + 2),
        "ALTER TABLE t ADD COLUMN note TEXT DEFAULT 'old'",
        "BEGIN",
        "SET LOCAL label = 'once'",
        "UPSERT INTO t VALUES (7, 70, NULL), (9000, 1, 'new')",
        "DELETE FROM t WHERE id BETWEEN 100 AND 199",
        "COMMIT",
        "ALTER TABLE t DROP COLUMN n",
        "CREATE TAG kept AS OF DELTA %d FOR TABLE t".formatted(loaded + 1),
        "CREATE VIEW notes AS SELECT note, count(*) AS n FROM t GROUP BY note",
        "CREATE USER ann PASSWORD 'a-long-password'",
        "CREATE TABLE gone (id INTEGER PRIMARY KEY) WITH (engines = 'column')");
    long beforeDrop = first.commit("INSERT INTO gone VALUES (1), (2)");
    first.run("DROP TABLE gone", "CREATE TABLE busy (id INTEGER PRIMARY KEY, n INTEGER)");
    first.run(
        "CREATE USER clerk PASSWORD 'x' LIMIT (reports = 2)",
        "GRANT SELECT ON gone, notes TO clerk");
    churn(0);

    churn(1);
    BackupLocation place = cutOff(folder.resolve("backup"));
    var taking = CompletableFuture.supplyAsync(() -> Backup.resume(source(), place));
    for (int round = 2; !taking.isDone(); round++) {
      long delta = churn(round);
      first.run("ALTER TABLE busy ARCHIVE HISTORY BEFORE DELTA " + delta);
      try {
        first.run("ALTER TABLE busy TRUNCATE HISTORY BEFORE DELTA " + (delta - 1));
      } catch (SQLException e) {
        assertThat(e.getMessage()).contains("tag \"backup-");
      }
    }
    long last = taking.join().state().lastDelta();
    assertThat(folder.resolve("backup"))
        .isDirectoryContaining("regex:.*_hot_s\\d+_1(_\\w+)?\\.parquet");
    assertThat(first.rows("SELECT count(*) FROM sys.tags")).containsExactly("1");

    LocalCluster restored = restore(place, folder.resolve("restored"));
    try (Client copy = new Client(restored.connection().connect(0))) {
      copy.run("SET max_wait = '5min'");
      first.run("SET delta = " + last);
      for (long delta = loaded; delta <= beforeDrop; delta++) {
        String check = "CHECK TABLE t AS OF DELTA " + delta;
        assertThat(copy.rows(check)).hasSize(KEPT_ENGINES.size()).isSubsetOf(first.rows(check));
      }
      for (String query :
          List.of(
              "SELECT sys_from, sys_to, * FROM t FOR SYSTEM_TIME ALL ORDER BY id, sys_from",
              "SELECT sys_from, sys_to FROM wide FOR SYSTEM_TIME ALL ORDER BY 1",
              "SELECT * FROM notes ORDER BY note",
              "SELECT * FROM gone FOR SYSTEM_TIME AS OF DELTA %d ORDER BY id".formatted(beforeDrop),
              "SELECT * FROM sys.deltas WHERE delta <= %d ORDER BY delta".formatted(last),
              "SELECT * FROM sys.tags",
              "SELECT * FROM sys.users",
              "SELECT * FROM sys.limits",
              "SELECT * FROM sys.grants",
              "SELECT oldest_delta, oldest_hot_delta, cold_rows FROM sys.tables WHERE table_name = 't'")) {
        assertThat(copy.rowsOfEach(KEPT_ENGINES, query))
            .as(query)
            .isNotEmpty()
            .isEqualTo(first.rows(query));
      }
      // One version at a time, since all of them together pass a test node's memory for scans.
      for (String delta : first.rows("SELECT sys_from FROM wide FOR SYSTEM_TIME ALL")) {
        String query = "SELECT md5(body) FROM wide FOR SYSTEM_TIME AS OF DELTA " + delta;
        assertThat(copy.rowsOfEach(KEPT_ENGINES, query)).hasSize(1).isEqualTo(first.rows(query));
      }
      long oldest = copy.number("SELECT oldest_delta FROM sys.tables WHERE table_name = 'busy'");
      for (long delta = Math.max(oldest, beforeDrop + 3); delta <= last; delta++) {
        String query =
            "SELECT count(*), min(n), max(n) FROM busy FOR SYSTEM_TIME AS OF DELTA " + delta;
        assertThat(copy.rowsOfEach(KEPT_ENGINES, query))
            .containsExactly("500,%d,%1$d".formatted(delta - beforeDrop - 3));
      }
      long restoredAt = copy.number("SELECT event FROM sys.events WHERE kind = 'restore'");
      String earlier =
          "SELECT * FROM sys.events WHERE event < %d ORDER BY event".formatted(restoredAt);
      assertThat(copy.rows(earlier))
          .hasSize((int) restoredAt - 1)
          .isNotEmpty()
          .isEqualTo(first.rows(earlier));
      assertThat(copy.number("SELECT latest_delta FROM sys.events WHERE kind = 'restore'"))
          .isEqualTo(last);
      copy.run("BEGIN", "SET LOCAL label = 'once'");
      copy.refusal("23505", "UPSERT INTO t VALUES (1, 'again')");
      assertThat(copy.commit("ROLLBACK", "UPSERT INTO t VALUES (1, 'later')"))
          .isGreaterThan(first.commit("RESET delta", "UPSERT INTO t VALUES (1, 'other')"));
      copy.refusal("72000", "SELECT * FROM t FOR SYSTEM_TIME AS OF DELTA " + (last + 1));
    } finally {
      restored.down();
    }
  }

  @Test
  void historyThatIsInListingsIsRestoredWhole(@TempDir Path folder) throws Exception {
    List<String> tables = IntStream.range(0, 7).mapToObj(n -> "listed" + n).toList();
    for (String table : tables) {
      first.run(
          "CREATE TABLE %s (k TEXT PRIMARY KEY, n INTEGER) WITH (engines = 'row,column')"
              .formatted(table));
      // Long keys make heavy records, and seven moves are too few to be rewritten as one.
      for (int round = 0; round < 8; round++) {
        long delta =
            first.commit(
                "UPSERT INTO %s SELECT g || '%s', %d FROM generate_series(1, 400) g"
                    .formatted(table, "x".repeat(64), round));
        first.run("ALTER TABLE %s ARCHIVE HISTORY BEFORE DELTA %d".formatted(table, delta));
      }
    }
    Path saved = folder.resolve("backup");
    BackupLocation place;
    do {
      saved = folder.resolve(saved.getFileName() + "x");
      place = BackupLocation.of(saved.toString(), Map.of());
    } while (Backup.take(source(), place).state().tables().values().stream()
        .allMatch(table -> table.history().listings().findAny().isEmpty()));
    assertThat(saved).isDirectoryContaining("glob:**.list");
    Restore.verify(place);

    LocalCluster restored = restore(place, folder.resolve("restored"));
    try (Client copy = new Client(restored.connection().connect(0))) {
      copy.run("SET max_wait = '5min'");
      for (String table : tables) {
        for (String query :
            List.of(
                "SELECT sys_from, sys_to, count(*), sum(n) FROM %s FOR SYSTEM_TIME ALL GROUP BY 1, 2 ORDER BY 1",
                "SELECT count(*), sum(row_count), sum(bytes) FROM sys.cold_files WHERE table_name = '%s'")) {
          assertThat(copy.rows(query.formatted(table)))
              .isEqualTo(first.rows(query.formatted(table)));
        }
        first.run("DROP TABLE %s PURGE".formatted(table));
      }
    } finally {
      restored.down();
    }
  }

  /** So that a file ends among one key's versions. */
  private void fillOneKeyPastAFile() throws Exception {
    first.run("CREATE TABLE wide (id INTEGER PRIMARY KEY, body TEXT)");
    Random random = new Random(1);
    byte[] noise = new byte[600_000];
    for (int bytes = 0; bytes < 2 * ColdWriter.FILE_BYTES; bytes += noise.length) {
      random.nextBytes(noise);
      first.copyIn("wide", "1," + Base64.getEncoder().encodeToString(noise) + "\n");
    }
  }

  /** Gives each of 500 rows the round's number, in one delta. */
  private long churn(int round) throws SQLException {
    return first.commit(
        "UPSERT INTO busy SELECT g, %d FROM generate_series(1, 500) g".formatted(round));
  }

  private LocalCluster restore(BackupLocation place, Path folder) {
    return restore(cluster, place, folder);
  }

  static LocalCluster restore(LocalCluster cluster, BackupLocation place, Path folder) {
    // The second half of that cluster's ports.
    int port = cluster.connection().gateways().getFirst().port() + 60;
    ClusterConfig config =
        ClusterConfig.local(
            port,
            Map.of("catalog", 1, "gateway", 1, "row", 1, "column", 0, "memory", 1, "analytic", 1));
    LocalCluster restored = LocalCluster.create(folder, config);
    config.names().forEach(node -> restored.configure(node, it -> it.withMemoryMb(500)));
    Restore restore = new Restore(place, config);
    restored.restore(restore::form);
    try (Operator operator = new Operator(ConfigFile.in(folder))) {
      restore.awaitCopies(operator, Duration.ofMinutes(5));
    }
    return restored;
  }

  @Test
  void aBackupWithAnyFileMissingOrChangedIsRefused(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE small (id INTEGER PRIMARY KEY)", "INSERT INTO small VALUES (1)");
    BackupLocation place = BackupLocation.of(folder.toString(), Map.of());
    Backup.take(source(), place);
    assertThatThrownBy(() -> Backup.take(source(), place)).hasMessageContaining("is not empty");
    List<Path> files =
        new ArrayList<>(Stream.of("seal", "contents", "deltas-1").map(folder::resolve).toList());
    try (Stream<Path> all = Files.list(folder)) {
      files.add(all.filter(file -> file.toString().contains("_hot_")).findFirst().orElseThrow());
    }
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      Files.delete(file);
      assertThatThrownBy(() -> Restore.verify(place))
          .hasMessageMatching(".*(missing|interrupted).*");
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
      assertThatThrownBy(() -> Restore.verify(place))
          .hasMessageContaining("at its file " + file.getFileName());
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
    assertThat(Restore.verify(place).describe()).contains("as of delta");
  }

  @Test
  void aBackupThatWasCutOffResumesAtItsOwnDelta(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE long (id INTEGER PRIMARY KEY, n INTEGER)");
    String fill = "UPSERT INTO long SELECT g, %d FROM generate_series(1, 1000) g";
    first.commit(fill.formatted(1));
    first.run("ALTER TABLE long ARCHIVE HISTORY BEFORE DELTA " + first.commit(fill.formatted(2)));
    long begunAt = first.commit(fill.formatted(3));
    BackupLocation place = cutOff(folder.resolve("resumed"));
    BackupLocation overtaken = cutOff(folder.resolve("overtaken"));
    long later = first.commit(fill.formatted(4));
    first.run("ALTER TABLE long ARCHIVE HISTORY BEFORE DELTA " + later);
    assertThatThrownBy(() -> Restore.verify(place)).hasMessageContaining("no finished backup");
    assertThatThrownBy(() -> Backup.take(source(), place)).hasMessageContaining("add --resume");

    Backup.resume(source(), place);

    assertThat(Restore.verify(place).state().lastDelta()).isEqualTo(begunAt);
    try (Stream<Path> all = Files.list(folder.resolve("resumed"))) {
      List<String> names = all.map(file -> file.getFileName().toString()).toList();
      assertThat(names)
          .anyMatch(name -> name.matches(".*_s\\d+_\\d+\\.parquet"))
          .anyMatch(name -> name.matches(".*_s\\d+_\\d+_\\p{XDigit}{8}\\.parquet"))
          .noneMatch(name -> name.startsWith("start") || name.startsWith("receipts"));
    }
    assertThat(Backup.resume(source(), place).state().lastDelta()).isEqualTo(begunAt);
    first.run("ALTER TABLE long TRUNCATE HISTORY BEFORE DELTA " + later);
    assertThatThrownBy(() -> Backup.resume(source(), overtaken))
        .hasMessageContaining("\"long\" has since been purged, or truncated");
    try (Operator operator = new Operator(source())) {
      new IncrementalBackup(operator, overtaken, false, _ -> {}).run();
    }
    assertThat(RestorePoint.latestIn(overtaken).delta()).isEqualTo(later);
    first.run("DROP CONSUMER " + first.rows("SELECT name FROM sys.consumers").getFirst());
    first.run("DROP TABLE long PURGE");
  }

  @Test
  void aBackupHasNoColumnFromAfterItsDelta(@TempDir Path folder) throws Exception {
    first.run(
        "CREATE TABLE widened (id INTEGER PRIMARY KEY, n INTEGER)",
        "INSERT INTO widened SELECT g, g FROM generate_series(1, 1000) g");
    BackupLocation place = cutOff(folder.resolve("backup"));
    first.run(
        "ALTER TABLE widened ADD COLUMN afterthought INTEGER DEFAULT 5",
        "UPDATE widened SET afterthought = 6");
    Backup.resume(source(), place);
    first.run("DROP TABLE widened PURGE");

    LocalCluster restored = restore(place, folder.resolve("restored"));
    try (Client copy = new Client(restored.connection().connect(0))) {
      copy.run(
          "SET max_wait = '5min'", "ALTER TABLE widened ADD COLUMN day DATE DEFAULT '2027-01-01'");
      assertThat(copy.rowsOfEach(KEPT_ENGINES, "SELECT day, count(*) FROM widened GROUP BY day"))
          .containsExactly("2027-01-01,1000");
    } finally {
      restored.down();
    }
    try (Stream<Path> files = Files.list(folder.resolve("backup"))) {
      for (Path file : files.toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains("afterthought"))
            .as("%s", file)
            .isFalse();
      }
    }
  }

  @Test
  void ofTwoBackupsIntoOnePlaceAtOnceOnlyOneIsWritten(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE raced (id INTEGER PRIMARY KEY)", "INSERT INTO raced VALUES (1)");
    Stop early = new Stop("start");
    var slow = inBackground(() -> Backup.take(source(), early.in(folder)));
    early.reached.join();
    long last = first.commit("INSERT INTO raced VALUES (2)");
    Stop late = new Stop("contents");
    var quick = inBackground(() -> Backup.take(source(), late.in(folder)));
    late.reached.join();

    early.lifted.complete(null);
    Throwable refusal = catchThrowable(slow::join);
    late.lifted.complete(null);

    assertThat(quick.join().state().lastDelta()).isEqualTo(last);
    assertThat(Restore.verify(BackupLocation.of(folder.toString(), Map.of())).state().lastDelta())
        .isEqualTo(last);
    assertThat(refusal).hasMessageContaining("unfinished backup");
  }

  @ParameterizedTest
  @ValueSource(strings = {"proposal|contents", "contents", "seal"})
  void twoRunsThatResumeOneBackupLeaveItWhole(String file, @TempDir Path folder) throws Exception {
    first.run(
        "CREATE TABLE twice (id INTEGER PRIMARY KEY)",
        "INSERT INTO twice SELECT g FROM generate_series(1, 1000) g");
    BackupLocation place = cutOff(folder);
    Stop stop = new Stop(file);
    var overtaken = inBackground(() -> Backup.resume(source(), stop.in(folder)));
    stop.reached.join();
    // So that the other run saves files of its own.
    try (Stream<Path> files = Files.list(folder)) {
      for (Path page : files.filter(it -> it.toString().contains("/receipts")).toList()) {
        Files.delete(page);
      }
    }

    String finished = Backup.resume(source(), place).describe();
    stop.lifted.complete(null);

    assertThat(overtaken.join().describe()).isEqualTo(finished);
    assertThat(Restore.verify(place).describe()).isEqualTo(finished);
    first.run("DROP TABLE twice PURGE");
  }

  @Test
  void aBackupThatTakesLongTellsHowFarItIs(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE slow (id INTEGER PRIMARY KEY)", "INSERT INTO slow VALUES (1)");
    Stop stop = new Stop("deltas");
    List<String> lines = new CopyOnWriteArrayList<>();
    var taking = inBackground(() -> Backup.take(source(), stop.in(folder), lines::add));
    stop.reached.join();
    Thread.sleep(Duration.ofSeconds(2)); // Nothing is told before then.
    stop.lifted.complete(null);
    taking.join();
    assertThat(lines).anyMatch(line -> line.matches("\\d+ of \\d+ parts are copied"));
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  /** Holds a run up just before it writes a file whose name begins so. */
  private record Stop(
      String name, CompletableFuture<Void> reached, CompletableFuture<Void> lifted) {
    Stop(String name) {
      this(name, new CompletableFuture<>(), new CompletableFuture<>());
    }

    BackupLocation in(Path folder) {
      ColdStore store = FolderStore.at(folder, CatalogState.UNFORMED.clusterId());
      InvocationHandler stopping =
          (_, method, arguments) -> {
            if (method.getName().equals("put")
                && arguments[0].toString().matches("(" + name + ").*")) {
              reached.complete(null);
              lifted.join();
            }
            try {
              return method.invoke(store, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          };
      return new BackupLocation(
          "the folder",
          (ColdStore)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {ColdStore.class}, stopping));
    }
  }

  /** Begins a backup whose folder goes away once it has noted some files as saved. */
  private BackupLocation cutOff(Path folder) throws Exception {
    Disk disk = new LocalDisk(folder, CatalogState.UNFORMED.clusterId());
    ColdStore failing =
        new FolderStore(
            () -> {
              if (disk.list().stream().anyMatch(name -> name.matches("receipts[^.]*"))) {
                throw new UncheckedIOException(new IOException("the mount is away"));
              }
              return disk;
            });
    assertThatThrownBy(() -> Backup.take(source(), new BackupLocation("the mount", failing)))
        .hasMessageContaining("the mount is away");
    return BackupLocation.of(folder.toString(), Map.of());
  }

  @Test
  void backupsGoToABucketEachUnderItsOwnPath(@TempDir Path folder) throws Exception {
    first.run("CREATE TABLE far (id INTEGER PRIMARY KEY)", "INSERT INTO far VALUES (1)");
    try (S3Server server = new S3Server(folder)) {
      Map<String, String> variables =
          Map.of(
              "AWS_ENDPOINT_URL", server.endpoint().toString(),
              "AWS_REGION", S3Server.REGION,
              "AWS_ACCESS_KEY_ID", server.accessKey(),
              "AWS_SECRET_ACCESS_KEY", server.secretKey());
      String url = "s3://" + S3Server.BUCKET + "/backups/monday";
      // The marker that a console's "create folder" leaves.
      com.github.davidmoten.aws.lw.client.Client.s3()
          .region(S3Server.REGION)
          .accessKey(server.accessKey())
          .secretKey(server.secretKey())
          .build()
          .url(server.endpoint() + "/" + S3Server.BUCKET + "/backups/monday/")
          .method(HttpMethod.PUT)
          .requestBody(new byte[0])
          .execute();
      String taken = Backup.take(source(), BackupLocation.of(url, variables)).describe();
      assertThat(Restore.verify(BackupLocation.of(url + "/", variables)).describe())
          .isEqualTo(taken);
      assertThatThrownBy(() -> Restore.verify(BackupLocation.of(url + "2", variables)))
          .hasMessageContaining("no finished backup");
    }
  }
}
