package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.backup.Restore;
import io.isochron.catalog.Command;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cli.kestrel.FreePorts;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.client.Roster;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ColdConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.config.TextFiles;
import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands, when they are cut off, repeated, or meet a cluster that is not right. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InterruptedCommandsTest {
  private static final Map<String, Integer> SMALL =
      Map.of("catalog", 1, "gateway", 1, "row", 1, "column", 1, "memory", 0, "analytic", 0);

  @TempDir static Path folder;
  private static int port;
  private static long archived;
  private static BackupLocation backup;

  private final List<LocalCluster> clusters = new ArrayList<>();

  @BeforeAll
  static void backUp() throws Exception {
    port = FreePorts.claim();
    LocalCluster source = LocalCluster.create(folder.resolve("source"), small());
    try {
      source.up();
      try (Client client = new Client(source.connection().connect(0))) {
        client.run("SET max_wait = '4min'", "CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER)");
        archived = client.commit("INSERT INTO t SELECT g, 1 FROM generate_series(1, 20) g");
        client.run(
            "ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + client.commit("UPDATE t SET v = 0"));
      }
      backup = BackupLocation.of(folder.resolve("backup").toString(), Map.of());
      Backup.take(ConfigFile.in(source.folder()), backup);
    } finally {
      source.down();
    }
  }

  @AfterEach
  void stopClusters() {
    clusters.forEach(LocalCluster::down);
  }

  private static ClusterConfig small() {
    return small(Map.of());
  }

  private static ClusterConfig small(Map<String, Integer> changes) {
    Map<String, Integer> shape = new HashMap<>(SMALL);
    shape.putAll(changes);
    ClusterConfig config = ClusterConfig.local(port, shape);
    return new ClusterConfig(
        false, config.cold(), config.nodes().stream().map(it -> it.withMemoryMb(500)).toList());
  }

  private LocalCluster create(String name, ClusterConfig config) {
    clusters.add(LocalCluster.create(folder.resolve(name), config));
    return clusters.getLast();
  }

  private LocalCluster copyOfSource(String name) throws IOException {
    Tools.run(folder, List.of("cp", "-a", "source", name));
    clusters.add(LocalCluster.open(folder.resolve(name)));
    return clusters.getLast();
  }

  private static void interruptRestore(LocalCluster cluster, Consumer<Operator> done) {
    assertThatThrownBy(
            () ->
                cluster.restore(
                    done.andThen(
                        _ -> {
                          throw new CancellationException();
                        })))
        .isInstanceOf(CancellationException.class);
  }

  private static void assertWhole(LocalCluster cluster) throws Exception {
    try (Client client = new Client(cluster.connection().connect(0))) {
      client.run("SET max_wait = '4min'");
      assertThat(client.number("SELECT sum(v) FROM t FOR SYSTEM_TIME AS OF DELTA " + archived))
          .isEqualTo(20);
    }
  }

  @Test
  void aRestoreIsRefusedUntilEveryMachineSeesTheSameColdStore() throws Exception {
    // Each node runs in its own folder, and so has its own mount point.
    ColdConfig mount = new ColdConfig.Folder("/proc/self/cwd/mount");
    LocalCluster cluster = create("unmounted", new ClusterConfig(false, mount, small().nodes()));
    Path share = Files.createDirectory(folder.resolve("share"));
    Files.createSymbolicLink(
        Files.createDirectory(cluster.folder().resolve("row-1")).resolve("mount"), share);
    Path bare = Files.createDirectories(cluster.folder().resolve("column-1/mount"));

    assertThatThrownBy(() -> cluster.restore(new Restore(backup, cluster.config())::form))
        .hasMessageContaining("mount it on every machine");

    Files.move(bare, folder.resolve("hidden"));
    Files.createSymbolicLink(bare, share);
    cluster.restore(new Restore(backup, cluster.config())::form);
    assertWhole(cluster);
  }

  @Test
  void aRestoreThatWasCutOffOnceItHadFormedTheClusterIsFinishedByARerunButOnlyOnce()
      throws Exception {
    LocalCluster cluster = create("rerun", small());
    interruptRestore(cluster, new Restore(backup, cluster.config())::form);

    assertThat(Run.of(folder, "rerun", "restore", "--from", "backup", "--nodes", "row=2").failed())
        .contains("delete the folder");
    assertThat(Run.of(folder, "rerun", "restore", "--from", "backup").succeeded())
        .endsWith("delta " + (archived + 1));
    assertWhole(cluster);
    assertThat(Run.of(folder, "rerun", "restore", "--from", "backup").failed())
        .contains("already holds a cluster");
    assertWhole(cluster);
  }

  @Test
  void aRerunFinishesARestoreWhoseNodesHaveStoppedToo() throws Exception {
    LocalCluster cluster = create("rebooted", small(Map.of("catalog", 3)));
    interruptRestore(cluster, new Restore(backup, cluster.config())::form);
    cluster.down();

    cluster.restore(new Restore(backup, cluster.config())::form);
    assertWhole(cluster);
  }

  @Test
  void upStartsTheClusterThatARestoreHadFormedAndNoOther() throws Exception {
    LocalCluster cluster = create("formed", small());
    interruptRestore(cluster, _ -> {});
    assertThatThrownBy(cluster::up).hasMessageContaining("did not finish");

    interruptRestore(cluster, new Restore(backup, cluster.config())::form);
    cluster.down();
    cluster.up();
    assertWhole(cluster);
  }

  @Test
  void aRerunOfARestoreHasTheShapeThatItAsksFor() throws Exception {
    LocalCluster cluster = create("reshaped", small());
    interruptRestore(cluster, _ -> {});

    String shape = "catalog=1,gateway=1,row=0,column=2,memory=0,analytic=0";
    String other = String.valueOf(port + 40);
    Run.of(folder, "reshaped", "restore", "--from", "backup", "--port", other, "--nodes", shape)
        .succeeded();

    assertThat(cluster.pids()).containsOnlyKeys("catalog-1", "gateway-1", "column-1", "column-2");
    assertThat(cluster.connection().gateways().getFirst().port()).isEqualTo(port + 40);
    assertWhole(cluster);
  }

  @Test
  void aRestoreDoesNotWaitOutItsHoursForANodeThatHasDied() {
    LocalCluster cluster = create("bereft", small());
    Restore restore = new Restore(backup, cluster.config());
    cluster.restore(restore::form);
    cluster.kill("column-1");
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      assertThatThrownBy(
              () -> restore.awaitCopies(operator, Duration.ofHours(12), Duration.ofSeconds(1)))
          .hasMessageContaining("column-1 does not serve");
    }
  }

  @Test
  void aCopysCommandsNeverTakeTheOriginalForIt() throws Exception {
    LocalCluster original = copyOfSource("original");
    LocalCluster copy = copyOfSource("copy");
    original.up();
    original.kill("row-1");

    for (Runnable command :
        List.<Runnable>of(
            copy::up,
            () -> copy.start("row-1"),
            () -> copy.add("row"),
            () -> copy.remove("row-1", Duration.ZERO))) {
      assertThatThrownBy(command::run).hasMessageContaining("another copy of this cluster");
    }
    assertThat(copy.pids()).isEmpty();

    Files.writeString(folder.resolve("rows.csv"), "k,v\n99,1\n");
    for (String command : List.of("load t rows.csv", "export t out.csv", "status")) {
      assertThat(Run.of(folder, "copy", command.split(" ")).failed()).contains("another copy");
    }
    Tools.run(folder, List.of("cp", "original/env", "copy/env"));
    Tools.run(folder, List.of("cp", "original/env", "env-alone"));
    for (String shell : List.of("bash", "sh")) {
      assertThat(portAfterSourcing(shell, "copy/env")).doesNotContainPattern("^[0-9]");
      assertThat(portAfterSourcing(shell, "original/env")).isEqualTo(String.valueOf(port));
      assertThat(portAfterSourcing(shell, "env-alone")).isEqualTo(String.valueOf(port));
    }
  }

  private static String portAfterSourcing(String shell, String env) throws IOException {
    return new ProcessBuilder(shell, "-ec", ". \"./$1\"; printenv PGPORT", shell, env)
        .directory(folder.toFile())
        .start()
        .inputReader()
        .readLine();
  }

  private static void interrupt(NodeConfig node) {
    throw new CancellationException(node.name());
  }

  private static void interruptAdd(LocalCluster cluster, String role, Consumer<NodeConfig> start) {
    interruptAdd(cluster, role, null, start);
  }

  private static void interruptAdd(
      LocalCluster cluster, String role, @Nullable String url, Consumer<NodeConfig> start) {
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      assertThatThrownBy(
              () ->
                  new Roster(operator)
                      .add(
                          (config, used) -> config.next(role, null, used).withMemoryMb(500),
                          url,
                          start,
                          InterruptedCommandsTest::interrupt,
                          Duration.ofMinutes(4)))
          .isInstanceOf(CancellationException.class);
    }
  }

  @Test
  void aRerunOfAddFinishesANodeThatHadAlreadyStarted() throws Exception {
    LocalCluster cluster = copyOfSource("grown");
    cluster.up();
    for (String role : List.of("row", "catalog")) {
      interruptAdd(cluster, role, node -> cluster.start(node.name()));
      cluster.awaitServing(role + "-2");

      assertThat(cluster.add(role, it -> it.withMemoryMb(500))).isEqualTo(role + "-2");
    }
  }

  @Test
  void aRerunOfAddDoesNotPassAnotherServerOffAsTheFirst() throws Exception {
    LocalCluster cluster = copyOfSource("served");
    cluster.up();
    try (PostgresServer server = new PostgresServer(0, List.of())) {
      interruptAdd(cluster, "postgres", server.url(), node -> cluster.start(node.name()));
      String other = server.url().replace("postgres://", "postgresql://");

      assertThatThrownBy(() -> cluster.add("postgres", other, it -> it.withMemoryMb(500)))
          .hasMessageContaining("another URL");
      assertThat(cluster.add("postgres", server.url(), it -> it.withMemoryMb(500)))
          .isEqualTo("postgres-1");
    }
  }

  @Test
  void aRerunOfAddFinishesANodeThatHadFailedToStart() throws Exception {
    LocalCluster cluster = copyOfSource("stillborn");
    cluster.up();
    Path obstacle = cluster.dataFolder("row-2");
    assertThatThrownBy(
            () ->
                cluster.add(
                    "row",
                    it -> {
                      TextFiles.createFolder(cluster.folder().resolve("row-2"));
                      TextFiles.write(obstacle, "no folder");
                      return it.withMemoryMb(500);
                    }))
        .hasMessageContaining("row-2 has stopped");
    Files.delete(obstacle);

    assertThat(cluster.add("row", it -> it.withMemoryMb(500))).isEqualTo("row-2");
  }

  @Test
  void upNamesHalfAddedNodesAndWaitsOnlyForThoseThatWereLetIn() throws Exception {
    LocalCluster cluster = copyOfSource("unseated");
    cluster.up();
    interruptAdd(cluster, "catalog", InterruptedCommandsTest::interrupt);
    interruptAdd(cluster, "row", InterruptedCommandsTest::interrupt);
    cluster.down();
    List<String> told = new CopyOnWriteArrayList<>();

    assertThat(cluster.telling(told::add).up()).isEqualTo(5);

    assertThat(String.join("\n", told)).contains("addition of catalog-2", "addition of row-2");
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      assertThat(operator.isServing(cluster.config().node("row-2").rpc().listen(), "row-2"))
          .isTrue();
    }
    assertWhole(cluster);
    assertThat(cluster.add("catalog", it -> it.withMemoryMb(500))).isEqualTo("catalog-2");
  }

  @Test
  void upLeavesOutTheNodesThatWentOnLeavingAfterRemoveWasCutOff() throws Exception {
    LocalCluster cluster = copyOfSource("shrunk");
    cluster.up();
    cluster.add("gateway", it -> it.withMemoryMb(500));
    cluster.add("catalog", it -> it.withMemoryMb(500));
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      operator.ask(OperatorMethods.SUBMIT, new Command.RetireNode("gateway-1"));
      while (operator.members().containsKey("gateway-1")) {
        Operator.pause();
      }
      operator.admin().removeMember("catalog-2", operator.scheduler().deadline(Duration.ofDays(1)));
    }
    assertThatThrownBy(() -> cluster.remove("gateway-2", Duration.ZERO))
        .hasMessageContaining("last gateway");
    cluster.down();

    cluster.up();

    assertThat(cluster.config().names())
        .containsExactlyInAnyOrder("catalog-1", "gateway-2", "row-1", "column-1");
    assertWhole(cluster);
  }
}
