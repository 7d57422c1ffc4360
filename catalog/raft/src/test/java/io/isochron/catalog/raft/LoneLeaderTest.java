package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LoneLeaderTest {
  @TempDir Path root;

  @Test
  void aBusyLeaderWithoutAMajorityStepsDownAndCanBeRecoveredFrom() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      long deltas = members.commit(members.join("gateway-1"), 3);
      members.stop("gateway-1");
      String leader = members.leaderAmong(THREE);
      RatisLog log = members.member(leader).running();
      members.cut(leader, THREE);
      members.await(
          "it steps down",
          () -> {
            var _ = log.append(Entry.untimed(new Request.Barrier()));
            members.rest(Duration.ofMillis(100));
            return !log.isLeader();
          });

      members.stopAll(without(THREE, leader));
      members.admin().recover(members.admin().planRecovery(), members.nodes(), members.deadline());
      members.assertHolds(members.join("gateway-1"), deltas);
    }
  }
}
