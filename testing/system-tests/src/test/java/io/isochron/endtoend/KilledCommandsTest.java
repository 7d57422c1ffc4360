package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.backup.Backup;
import io.isochron.backup.IncrementalBackup;
import io.isochron.backup.Restore;
import io.isochron.backup.standby.FormerColdFiles;
import io.isochron.backup.standby.Snapshots;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.testkit.postgres.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** {@code restore}, {@code standby} and its watcher, killed between their steps. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KilledCommandsTest extends OnSmallSites {
  private static Callable<Boolean> hasCatalog(Path site) {
    return () -> Files.readString(site.resolve("catalog-1/node.log")).contains("starts Raft");
  }

  private static Callable<Boolean> isPast(long delta, Path site) {
    return () -> {
      try (Client client = connect(LocalCluster.open(site))) {
        return client.number("SELECT read_delta()") > delta;
      } catch (SQLException notYet) {
        return false;
      }
    };
  }

  @Test
  @Order(1)
  void aRestoreThatIsKilledAtEachStepEndsWithEveryRow(@TempDir Path folder) throws Exception {
    long base = write();
    long last = base;
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      var backup =
          new IncrementalBackup(operator, Snapshots.place(folder.resolve("place")), true, _ -> {});
      backup.run();
      for (int round = 0; round < 3; round++) {
        last = write();
        backup.run();
      }
    }
    List<String> expected = first.rows(ALL);
    Path site = folder.resolve("copy");
    String[] command =
        "restore --from place --port %d --nodes catalog=1,row=0,column=0"
            .formatted(standby.connection().gateways().getFirst().port())
            .split(" ");
    try {
      killAt(
          List.of(
              exists(site, "restoring"),
              exists(site, "cluster.yaml"),
              exists(site, "catalog-1/pid"),
              exists(site, "memory-1/data/host/seeds"),
              exists(site, "forming"),
              hasCatalog(site),
              exists(site, "env"),
              isPast(base, site)),
          Run.builder(folder, "copy", command));
      // The last of those runs may have been too quick for its kill.
      if (Files.exists(site.resolve("forming"))) {
        assertThat(Run.of(folder, "copy", command).succeeded()).endsWith("delta " + last);
      }
      try (Client copy = connect(LocalCluster.open(site))) {
        assertThat(copy.rowsOfEach(STANDBY_ENGINES, ALL)).isEqualTo(expected);
        assertThat(copy.commit("DELETE FROM t")).isGreaterThan(write() + 1_000_000_000);
      }
    } finally {
      LocalCluster.open(site).down();
    }
  }

  @Test
  @Order(2)
  void soDoesAStandbyThatIsKilledAtEachStepOfItsFirstStart() throws Exception {
    Path site = standby.folder();
    killAt(
        List.of(
            exists(site, "standby-snapshot"),
            () -> Snapshots.place(site.resolve("standby-snapshot")).isSealed(),
            exists(site, "standby-snapshot.part"),
            exists(site, "memory-1/data/host/seeds"),
            exists(site, "forming"),
            hasCatalog(site)),
        Run.builder(site, ".", "standby", "--from", cluster.folder().toString()));
    assertThat(standby.standbyWatcher().primary()).isPresent();
    long last = write();
    assertThat(follow(cluster, standby).succeeded())
        .endsWith("delta " + last)
        .doesNotContain("starting from");
    try (Client copy = connect(standby)) {
      assertThat(copy.rowsOfEach(STANDBY_ENGINES, ALL)).isEqualTo(first.rows(ALL));
    }
    assertThat(first.rows("SELECT name FROM sys.consumers WHERE name LIKE 'standby%'")).hasSize(1);
    assertThat(site.toFile().list()).noneMatch(it -> it.matches("(standby-snap|form|supers).*"));
  }

  @Test
  @Order(3)
  void aWatcherDeletesWhatAnEarlierOneHasLeft() throws Exception {
    follow(cluster, standby).succeeded();
    standby.standbyWatcher().stop();
    UUID former = UUID.randomUUID();
    Path cold = Files.createFile(standby.folder().resolve("cold/" + former + "_t1.parquet"));
    Path snapshot = Files.createDirectory(standby.folder().resolve("standby-snapshot"));
    FormerColdFiles notes = new FormerColdFiles(ConfigFile.in(standby.folder()));
    notes.note(former);
    try (Client copy = connect(standby)) {
      notes.note(UUID.fromString(copy.rows("SELECT cluster_id FROM sys.replication").getFirst()));
    }
    standby.standbyWatcher().start();
    while (Files.exists(cold)) {
      Thread.sleep(50);
    }
    assertThat(snapshot).doesNotExist();
  }

  @Test
  @Order(4)
  void aSiteThatWasPromotedAsItWasAboutToBeClearedKeepsItsRowsAndALaterSnapshot() throws Exception {
    standby.standbyWatcher().stop();
    ConfigFile own = ConfigFile.in(standby.folder());
    List<String> gateways = List.of("gateway-1", "gateway-2");
    gateways.forEach(standby::kill);
    long missed = write();
    Backup.take(ConfigFile.in(cluster.folder()), Snapshots.place(new Snapshots(own).current()));
    cluster.kill("catalog-1");
    gateways.forEach(standby::start);
    gateways.forEach(standby::awaitServing);
    for (String mark : List.of("restoring", "unformed")) {
      TextFiles.write(standby.folder().resolve(mark), "");
    }
    assertThat(lastDeltaKept(isochron(standby, "cluster", "promote", "--yes"))).isEqualTo(missed);
    cluster.up();
    try (Client promoted = connect(standby)) {
      promoted.commit("INSERT INTO t VALUES (0, 7)");
      assertThat(follow(cluster, standby).failed()).contains("neither a standby");
      assertThat(promoted.number("SELECT n FROM t WHERE id = 0")).isEqualTo(7);
    }
  }

  private static long lastDeltaKept(Run run) {
    assertThat(run.succeeded()).contains("kept as the backup");
    String kept = run.output().replaceFirst("(?s).*kept as the backup (\\S+).*", "$1");
    return Restore.verify(Snapshots.place(Path.of(kept))).state().lastDelta();
  }

  @Test
  @Order(5)
  void aClearedSiteKeepsASnapshotThatItsPrimaryLacksAndNothingInItsServer() throws Exception {
    String schemas = "SELECT schemaname FROM pg_tables WHERE tablename ~ '^t[0-9]+_s'";
    try (PostgresServer postgres = new PostgresServer(0, List.of());
        Client server = new Client(postgres.connect())) {
      standby.add("postgres", postgres.url(), node -> node.withMemoryMb(600));
      long last;
      try (Client promoted = connect(standby)) {
        last =
            promoted.commit(
                "CREATE TABLE u (id INTEGER PRIMARY KEY) WITH (engines = 'analytic,postgres', shards = 1)",
                "INSERT INTO u VALUES (1)");
        promoted.run("SELECT await_applied(%d)".formatted(last));
      }
      String former = server.rows(schemas).getFirst();
      ConfigFile own = ConfigFile.in(standby.folder());
      Backup.take(own, Snapshots.place(new Snapshots(own).current()));
      standby.clearForRestore();
      standby.standbyWatcher().setPrimary(ConfigFile.in(cluster.folder()));
      standby.standbyWatcher().start();
      Path log = standby.folder().resolve("standby-watcher/node.log");
      while (!Files.readString(log).contains("has changes that the cluster")) {
        assertThat(log).content().doesNotContain("starts again");
        Thread.sleep(50);
      }
      assertThat(lastDeltaKept(follow(cluster, standby))).isEqualTo(last);
      assertThat(server.rows(schemas)).doesNotContain(former);
    }
  }
}
