package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.SiteCommand;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.client.OperatorMethods;
import io.isochron.config.ConfigFile;
import io.isochron.config.FolderLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The commands that change a site's role, given at the wrong moment or cut short. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SiteChangesTest extends OnTwoSites {
  private static Run promote(LocalCluster site) throws Exception {
    return isochron(site, "cluster", "promote", "--yes");
  }

  /** As a promotion does before it is cut off. */
  private void fenceFor(UUID successor) {
    try (Operator operator = new Operator(ConfigFile.in(cluster.folder()))) {
      operator.ask(OperatorMethods.SUBMIT, new Command.OfSite(new SiteCommand.Fence(successor)));
    }
  }

  @Test
  @Order(1)
  void anUnfinishedStandbyNeverBecomesAnEmptyPrimaryAndLeavesNoSnapshot() throws Exception {
    first.run("CREATE TABLE t (id INTEGER PRIMARY KEY) WITH (shards = 1)");
    try (var _ = FolderLock.tryOn(standby.folder().resolve("promotion-lock")).orElseThrow()) {
      follow(cluster, standby).failed();
    }
    assertThatThrownBy(standby::up).hasMessageContaining("did not finish");
    follow(cluster, standby).succeeded();
    Path left = Files.createDirectory(standby.folder().resolve("standby-snapshot"));
    follow(cluster, standby).succeeded();
    assertThat(left).doesNotExist();
  }

  @Test
  @Order(2)
  void aPromotionThatFailsLeavesThePrimaryTakingWrites() throws Exception {
    follow(cluster, standby).succeeded();
    UUID id;
    try (Client copy = connect(standby)) {
      id = UUID.fromString(copy.rows("SELECT cluster_id FROM sys.replication").getFirst());
    }
    standby.config().withRole("gateway").forEach(it -> standby.kill(it.name()));
    first.run("BEGIN", "INSERT INTO t VALUES (1)");
    assertThat(promote(standby).failed()).contains("nothing was changed");
    first.run("COMMIT");

    fenceFor(id);
    assertThat(promote(standby).failed()).contains("takes writes again");
    standby.up();
    try (Client primary = connect(cluster);
        Client copy = connect(standby)) {
      primary.run("INSERT INTO t VALUES (2)");
      awaitLevel(primary, copy);
      assertThat(copy.rows("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
    }
  }

  @Test
  @Order(3)
  void aPurgeWaitsForABackupOfTheStandby() throws Exception {
    long delta = first.commit("CREATE TABLE doomed (id INTEGER PRIMARY KEY) WITH (shards = 1)");
    try (Client copy = connect(standby);
        Operator backup = new Operator(ConfigFile.in(standby.folder()))) {
      awaitLevel(first, copy);
      backup.ask(OperatorMethods.SUBMIT, new Command.CreateTag("backup-1", delta, List.of(), ""));
      first.run("DROP TABLE doomed PURGE");
      await(copy, "trouble LIKE '%backup-1' OR last_delta > " + delta);
      assertThat(copy.rows("SELECT * FROM doomed FOR SYSTEM_TIME AS OF DELTA " + delta)).isEmpty();
      backup.ask(OperatorMethods.SUBMIT, new Command.DropTag("backup-1"));
      awaitLevel(first, copy);
      copy.refusal("42P01", "SELECT * FROM doomed");
    }
  }

  @Test
  @Order(4)
  void aStalePrimaryCannotMakeItsSuccessorFollowIt() throws Exception {

    Path left = Files.createDirectory(standby.folder().resolve("standby-snapshot"));
    promote(standby).succeeded();
    assertThat(left).doesNotExist();
    follow(standby, cluster).succeeded();
    standby.down();
    promote(cluster).succeeded();
    try (Client successor = connect(cluster)) {
      successor.run("INSERT INTO t VALUES (-1)");
      standby.up();
      assertThat(follow(standby, cluster).failed()).contains("was promoted after");
      successor.run("INSERT INTO t VALUES (-2)");
      assertThat(successor.number("SELECT count(*) FROM t WHERE id < 0")).isEqualTo(2);
    }
  }

  @Test
  @Order(5)
  void aPrimaryThatReturnsHoldsNoHistoryForItsSuccessor() throws Exception {
    assertThat(follow(cluster, standby).succeeded()).doesNotContain("starting from");
    try (Client returned = connect(standby)) {
      assertThat(returned.rows("SELECT name FROM sys.consumers")).isEmpty();
    }
  }

  @Test
  @Order(6)
  void aStandbyVouchesForNoTimeAfterItsPrimaryMadeWayForAnother() throws Exception {
    fenceFor(UUID.randomUUID());
    String claims = "complete_until >= '%s'".formatted(Instant.now().plusMillis(500));
    try (Client copy = connect(standby)) {
      await(copy, "trouble LIKE '%made way%' OR " + claims);
      assertThat(copy.rows("SELECT " + claims + " FROM sys.replication")).containsExactly("f");
    }
  }
}
