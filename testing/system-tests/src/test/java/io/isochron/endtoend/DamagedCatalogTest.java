package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.cluster.LocalCluster;
import io.isochron.config.ClusterConfig;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens what the release of format 3 damaged, as {@code src/test/formats/record-damage} packed it.
 */
class DamagedCatalogTest {
  /** The catalog stores its nodes' addresses. */
  private static final int RECORDED_PORT = 2900;

  private static final Map<String, Integer> SHAPE =
      Map.of("gateway", 1, "catalog", 1, "row", 1, "column", 1, "memory", 0, "analytic", 1);

  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void unpack() throws IOException {
    Path archive = Path.of("src/test/formats/format-3-damaged.tar.xz").toAbsolutePath();
    Tools.run(folder, List.of("tar", "-xf", archive.toString()));
  }

  @AfterEach
  void stop() {
    cluster.down();
  }

  @Test
  void itsFoldersOpenWholeAndTheUpgradeMendsThem() throws Exception {
    layOut(folder);
    Files.delete(folder.resolve("unformed"));
    isochron("cluster", "up");
    checkAroundTheUpgrade();
  }

  @Test
  void itsBackupRestoresWholeAndTheUpgradeMendsIt() throws Exception {
    layOut(folder.resolve("restored"));
    isochron("restore", "--from", folder.resolve("backup").toString());
    checkAroundTheUpgrade();
  }

  private void checkAroundTheUpgrade() throws Exception {
    try (Client client = new Client(cluster.connection().connect(0))) {
      client.run("SET max_wait = '5min'");
      checkWhole(client, List.of("row", "column"));
      client.refusal("0A000", "BEGIN; SELECT resume_write(1)");
      client.run("ROLLBACK");
      assertThat(client.rows("SELECT version, upgrade FROM sys.version"))
          .containsExactly("3,scheduled");
      isochron("cluster", "upgrade");
      assertThat(client.rows("SELECT oid FROM pg_type WHERE typtype = 'e'"))
          .hasSizeGreaterThan(1)
          .doesNotHaveDuplicates();
      checkWhole(client, List.of("row", "column", "analytic"));
      checkMended(client);
      checkWhole(client, List.of("auto"));
      client.run("DROP TAG revived");
    }
  }

  private void checkWhole(Client client, List<String> engines) throws IOException, SQLException {
    List<String> answers = Files.readAllLines(folder.resolve("answers"));
    assertThat(answers).hasSizeGreaterThan(40);
    for (String engine : engines) {
      client.run("SET engine = '" + engine + "'");
      for (String line : answers) {
        List<String> answer = List.of(line.split("\t", -1));
        assertThat(client.rows(answer.getFirst()))
            .as("%s on the %s engine", answer.getFirst(), engine)
            .isEqualTo(answer.subList(1, answer.size()));
      }
    }
    client.run("RESET engine");
    assertThat(client.rows("TABLE at_opening")).containsExactlyInAnyOrder("1,10,2", "2,20,4");
    assertThat(client.rows("SELECT * FROM blue FOR SYSTEM_TIME AS OF TAG revived"))
        .containsExactly("2,2");
    assertThat(client.rows("SELECT name, tables FROM sys.tags ORDER BY 1"))
        .containsExactly("opening,ledger", "revived,blue");
    assertThat(client.rows("SELECT name, tables FROM sys.consumers ORDER BY 1"))
        .containsExactly("billing,ledger", "mirror,green");
  }

  private static void checkMended(Client client) throws SQLException {
    client.run("REVOKE SELECT ON amounts FROM clerk", "SET ROLE clerk");
    assertThat(client.rows("TABLE headcount")).containsExactly("1");
    client.refusal("42501", "TABLE amounts");
    client.refusal("42501", "SELECT * FROM journal FOR SYSTEM_TIME AS OF TAG opening");
    client.run("RESET ROLE");

    assertThat(client.rows("SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1"))
        .containsExactly("amounts", "at_opening", "headcount");
    client.run("DROP TYPE mood CASCADE");
    assertThat(client.rows("SELECT stage FROM sales")).containsExactly("paid");
    client.run("ALTER TABLE ledger ALTER id TYPE TEXT", "ALTER TABLE sales ALTER id TYPE TEXT");
    client.run("RESTORE TABLE ledger TO TAG opening");
    assertThat(client.rows("SELECT sum(net) FROM ledger")).containsExactly("30.00");
  }

  private void layOut(Path place) {
    cluster = LocalCluster.create(place, ClusterConfig.local(RECORDED_PORT, SHAPE));
    cluster.config().names().forEach(node -> cluster.configure(node, it -> it.withMemoryMb(600)));
  }

  /** In a process of its own, since this one writes the newest format, which nodes would adopt. */
  private void isochron(String... arguments) throws Exception {
    Run.of(cluster.folder(), ".", arguments).succeeded();
  }
}
