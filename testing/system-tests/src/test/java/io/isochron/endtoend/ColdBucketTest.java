package io.isochron.endtoend;

import static io.isochron.endtoend.ColdHistoryTest.eventually;
import static io.isochron.endtoend.ColdHistoryTest.failure;
import static io.isochron.endtoend.ColdHistoryTest.sumAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cold.store.S3Store;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ColdConfig;
import io.isochron.config.TextFiles;
import io.isochron.testkit.tools.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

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
}
