package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.backup.IncrementalBackup;
import io.isochron.backup.RestorePoint;
import io.isochron.backup.stream.DeltaReader;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.stream.StreamRecord;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.testkit.tools.S3Server;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncrementalBackupTest extends OnCluster {
  private static final String SHAPE = "catalog=1,gateway=1,row=1,column=0,memory=0,analytic=1";
  private static final List<String> RESTORED_ENGINES = List.of("row", "analytic");

  private final List<String> told = new ArrayList<>();

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) {
    return ClusterConfig.local(
        usual.node("gateway-1").sqlPort().listen().port(),
        Map.of("catalog", 1, "row", 1, "column", 1, "memory", 0, "analytic", 0));
  }

  @BeforeEach
  void forgetOtherPlaces() throws SQLException {
    told.clear();
    for (String consumer : first.rows("SELECT name FROM sys.consumers")) {
      first.run("DROP CONSUMER " + consumer);
    }
  }

  private static BackupLocation place(Path folder) {
    return BackupLocation.of(folder.toString(), Map.of());
  }

  /** A place that shows the name and the bytes of each file before it stores them. */
  private static BackupLocation watched(Path folder, BiConsumer<String, byte[]> beforePut) {
    ColdStore store = FolderStore.at(folder, CatalogState.UNFORMED.clusterId());
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("put")) {
            arguments[1] = ((byte[]) arguments[1]).clone();
            beforePut.accept((String) arguments[0], (byte[]) arguments[1]);
          }
          try {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return new BackupLocation(
        "the mount",
        (ColdStore)
            Proxy.newProxyInstance(
                ColdStore.class.getClassLoader(), new Class<?>[] {ColdStore.class}, handler));
  }

  private static BackupLocation failingAt(Path folder, String prefix) {
    return watched(
        folder,
        (name, _) -> {
          if (name.startsWith(prefix)) {
            throw SqlState.IO_ERROR.error("the mount is away");
          }
        });
  }

  private long backUp(BackupLocation place) {
    return backUp(cluster, place, false);
  }

  private long backUp(LocalCluster source, BackupLocation place, boolean verifiesAll) {
    try (Operator operator = new Operator(ConfigFile.in(source.folder()))) {
      return new IncrementalBackup(operator, place, verifiesAll, told::add).run().delta();
    }
  }

  private long fill(String table, int round) throws SQLException {
    return first.commit(
        "CREATE TABLE IF NOT EXISTS %s (id INTEGER PRIMARY KEY, note TEXT) WITH (shards = 2)"
            .formatted(table),
        "UPSERT INTO %s SELECT g, md5(g || ' %d') FROM generate_series(1, 500) g"
            .formatted(table, round));
  }

  private static List<Path> files(Path folder, String prefix) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(it -> it.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  private static void flipABit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  /** Until then the stream can take a delta's rows from its stage, whatever was truncated. */
  private void awaitEveryRelease(Path scratch) throws Exception {
    ConfigFile source = ConfigFile.in(cluster.folder());
    while (!Backup.take(source, place(Files.createTempDirectory(scratch, "probe")))
        .state()
        .stages()
        .isEmpty()) {
      Thread.sleep(500);
    }
  }

  private int sparePort() {
    return cluster.connection().gateways().getFirst().port() + 60;
  }

  private interface Check {
    void run(LocalCluster restored, Client copy) throws Exception;
  }

  private void restore(Path folder, String dir, String options, long delta, Check check)
      throws Exception {
    restore(folder, dir, options, Map.of(), delta, check);
  }

  private void restore(
      Path folder,
      String dir,
      String options,
      Map<String, String> environment,
      long delta,
      Check check)
      throws Exception {
    String command = "restore %s --port %d --nodes %s".formatted(options, sparePort(), SHAPE);
    ProcessBuilder builder = Run.builder(folder, dir, command.split(" "));
    builder.environment().putAll(environment);
    Run run = Run.of(builder);
    assertThat(LocalCluster.existsIn(folder.resolve(dir))).as(run.output()).isTrue();
    LocalCluster restored = LocalCluster.open(folder.resolve(dir));
    try {
      assertThat(run.succeeded()).endsWith("\ndelta " + delta);
      try (Client copy = new Client(restored.connection().connect(0))) {
        copy.run("SET max_wait = '2min'");
        assertThat(copy.number("SELECT max(delta) FROM sys.deltas")).isEqualTo(delta);
        assertThat(copy.number("SELECT max(latest_delta) FROM sys.events WHERE kind = 'restore'"))
            .isEqualTo(delta);
        check.run(restored, copy);
      }
    } finally {
      restored.down();
    }
  }

  @Test
  void aRestoreStopsAtAnyDeltaAndGivesNoNumberASecondMeaning(@TempDir Path folder)
      throws Exception {
    BackupLocation place = place(folder.resolve("place"));
    long base = fill("t", 0);
    assertThat(
            Run.of(folder, cluster.folder().toString(), "backup", "--to", "place", "--incremental")
                .succeeded())
        .endsWith("\ndelta " + base);
    fill("t", 1);
    first.run(
        "ALTER TABLE t ADD COLUMN n INTEGER DEFAULT 7",
        "CREATE TABLE counted (id SERIAL PRIMARY KEY) WITH (shards = 1)",
        "CREATE USER clerk PASSWORD 'x'",
        "GRANT SELECT ON t TO clerk",
        "CREATE TAG early FOR TABLE t");
    backUp(place);
    first.run("ALTER TABLE t SET (shards = 4)");
    first.run(
        "BEGIN",
        "SET LOCAL label = 'once'",
        "UPDATE t SET n = id WHERE id < 300",
        "INSERT INTO counted DEFAULT VALUES",
        "COMMIT");
    long wanted = first.commit("DELETE FROM t WHERE id > 450");
    Map<String, List<String>> expected = new LinkedHashMap<>();
    for (String query :
        List.of(
            "SELECT sys_from, sys_to, * FROM t FOR SYSTEM_TIME ALL ORDER BY id, sys_from",
            "SELECT * FROM sys.deltas ORDER BY delta",
            "SELECT * FROM sys.tags",
            "SELECT * FROM sys.grants")) {
      expected.put(query, first.rows(query));
    }
    long last = first.commit("DELETE FROM t");
    assertThat(backUp(place)).isEqualTo(last);
    assertThatThrownBy(() -> RestorePoint.in(place, last + 1))
        .hasMessageEndingWith("it holds deltas %d to %d".formatted(base, last));

    // A first try is cut off once it has formed the cluster.
    ClusterConfig config =
        ClusterConfig.local(
            sparePort(),
            Map.of("catalog", 1, "gateway", 1, "row", 1, "column", 0, "memory", 0, "analytic", 1));
    LocalCluster interrupted = LocalCluster.create(folder.resolve("copy"), config);
    interrupted.restore(RestorePoint.in(place, wanted).restore(config)::form);
    interrupted.up();
    BackupLocation again = place(folder.resolve("again"));
    restore(
        folder,
        "copy",
        "--from place --delta " + wanted,
        wanted,
        (restored, copy) -> {
          for (var query : expected.entrySet()) {
            assertThat(copy.rowsOfEach(RESTORED_ENGINES, query.getKey()))
                .isNotEmpty()
                .isEqualTo(query.getValue());
          }
          backUp(restored, again, false);
          long own = copy.commit("UPDATE t SET n = -1");
          assertThat(own).isGreaterThan(last + 1_000_000_000);
          copy.refusal("72000", "SELECT * FROM t FOR SYSTEM_TIME AS OF DELTA " + last);
          assertThat(copy.commit("REVERT DELTA " + own)).isEqualTo(own + 1);
          assertThat(copy.number("INSERT INTO counted DEFAULT VALUES RETURNING id"))
              .isGreaterThan(1);
          backUp(restored, again, false);
          copy.run("SELECT setval('counted_id_seq', 1500000000)");
          backUp(restored, again, false);
        });

    long jumped = RestorePoint.latestIn(again).delta();
    assertThatThrownBy(() -> RestorePoint.in(again, last)).hasMessageContaining("skipped");
    restore(
        folder,
        "second",
        "--from again",
        jumped,
        (_, copy) -> {
          String query = "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF DELTA %d WHERE n = -1";
          assertThat(copy.rowsOfEach(RESTORED_ENGINES, query.formatted(jumped - 2)))
              .containsExactly("450");
          assertThat(copy.rowsOfEach(RESTORED_ENGINES, query.formatted(jumped)))
              .containsExactly("0");
          assertThat(copy.commit("CREATE TABLE own AS SELECT * FROM t"))
              .isGreaterThan(jumped + 100_000);
          assertThat(copy.number("SELECT nextval('counted_id_seq')")).isGreaterThan(1_500_000_000);
        });
  }

  @Test
  void anInterruptedIncrementSpoilsNothingAndTheNextCostsWhatChanged(@TempDir Path folder)
      throws Exception {
    fill("large", 0);
    long before = backUp(place(folder));
    String csv = noise();
    first.copyIn("large", csv);
    long loaded = first.commit();
    dieBeforeTheIncrement(folder);
    List<Path> leftovers = files(folder, "changes");
    assertThat(leftovers).isNotEmpty();
    assertThat(RestorePoint.latestIn(place(folder)).delta()).isEqualTo(before);
    assertThat(backUp(place(folder))).isEqualTo(loaded);

    long oneRow = first.commit("UPDATE large SET note = 'short' WHERE id = 1");
    assertThat(backUp(place(folder))).isEqualTo(oneRow);
    assertThat(backUp(place(folder))).isEqualTo(oneRow);
    assertThat(RestorePoint.latestIn(place(folder)).delta()).isEqualTo(oneRow);
    assertThat(files(folder, "changes")).doesNotContainAnyElementsOf(leftovers);
    assertThat(files(folder, "increment")).hasSize(2);
    assertThat(bytes(folder, "changes") + bytes(folder, "increment"))
        .isLessThan(csv.length() * 11L / 10);
    assertThat(bytes(folder, "increment-" + loaded + ".")).isBetween(1L, 600L);
  }

  @Test
  void aTableThatIsPurgedWhileItsChangesAreReadIsLeftOut(@TempDir Path folder) throws Exception {
    fill("fleeting", 0);
    fill("lasting", 0);
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      StreamPosition from = operator.ask(OperatorMethods.SITE, Done.DONE).head();
      first.run(
          "BEGIN",
          "UPSERT INTO fleeting SELECT g, 'x' FROM generate_series(1, 30000) g",
          "DELETE FROM lasting",
          "COMMIT");
      awaitEveryRelease(folder);
      List<StreamRecord> batch = new ArrayList<>();
      StreamPosition to =
          DeltaReader.of(operator)
              .readToLatest(
                  from,
                  record -> {
                    if (record instanceof StreamRecord.Begin begin && begin.from().isAt(from)) {
                      batch.clear();
                      assertThatCode(() -> first.run("DROP TABLE IF EXISTS fleeting PURGE"))
                          .doesNotThrowAnyException();
                    }
                    batch.add(record);
                  });
      assertThat(to.delta()).isGreaterThan(from.delta());
      assertThat(((StreamRecord.Begin) batch.getFirst()).purged()).isNotEmpty();
      assertThat(
              batch.stream()
                  .mapToInt(it -> it instanceof StreamRecord.Rows rows ? rows.changes() : 0)
                  .sum())
          .isEqualTo(500);
    }
  }

  @Test
  void aRestoreEndsWellThoughItsClusterHasDroppedATemporaryTable(@TempDir Path folder)
      throws Exception {
    BackupLocation place = place(folder.resolve("place"));
    first.run("CREATE TEMP TABLE scratch (id INTEGER PRIMARY KEY)");
    long delta = backUp(place);
    first.run("DROP TABLE scratch PURGE");
    ClusterConfig config =
        ClusterConfig.local(
            sparePort(),
            Map.of("catalog", 1, "gateway", 1, "row", 1, "column", 0, "memory", 0, "analytic", 1));
    RestorePoint point = RestorePoint.latestIn(place);
    LocalCluster restored = LocalCluster.create(folder.resolve("copy"), config);
    try (Operator operator = new Operator(ConfigFile.in(restored.folder()))) {
      restored.restore(point.restore(config)::form);
      while (operator.ask(OperatorMethods.SITE, Done.DONE).head().delta() == delta) {
        Thread.sleep(100);
      }
      assertThatCode(() -> point.finish(operator, told::add)).doesNotThrowAnyException();
      // That run was cut off just before its end.
      assertThat(Run.of(folder, "copy", "restore", "--from", "place").succeeded())
          .endsWith("\ndelta " + delta);
    } finally {
      restored.down();
    }
  }

  @Test
  void aWholeBackupGoesBackAsFarAsItsDefinitionsHold(@TempDir Path folder) throws Exception {
    long beforeUser = fill("back", 0);
    long oldest = fill("back", 1);
    first.run("CREATE USER late");
    long wanted = first.commit("DELETE FROM back WHERE id = 1");
    first.run("CREATE TAG stays FOR TABLE back");
    String versions =
        "SELECT sys_from, sys_to, * FROM back FOR SYSTEM_TIME ALL ORDER BY id, sys_from";
    List<String> expected = first.rows(versions);
    first.run(
        "BEGIN", "SET LOCAL label = 'undone'", "INSERT INTO back VALUES (9000, 'new')", "COMMIT");
    fill("back", 2);
    first.run("CREATE TAG goes FOR TABLE back");
    BackupLocation place = place(folder.resolve("place"));
    Backup.take(ConfigFile.in(cluster.folder()), place);

    assertThatThrownBy(() -> RestorePoint.in(place, beforeUser))
        .hasMessageContaining("cannot undo the create_user at delta " + oldest);
    restore(
        folder,
        "copy",
        "--from place --delta " + wanted,
        wanted,
        (_, copy) -> {
          assertThat(copy.rowsOfEach(RESTORED_ENGINES, versions)).isEqualTo(expected);
          assertThat(copy.rows("SELECT * FROM sys.tags"))
              .anyMatch(it -> it.startsWith("stays"))
              .noneMatch(it -> it.startsWith("goes"));
          copy.run(
              "BEGIN",
              "SET LOCAL label = 'undone'",
              "INSERT INTO back VALUES (9000, 'own')",
              "COMMIT");
          assertThat(copy.rowsOfEach(RESTORED_ENGINES, versions))
              .hasSize(expected.size() + 1)
              .containsAll(expected);
        });
  }

  private static long bytes(Path folder, String prefix) throws IOException {
    return files(folder, prefix).stream().mapToLong(it -> it.toFile().length()).sum();
  }

  @Test
  void damageSpoilsNoEarlierIncrementAndIsBackedUpAgain(@TempDir Path folder) throws Exception {
    BackupLocation place = place(folder);
    List<Long> deltas = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      fill("frail", round);
      deltas.add(backUp(place));
    }
    Path middle = files(folder, "increment-" + deltas.get(1) + ".").getFirst();
    Path aside = Files.move(middle, folder.resolve("aside"));
    assertThatThrownBy(() -> RestorePoint.latestIn(place))
        .hasMessageContainingAll("an increment is missing", "whole up to --delta " + deltas.get(1));
    flipABit(Files.move(aside, middle));
    assertThatThrownBy(() -> RestorePoint.in(place, deltas.get(3)))
        .hasMessageContainingAll(
            middle.getFileName().toString(), "whole up to --delta " + deltas.get(1));
    assertThat(RestorePoint.in(place, deltas.get(1)).delta()).isEqualTo(deltas.get(1));

    Run.of(
            folder,
            cluster.folder().toString(),
            "backup",
            "--to",
            folder.toString(),
            "--incremental")
        .succeeded();
    assertThat(RestorePoint.latestIn(place).delta()).isEqualTo(deltas.get(3));

    long last = fill("frail", 4);
    backUp(place);
    flipABit(files(folder, "increment-" + deltas.get(3) + ".").getFirst());
    backUp(place);
    assertThat(RestorePoint.latestIn(place).delta()).isEqualTo(last);

    flipABit(folder.resolve("contents"));
    backUp(place);
    assertThat(folder.resolve("chain-2/seal")).exists();
    assertThat(RestorePoint.latestIn(place).delta()).isEqualTo(last);
  }

  @Test
  void aBucketsPositionHoldsRetentionBackAndOnceItIsPassedAWholeBackupFollows(@TempDir Path folder)
      throws Exception {
    try (S3Server server = new S3Server(Files.createDirectory(folder.resolve("s3")))) {
      String url = "s3://" + S3Server.BUCKET + "/nightly";
      Map<String, String> environment =
          Map.of(
              "AWS_ENDPOINT_URL", server.endpoint().toString(),
              "AWS_REGION", S3Server.REGION,
              "AWS_ACCESS_KEY_ID", server.accessKey(),
              "AWS_SECRET_ACCESS_KEY", server.secretKey());
      BackupLocation place = BackupLocation.of(url, environment);
      fill("brief", 0);
      backUp(place);
      fill("brief", 1);
      long position = backUp(place);
      long held = fill("brief", 2);
      fill("brief", 3);
      first.run("ALTER TABLE brief SET (retain_history = '0 deltas')");
      String oldest = "SELECT oldest_delta FROM sys.tables WHERE table_name = 'brief'";
      while (first.number(oldest) < position) {
        Thread.sleep(100);
      }
      assertThat(first.number(oldest)).isEqualTo(position);
      long end = backUp(place);
      String all = "SELECT sys_from, * FROM brief ORDER BY id";
      List<String> rowsAtEnd = first.rows(all);
      assertThat(told).noneMatch(line -> line.contains("starting again"));

      long missed = fill("brief", 4);
      long last = fill("brief", 5);
      first.run("ALTER TABLE brief TRUNCATE HISTORY BEFORE DELTA " + last);
      awaitEveryRelease(folder);
      assertThat(backUp(place)).isEqualTo(last);
      assertThat(told).anyMatch(line -> line.contains("starting again from a whole backup"));
      long later = fill("brief", 6);
      assertThat(backUp(place)).isEqualTo(later);

      assertThat(first.rows("SELECT delta FROM sys.consumers")).containsExactly("" + later);
      assertThat(RestorePoint.latestIn(place).delta()).isEqualTo(later);
      assertThat(RestorePoint.in(place, held).delta()).isEqualTo(held);
      assertThatThrownBy(() -> RestorePoint.in(place, missed))
          .hasMessageEndingWith("to %d, and deltas %d to %d".formatted(end, last, later));

      // The second chain shows that the numbers after the first are taken.
      restore(
          folder,
          "older",
          "--from %s --delta %d".formatted(url, end),
          environment,
          end,
          (_, copy) -> {
            assertThat(copy.rowsOfEach(RESTORED_ENGINES, all)).isEqualTo(rowsAtEnd);
            assertThat(copy.commit("DELETE FROM brief")).isGreaterThan(later + 1_000_000_000);
          });

      // A consumer may have read on, and would pass over deltas that took the same numbers.
      first.run("CREATE CONSUMER billing FOR TABLE brief AFTER DELTA " + later);
      backUp(place);
      restore(
          folder,
          "newer",
          "--from " + url,
          environment,
          later,
          (_, copy) -> {
            assertThat(copy.rowsOfEach(RESTORED_ENGINES, all)).isEqualTo(first.rows(all));
            assertThat(copy.rows("SELECT name, delta FROM sys.consumers"))
                .containsExactly("billing," + later);
            assertThat(copy.commit("DELETE FROM brief")).isGreaterThan(later + 1_000_000_000);
            copy.refusal("72000", "PEEK CONSUMER billing AFTER DELTA " + (later + 1));
          });
    }
  }

  @Test
  void aBackupThatDoesNotReadBackIsNotFinishedAndTheNextRunMendsIt(@TempDir Path folder)
      throws Exception {
    fill("spoilt", 0);
    ConfigFile source = ConfigFile.in(cluster.folder());
    BackupLocation faulty =
        watched(
            folder,
            (name, bytes) -> {
              if (name.endsWith(".parquet")) {
                bytes[10] ^= 1;
              }
            });
    assertThatThrownBy(() -> Backup.resume(source, faulty)).hasMessageContaining("is damaged");
    assertThat(folder.resolve("seal")).doesNotExist();
    long delta = Backup.resume(source, place(folder)).state().lastDelta();
    assertThat(RestorePoint.latestIn(place(folder)).delta()).isEqualTo(delta);
  }

  @Test
  void theEndOfATemporaryTableDisturbsNoBackup(@TempDir Path folder) throws Exception {
    first.run("CREATE TEMP TABLE brief_job (id INTEGER PRIMARY KEY, note TEXT) WITH (shards = 1)");
    long delta = first.commit("INSERT INTO brief_job VALUES (1)");
    ConfigFile source = ConfigFile.in(cluster.folder());
    assertThatThrownBy(() -> Backup.take(source, failingAt(folder, "deltas")))
        .hasMessageContaining("is away");
    first.run("INSERT INTO brief_job VALUES (2)", "DROP TABLE brief_job PURGE");
    assertThat(Backup.resume(source, place(folder)).state().lastDelta()).isEqualTo(delta);
    long last = backUp(place(folder));
    assertThat(RestorePoint.latestIn(place(folder)).delta()).isEqualTo(last);
  }

  /** More rows than one file of changes takes. */
  private static String noise() {
    byte[] noise = new byte[3000];
    Random random = new Random(1);
    StringBuilder csv = new StringBuilder();
    for (int id = 0; id < 4000; id++) {
      random.nextBytes(noise);
      csv.append(id).append(',').append(Base64.getEncoder().encodeToString(noise)).append('\n');
    }
    return csv.toString();
  }

  private void dieBeforeTheIncrement(Path folder) {
    BackupLocation fatal =
        watched(
            folder,
            (name, _) -> {
              if (name.startsWith("increment")) {
                throw new IllegalStateException("killed");
              }
            });
    assertThatThrownBy(() -> backUp(fatal)).hasMessage("killed");
  }

  @Test
  void theFilesOfFailedRunsLeaveRoomForTheNext(@TempDir Path folder) throws Exception {
    fill("bulky", 0);
    backUp(place(folder));
    first.copyIn("bulky", noise());
    long loaded = first.commit();
    assertThatThrownBy(() -> backUp(failingAt(folder, "increment")))
        .hasMessageContaining("is away");
    assertThat(files(folder, "changes")).isEmpty();

    dieBeforeTheIncrement(folder);
    Path left = files(folder, "changes").getFirst();
    BackupLocation small =
        watched(
            folder,
            (_, _) -> {
              if (Files.exists(left)) {
                throw SqlState.DISK_FULL.error("no room");
              }
            });
    assertThat(backUp(small)).isEqualTo(loaded);
  }

  @Test
  void aRunThatTwoOthersOvertakeSucceedsToo(@TempDir Path folder) throws Exception {
    fill("slow", 0);
    backUp(place(folder));
    first.copyIn("slow", noise());
    AtomicLong last = new AtomicLong();
    BackupLocation slow =
        watched(
            folder,
            (name, _) -> {
              if (name.startsWith("increment") && last.get() == 0) {
                backUp(place(folder));
                assertThatCode(() -> last.set(fill("slow", 1))).doesNotThrowAnyException();
                backUp(place(folder));
              }
            });
    assertThat(backUp(slow)).isEqualTo(last.get());
    assertThat(RestorePoint.latestIn(place(folder)).delta()).isEqualTo(last.get());
  }

  @Test
  void eachOfSomeChainsThatBeginAtOnceHasItsOwnConsumer(@TempDir Path folder) throws Exception {
    IntStream.range(0, 4)
        .mapToObj(
            nth ->
                CompletableFuture.runAsync(
                    () -> backUp(place(folder.resolve("place-" + nth))),
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(first.rows("SELECT name FROM sys.consumers")).hasSize(4);
  }

  @Test
  void retentionLeavesAChainTheFirstRowsOfANewTable(@TempDir Path folder) throws Exception {
    BackupLocation place = place(folder.resolve("place"));
    backUp(place);
    long made =
        first.commit(
            "BEGIN",
            "CREATE TABLE young (id INTEGER PRIMARY KEY) WITH (shards = 1)",
            "INSERT INTO young SELECT generate_series(1, 30000)",
            "COMMIT");
    first.run("ALTER TABLE young TRUNCATE HISTORY BEFORE DELTA " + made);
    awaitEveryRelease(folder);
    assertThat(backUp(place)).isEqualTo(made);
    assertThat(told).noneMatch(line -> line.contains("starting again"));
  }

  @Test
  void aNewLabelOfAMuchUsedEnumIsSmallEnoughToReplay(@TempDir Path folder) throws Exception {
    String labels =
        first
            .rows(
                "SELECT string_agg(quote_literal(md5(g::text)), ',') FROM generate_series(1, 3000) g")
            .getFirst();
    first.run("CREATE TYPE vast AS ENUM (" + labels + ")");
    for (int table = 0; table < 32; table++) {
      first.run("CREATE TABLE vast_%d (a vast, b vast) WITH (shards = 1)".formatted(table));
    }
    backUp(place(folder));
    long last = first.commit("ALTER TYPE vast ADD VALUE 'more'");
    assertThat(backUp(place(folder))).isEqualTo(last);
    for (int table = 0; table < 32; table++) {
      first.run("DROP TABLE vast_%d PURGE".formatted(table));
    }
    assertThat(bytes(folder, "increment") + bytes(folder, "changes")).isBetween(1L, 1L << 20);
  }

  @Test
  void aRestoredSequenceIsPastWhereLaterBackupsShowItToHaveGone(@TempDir Path folder)
      throws Exception {
    first.run(
        "CREATE SEQUENCE leapt; CREATE SEQUENCE begun_anew",
        "CREATE TABLE beside (x INTEGER) WITH (shards = 1)");
    long whole = backUp(place(folder.resolve("place")));
    long next = first.commit("INSERT INTO beside VALUES (1)");
    backUp(place(folder.resolve("place")));
    long far = 1L << 60;
    first.run(
        "INSERT INTO beside VALUES (2)",
        "SELECT setval('leapt', %d)".formatted(far),
        "ALTER SEQUENCE begun_anew RESTART " + far,
        "SELECT nextval('begun_anew')");
    backUp(place(folder.resolve("place")));
    for (long wanted : List.of(whole, next)) {
      restore(
          folder,
          "copy" + wanted,
          "--from place --delta " + wanted,
          wanted,
          (_, copy) -> {
            assertThat(copy.number("SELECT nextval('leapt')")).isGreaterThan(far);
            assertThat(copy.number("SELECT nextval('begun_anew')")).isGreaterThan(far);
          });
    }
    first.run("DROP SEQUENCE leapt, begun_anew", "DROP TABLE beside PURGE");
  }

  @Test
  void aRestoredSequenceIsPastItsRowsWhateverBecameOfItLater(@TempDir Path folder)
      throws Exception {
    List<String> tables = List.of("dropped", "restarted", "rewound");
    for (String table : tables) {
      first.run("CREATE TABLE %s (no SMALLSERIAL, x INTEGER) WITH (shards = 1)".formatted(table));
    }
    backUp(place(folder.resolve("place")));
    long wanted = 0;
    for (String table : tables) {
      wanted = first.commit("INSERT INTO %s (x) SELECT generate_series(1, 9000)".formatted(table));
    }
    first.run(
        "DROP TABLE dropped",
        "TRUNCATE restarted RESTART IDENTITY",
        "SELECT setval('rewound_no_seq', 1)");
    backUp(place(folder.resolve("place")));
    restore(
        folder,
        "copy",
        "--from place --delta " + wanted,
        wanted,
        (_, copy) -> {
          for (String table : tables) {
            String insert = "INSERT INTO %s (x) VALUES (0) RETURNING no".formatted(table);
            if (!table.equals("dropped")) {
              assertThatThrownBy(() -> copy.number(insert)).hasMessageContaining("too narrow");
              copy.run(
                  "SELECT setval('%1$s_no_seq', last_value) FROM %1$s_no_seq".formatted(table));
            }
            assertThat(copy.number(insert)).as(table).isGreaterThan(9000);
          }
        });
  }

  @Test
  void aTableThatReplacedAnotherAndWasPurgedUnreadIsNotTakenForEmpty() throws Exception {
    fill("rates", 0);
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      StreamPosition from = operator.ask(OperatorMethods.SITE, Done.DONE).head();
      long replaced =
          first.commit(
              "BEGIN",
              "DROP TABLE rates",
              "CREATE TABLE rates (id INTEGER PRIMARY KEY)",
              "INSERT INTO rates VALUES (1)",
              "COMMIT");
      int id =
          (int) first.number("SELECT max(table_id) FROM sys.tables WHERE table_name = 'rates'");
      first.run("DROP TABLE rates PURGE");
      List<Integer> purged = new ArrayList<>();
      DeltaReader.of(operator)
          .readToLatest(
              from,
              record -> {
                if (record instanceof StreamRecord.Begin begin && begin.to().delta() == replaced) {
                  purged.addAll(begin.purged());
                }
              });
      assertThat(purged).contains(id);
    }
  }
}
