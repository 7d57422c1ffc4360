package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.core.run.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes from a machine that has one of the three members. */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
class OneBeaconTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String READER = "gateway-1";

  @TempDir Path root;

  private static String keepNear(Members members, boolean leads) {
    String leader = members.leaderAmong(THREE);
    String near = leads ? leader : without(THREE, leader).getLast();
    members.hideBeaconsOf(without(THREE, near));
    return near;
  }

  private static long latest(Catalog reader) {
    return Futures.join(reader.fresh(PATIENCE)).lastDelta();
  }

  /** Whether a proof took one message, and none to the member that is near. */
  private static boolean provesWithOneMessage(Members members, Catalog reader, String near) {
    members.probedBy(READER);
    latest(reader);
    List<String> probed = members.probedBy(READER);
    return probed.size() == 1 && !probed.contains(members.address(near));
  }

  private static void awaitOneMessage(Members members, Catalog reader, String near) {
    members.await("a proof takes one message", () -> provesWithOneMessage(members, reader, near));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProofTakesOneMessageAndHasEveryDeltaAlsoAfterTheNearMemberRestarts(boolean leads) {
    try (Members members = new Members(root, THREE, 1000).form()) {
      String near = keepNear(members, leads);
      Catalog reader = members.join(READER);
      Catalog writer = members.join("gateway-2");
      for (int run = 0; run < 2; run++) {
        awaitOneMessage(members, reader, near);
        for (int i = 0; i < 20; i++) {
          long delta = members.commit(writer, 1);
          assertThat(latest(reader)).isEqualTo(delta);
        }
        members.stop(near);
        long delta = members.commit(writer, 1);
        assertThat(latest(reader)).isEqualTo(delta);
        members.start(near);
      }
    }
  }

  @Test
  void aNearLeaderThatHasNotHeardOfItsSuccessorProvesNothing() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      String near = keepNear(members, true);
      Catalog reader = members.join(READER);
      Catalog writer = members.join("gateway-2");
      awaitOneMessage(members, reader, near);

      members.cut(near, List.of("catalog-1", "catalog-2", "catalog-3", "gateway-2"));
      members.cut(READER, List.of("catalog-1", "catalog-2", "catalog-3", "gateway-2"));
      members.spare((method, _) -> method.equals(CatalogMethods.PROBE));
      long delta = members.commit(writer, 2);

      assertThatThrownBy(() -> Futures.join(reader.fresh(Duration.ofMillis(300))))
          .hasMessageContaining("did not confirm");
      members.heal();
      assertThat(latest(reader)).isEqualTo(delta);
    }
  }

  @Test
  void whatANearLeaderShowedLetsReadsGoOnWhenItDies() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      String near = keepNear(members, true);
      Catalog reader = members.join(READER);
      Catalog writer = members.join("gateway-2");
      awaitOneMessage(members, reader, near);
      long delta = members.commit(writer, 3);
      members.await(
          "the logs are level, and the reader knows how far they go",
          () -> {
            ProbeReply.Lead lead = members.probe(members.leaderAmong(THREE), 0).lead();
            return provesWithOneMessage(members, reader, near)
                && lead != null
                && THREE.stream().allMatch(it -> members.probe(it, lead.committed()).quiet());
          });

      List<String> others = without(THREE, near);
      members.cut(others.getFirst(), others);
      members.spare((method, _) -> method.equals(CatalogMethods.PROBE));
      members.stop(near);

      assertThat(latest(reader)).isEqualTo(delta);
    }
  }
}
