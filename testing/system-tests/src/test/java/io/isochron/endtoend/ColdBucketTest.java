package io.isochron.endtoend;

import static io.isochron.endtoend.ColdHistoryTest.eventually;
import static io.isochron.endtoend.ColdHistoryTest.failure;
import static io.isochron.endtoend.ColdHistoryTest.sumAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.cold.store.S3Store;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ColdConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.testkit.tools.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdBucketTest extends OnCluster {
  private S3Server server;

  @Override
  ClusterConfig configure(ClusterConfig usual, Path folder) throws Exception {
    server = new S3Server(Files.createDirectory(folder.resolve("s3")));
    TextFiles.write(folder.resolve("secrets/s3-access-key"), server.accessKey());
    TextFiles.write(folder.resolve("secrets/s3-secret-key"), server.secretKey());
    S3Store.Bucket bucket = new S3Store.Bucket(server.endpoint(), S3Server.REGION, S3Server.BUCKET);
    return new ClusterConfig(usual.tls(), new ColdConfig.S3(bucket), usual.nodes());
  }

  @AfterAll
  void stopServer() {
    server.close();
  }

  @Test
  void historyIsReadFromABucketAndOnlyItIsMissedWhenTheServerGoes() throws Exception {
    long loaded = ColdHistoryTest.fill(first, "t");
    first.run("ALTER TABLE t ARCHIVE HISTORY BEFORE DELTA " + (loaded + 3));
    String lookup =
        "SELECT n FROM t FOR SYSTEM_TIME AS OF DELTA %d WHERE id = 7".formatted(loaded + 1);
    server.stop();
    eventually(
        "the engines drop their history",
        () ->
            "58030".equals(failure(first, lookup))
                && "58030".equals(failure(first, sumAt("t", loaded + 1))));
    long written = first.commit("UPSERT INTO t VALUES (7, 4)");
    assertThat(second.rowsOfEveryEngine(sumAt("t", written))).containsExactly("2000,6001");

    server.start();
    assertThat(second.rowsOfEveryEngine(lookup)).containsExactly("1");
    assertThat(second.rowsOfEveryEngine(sumAt("t", loaded + 1))).containsExactly("2000,2000");
  }

  @Test
  void periodsCloseAndTaggedDeltasOutliveTheRestThoughNodesDie(@TempDir Path folder)
      throws Exception {
    first.run("SET max_wait = '2min'");
    long created = first.commit("CREATE TABLE ledger (id INTEGER PRIMARY KEY, note TEXT)");
    for (int round = 1; round <= 50; round++) {
      first.run(
          "UPSERT INTO ledger SELECT g, md5(g || ' %d') FROM generate_series(%1$d, 1500 + %1$d) g"
              .formatted(round));
    }
    Map<String, List<String>> tagged = new LinkedHashMap<>();
    for (long delta : new long[] {created + 5, created + 30}) {
      first.run("CREATE TAG end_%d AS OF DELTA %1$d FOR TABLE ledger".formatted(delta));
      String query = "SELECT *, sys_from FROM ledger FOR SYSTEM_TIME AS OF DELTA " + delta;
      for (String which : List.of(" ORDER BY id", " WHERE id = 2", " WHERE id = 1520")) {
        tagged.put(query + which, first.rows(query + which));
      }
    }

    first.run("ALTER TABLE ledger ARCHIVE HISTORY BEFORE DELTA " + (created + 48));
    restart("column-1");
    eventually("a period closes", () -> ofLedger(first, "cold_periods") == 1);
    first.run("ALTER TABLE ledger ARCHIVE HISTORY BEFORE DELTA " + (created + 49));
    restart("analytic-1");
    assertSame(first, Client.ENGINES, tagged);

    first.run("ALTER TABLE ledger SET (retain_history = '0 deltas', keep_between_tags = false)");
    restart("row-2");
    eventually("only what tags see is cold", () -> ofLedger(first, "cold_rows") == 2 * 1500);
    first.refusal("72000", "SELECT * FROM ledger FOR SYSTEM_TIME AS OF DELTA " + (created + 6));
    assertSame(first, Client.ENGINES, tagged);

    BackupLocation place = BackupLocation.of(folder.resolve("backup").toString(), Map.of());
    Backup.take(ConfigFile.in(cluster.folder()), place);
    LocalCluster restored = BackupTest.restore(cluster, place, folder.resolve("restored"));
    try (Client copy = new Client(restored.connection().connect(0))) {
      copy.run("SET max_wait = '5min'");
      assertSame(copy, BackupTest.KEPT_ENGINES, tagged);
      assertThat(ofLedger(copy, "cold_rows")).isEqualTo(2 * 1500);
      copy.refusal("72000", "SELECT * FROM ledger FOR SYSTEM_TIME AS OF DELTA " + (created + 6));
    } finally {
      restored.down();
    }
  }

  private void restart(String node) {
    cluster.kill(node);
    cluster.start(node);
    cluster.awaitServing(node);
  }

  private static long ofLedger(Client client, String column) throws SQLException {
    return client.number("SELECT %s FROM sys.tables WHERE table_name = 'ledger'".formatted(column));
  }

  private static void assertSame(
      Client client, List<String> engines, Map<String, List<String>> answers) throws SQLException {
    for (Map.Entry<String, List<String>> it : answers.entrySet()) {
      assertThat(client.rowsOfEach(engines, it.getKey())).as(it.getKey()).isEqualTo(it.getValue());
    }
  }
}
