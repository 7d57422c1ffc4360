package io.isochron.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.cluster.LocalCluster;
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

  @Test
  @Order(9)
  void aStalePrimaryCannotMakeItsSuccessorFollowIt() throws Exception {
    first.run("CREATE TABLE IF NOT EXISTS t (id INTEGER PRIMARY KEY) WITH (shards = 1)");
    follow(cluster, standby).succeeded();
    promote(standby).succeeded();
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
}
