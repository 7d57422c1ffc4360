package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.core.run.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes where each member shares a machine with the memory node of its number. */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
class LookoutsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String READER = "gateway-1";

  @TempDir Path root;

  private static String beside(String member) {
    return member.replace("catalog", "memory");
  }

  private Members formed() {
    Members members =
        new Members(root, THREE, 1000)
            .listing(THREE.stream().map(LookoutsTest::beside).toList())
            .form();
    THREE.forEach(member -> members.joinBeside(beside(member), member));
    return members;
  }

  private static long latest(Catalog reader) {
    return Futures.join(reader.fresh(PATIENCE)).lastDelta();
  }

  /** Waits until a proof's only messages go to the memory nodes beside these members. */
  private static void awaitAsking(Members members, Catalog reader, String... asked) {
    List<String> addresses = Stream.of(asked).map(it -> members.address(beside(it))).toList();
    members.await(
        "a proof asks only beside " + List.of(asked),
        () -> {
          members.probedBy(READER);
          latest(reader);
          return members.probedBy(READER).equals(addresses);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aProofGoesWhereALookupGoesAndHasEveryDeltaAlsoAfterThatMemberRestarts(int leader) {
    try (Members members = formed()) {
      String leading = members.leaderAmong(THREE);
      List<String> order = new ArrayList<>(without(THREE, leading));
      order.add(leader, leading);
      String far = order.get(1);
      Catalog reader = members.joinBeside(READER, order.getFirst());
      Catalog writer = members.joinBeside("gateway-2", "none");
      members.lookUpAt(beside(far));
      for (int run = 0; run < 2; run++) {
        for (int i = 0; i < 10; i++) {
          awaitAsking(members, reader, far);
          long delta = members.commit(writer, 1);
          assertThat(latest(reader)).isEqualTo(delta);
        }
        members.stop(far);
        long delta = members.commit(writer, 1);
        assertThat(latest(reader)).isEqualTo(delta);
        members.start(far);
      }
    }
  }

  @Test
  void twoFollowersProveNothingOnceEitherHasALaterEntry() {
    try (Members members = formed()) {
      String leader = members.leaderAmong(THREE);
      List<String> followers = without(THREE, leader);
      Catalog reader = members.joinBeside(READER, followers.getFirst());
      Catalog writer = members.joinBeside("gateway-2", "none");
      members.lookUpAt(beside(followers.getLast()));
      for (String lagging : followers) {
        awaitAsking(members, reader, followers.getLast());
        members.cut(lagging, THREE);
        long delta = members.commit(writer, 1);
        assertThat(latest(reader)).isEqualTo(delta);
        members.heal();
      }
    }
  }

  @Test
  void aGatewayBesideNoMemberAsksBesideTheLeaderAndWhereItsLookupGoes() {
    try (Members members = formed()) {
      String leader = members.leaderAmong(THREE);
      Catalog reader = members.joinBeside(READER, "none");
      for (String follower : without(THREE, leader)) {
        members.lookUpAt(beside(follower));
        awaitAsking(members, reader, leader, follower);
      }
    }
  }

  @Test
  void membersAreAskedThemselvesWhileTheMemoryNodesAreDown() {
    try (Members members = formed()) {
      String leader = members.leaderAmong(THREE);
      Catalog reader = members.joinBeside(READER, without(THREE, leader).getFirst());
      Catalog writer = members.joinBeside("gateway-2", "none");
      awaitAsking(members, reader, leader);
      THREE.forEach(member -> members.stop(beside(member)));
      long delta = members.commit(writer, 1);
      assertThat(latest(reader)).isEqualTo(delta);
      members.joinBeside(beside(leader), leader);
      awaitAsking(members, reader, leader);
    }
  }
}
