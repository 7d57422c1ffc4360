package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Runs alone, because the hooks that slow Ratis down are shared by the whole process. */
@Isolated
@Timeout(180)
class SlowDiskTest {
  @TempDir Path root;

  @Test
  void disksThatAreSlowerThanAnElectionCostOnlyTime() {
    String vote = "RaftServerImpl.requestVote";
    String append = "RaftServerImpl.appendEntries.logComplete";
    Set<List<Object>> terms = ConcurrentHashMap.newKeySet();
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog catalog = members.join("gateway-1");
      // Ratis reaches these where it waits for its disk, which for a vote is once a term.
      CodeInjectionForTesting.put(
          vote, (voter, _, request) -> terms.add(List.of(voter, request[0])) && slowSync());
      CodeInjectionForTesting.put(append, (_, _, _) -> slowSync());
      String first = members.leaderAmong(THREE);
      members.cut(first, THREE);
      members.leaderAmong(without(THREE, first));
      members.assertHolds(catalog, 0);
    } finally {
      List.of(vote, append).forEach(CodeInjectionForTesting::remove);
    }
  }

  @Test
  void aLeaderWhoseDiskAloneIsSlowHandsOver() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog catalog = members.join("gateway-1");
      String slow = members.leaderAmong(THREE);
      LogFaults.beforeEachUseOfItsFolder(members.member(slow), _ -> slowSync());

      members.commit(catalog, 5);
      assertThat(members.leaderAmong(THREE)).isNotEqualTo(slow);
      members.assertHolds(catalog, 5);
    }
  }

  private static boolean slowSync() {
    LockSupport.parkNanos(Duration.ofMillis(700).toNanos());
    return true;
  }
}
