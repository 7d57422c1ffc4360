package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Under Raft, gateways beside each member and beside none stop hearing the members, and have only
 * beacons while the catalog changes. Each must then prove the latest delta or nothing.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
class StaleBeaconsTest {
  private static final List<String> READERS =
      List.of("gateway-3", "gateway-4", "gateway-5", "gateway-6");
  private static final List<String> LOOKOUTS = List.of("memory-1", "memory-2", "memory-3");

  @TempDir Path root;

  @TempDir(factory = RestartBesideDeadTest.InMemory.class)
  Path machine;

  private final Map<String, Catalog> readers = new LinkedHashMap<>();
  private Members members;
  private Catalog writer;
  private String leader;
  private List<String> followers;

  @BeforeEach
  void create() {
    members = new Members(root, THREE, 1000).listing(LOOKOUTS).listing(READERS);
    THREE.forEach(name -> members.giveMemory(name, machine));
  }

  @AfterEach
  void close() {
    members.close();
  }

  private void deafen() {
    members.form();
    writer = members.joinBeside("gateway-1", "none");
    for (int i = 0; i < READERS.size(); i++) {
      String member = i < THREE.size() ? THREE.get(i) : "none";
      if (i < THREE.size()) {
        members.joinBeside(LOOKOUTS.get(i), member);
        members.await(
            member + " vouches for the others",
            () -> members.status(member).filter(it -> it.lastRuns().size() == 2).isPresent());
      }
      readers.put(READERS.get(i), members.joinBeside(READERS.get(i), member));
    }
    members.commit(writer, 1);
    List<String> lookouts = LOOKOUTS.stream().map(members::address).toList();
    members.await(
        "no proof asks a member",
        () -> {
          leader = members.leaderAmong(THREE);
          followers = without(THREE, leader);
          members.lookUpAt(LOOKOUTS.get(THREE.indexOf(followers.getLast())));
          READERS.forEach(members::probedBy);
          readers.values().forEach(it -> Futures.join(it.fresh(Duration.ofMinutes(1))));
          return READERS.stream().allMatch(it -> lookouts.containsAll(members.probedBy(it)));
        });
    READERS.forEach(name -> members.cut(name, THREE));
  }

  /** The poll that each had under way brings it one entry at most, and a write takes two. */
  private void requireNoneStale() {
    long delta = members.commit(writer, 2);
    readers.values().stream()
        .map(reader -> reader.fresh(Duration.ofMillis(200)))
        .toList()
        .forEach(
            proof -> {
              try {
                assertThat(Futures.join(proof).lastDelta()).isEqualTo(delta);
              } catch (IsochronException e) {
                assertThat(e.state()).isEqualTo(SqlState.UNAVAILABLE);
              }
            });
  }

  @Test
  void whileAFollowerLags() {
    deafen();
    members.cut(followers.getFirst(), THREE);
    requireNoneStale();
  }

  @Test
  void whileALeaderThatIsCutOffIsReplaced() {
    deafen();
    members.cut(leader, THREE);
    members.cut(leader, List.of("gateway-1"));
    members.leaderAmong(followers);
    writer = members.joinBeside("gateway-2", "none");
    requireNoneStale();
  }

  @Test
  void whileAMemberRestartsBesideADeadOne() {
    deafen();
    members.stopAll(followers);
    members.start(followers.getFirst());
    requireNoneStale();
  }

  @Test
  void whileAnAbsentMemberLosesItsVote() {
    members.demotingAtOnce();
    deafen();
    members.cut(followers.getFirst(), THREE);
    members.await("two are the voters", () -> members.voters().size() == 2);
    requireNoneStale();
  }
}
