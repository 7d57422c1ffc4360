package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.backup.BackupLocation;
import io.isochron.backup.RestorePoint;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.config.ClusterConfig;
import io.isochron.core.bytes.Format;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what each release stored, as {@code src/test/formats/record} packed it. */
class ReleasedFormatsTest {
  /** The catalog stores its nodes' addresses. */
  private static final int RECORDED_PORT = 20100;

  private static final Map<String, Integer> SHAPE =
      Map.of("gateway", 1, "row", 1, "column", 1, "memory", 1, "analytic", 1);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void crashedDataFoldersGiveTheSameAnswersOnEveryEngineAndTakeNewWrites(int format)
      throws Exception {
    LocalCluster cluster = create(folder);
    unpack(format);
    Files.delete(folder.resolve("unformed"));
    try {
      isochron(cluster, "cluster", "up");
      checkAnswers(cluster, Long.MAX_VALUE);
      try (Client client = new Client(cluster.connection().connect(0))) {
        long last = client.number("SELECT max(delta) FROM sys.deltas");
        client.refusal("23505", "BEGIN; SET LOCAL label = 'round-9'; DELETE FROM notes; COMMIT");
        client.run("ROLLBACK");
        for (int round = 0; round < 20; round++) {
          client.run("UPDATE shipments SET charge = charge + 1 WHERE id % 9 = " + round % 9);
        }
        client.run("ALTER TABLE shipments ARCHIVE HISTORY BEFORE DELTA " + last);
        assertThat(client.rows("CHECK TABLE shipments"))
            .hasSize(4)
            .allMatch(it -> it.endsWith("t"));
      }
      checkThatItsBackupGoesOn(cluster, format);
      checkThatAStringWhichNothingHoldsIsRefused(cluster);
      checkThatItIsUpgradedOnlyNow(cluster, format);
      checkThatItsOldDeltasCanBeSealed(cluster);
      cluster.down();
      isochron(cluster, "cluster", "up");
      // The answers at the last recorded delta are of the present, which has changed.
      checkAnswers(cluster, Long.parseLong(answers().getLast()[0]) - 1);
    } finally {
      cluster.down();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aBackupRestoresToTheSameAnswersOnEveryEngine(int format) throws Exception {
    unpack(format);
    LocalCluster cluster = create(folder.resolve("restored"));
    try {
      isochron(cluster, "restore", "--from", backup());
      RestorePoint point = RestorePoint.latestIn(BackupLocation.of(backup(), Map.of()));
      checkAnswers(cluster, point.delta());
    } finally {
      cluster.down();
    }
  }

  /** In a process of its own, since this one writes the newest format, which nodes would adopt. */
  private static void isochron(LocalCluster cluster, String... arguments) throws Exception {
    Run.of(cluster.folder(), ".", arguments).succeeded();
  }

  private String backup() {
    return folder.resolve("backup").toString();
  }

  private static void checkThatItIsUpgradedOnlyNow(LocalCluster cluster, int format)
      throws Exception {
    isochron(cluster, "cluster", "upgrade");
    try (Client client = new Client(cluster.connection().connect(0))) {
      assertThat(client.rows("SELECT detail FROM sys.events WHERE kind = 'upgrade'"))
          .containsExactly(
              "from version %d to %d"
                  .formatted(Math.max(format, Format.OLDEST_WRITTEN), Format.CURRENT));
    }
  }

  private static void checkThatAStringWhichNothingHoldsIsRefused(LocalCluster cluster)
      throws SQLException {
    try (Client client = new Client(cluster.connection().connect(0))) {
      client.refusal("0A000", "CREATE TAG too_early SEALED");
      client.refusal("0A000", "ALTER TABLE shipments SET (read_lease = '250ms')");
      client.refusal("0A000", "CREATE TABLE named (d TEXT DEFAULT 'shipments'::regclass)");
      client.run(
          "CREATE SEQUENCE drawn",
          "CREATE TABLE named (d INT DEFAULT nextval('drawn'::regclass)) WITH (shards = 1)");
    }
  }

  private void checkThatItsOldDeltasCanBeSealed(LocalCluster cluster) throws Exception {
    try (Client client = new Client(cluster.connection().connect(0))) {
      client.run("CREATE TAG upgraded SEALED");
      String receipt =
          client.rows("SELECT digest FROM sys.tags WHERE name = 'upgraded'").getFirst();
      long oldest =
          client.number("SELECT oldest_delta FROM sys.tables WHERE table_name = 'shipments'");
      assertThat(client.rows("VERIFY TAG upgraded DIGEST '%s'".formatted(receipt)))
          .anyMatch(it -> it.startsWith("shipments," + oldest + ","));
      isochron(cluster, "backup", "--to", backup(), "--incremental");
      Run.alone(folder, "verify", "--from", backup(), "--tag", "upgraded", "--digest", receipt)
          .succeeded();
    }
  }

  private void checkThatItsBackupGoesOn(LocalCluster cluster, int format) throws Exception {
    isochron(cluster, "backup", "--to", backup(), "--incremental");
    assertThat(Files.exists(folder.resolve("backup/chain-2/seal")))
        .as("a new chain has begun")
        .isEqualTo(format < 3);
  }

  private static LocalCluster create(Path place) {
    LocalCluster cluster = LocalCluster.create(place, ClusterConfig.local(RECORDED_PORT, SHAPE));
    cluster.config().names().forEach(node -> cluster.configure(node, it -> it.withMemoryMb(600)));
    return cluster;
  }

  private void unpack(int format) throws IOException {
    Path archive = Path.of("src/test/formats/format-" + format + ".tar.xz").toAbsolutePath();
    Tools.run(folder, List.of("tar", "-xf", archive.toString()));
  }

  /** Each is a delta, the MD5 of a query's rows, and the query. */
  private List<String[]> answers() throws IOException {
    return Files.readAllLines(folder.resolve("answers")).stream()
        .map(line -> line.split("\t", 3))
        .toList();
  }

  private void checkAnswers(LocalCluster cluster, long upToDelta) throws Exception {
    List<String[]> answers =
        answers().stream().filter(answer -> Long.parseLong(answer[0]) <= upToDelta).toList();
    assertThat(answers).hasSizeGreaterThan(50);
    try (Client client = new Client(cluster.connection().connect(0))) {
      client.run("SET max_wait = '5min'", "SET TimeZone = 'UTC'");
      for (String engine : Client.ENGINES) {
        client.run("SET engine = '" + engine + "'");
        for (String[] answer : answers) {
          if (answer[2].contains("FROM counter") && !List.of("row", "column").contains(engine)) {
            continue; // It is in only two engines.
          }
          byte[] csv = client.copyOut("(" + answer[2] + ")").getBytes(UTF_8);
          assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(csv)))
              .as("%s on the %s engine", answer[2], engine)
              .isEqualTo(answer[1]);
        }
      }
    }
    checkUserAndTag(cluster);
  }

  private static void checkUserAndTag(LocalCluster cluster) throws SQLException {
    String url;
    try (var connection = cluster.connection().connect(0)) {
      url = connection.getMetaData().getURL().replaceFirst("\\?.*", "");
    }
    try (Client auditor =
        new Client(DriverManager.getConnection(url, "auditor", "reads-shipments"))) {
      auditor.run("SET delta = 'closed'");
      assertThat(auditor.rows("SELECT status, charge FROM shipments WHERE id = 9"))
          .containsExactly("S1,13.25");
      auditor.refusal("42501", "SELECT * FROM notes");
    }
  }
}
