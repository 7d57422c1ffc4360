package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.Standing;
import io.isochron.core.run.Futures;
import io.isochron.core.run.SharedWords;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real members show on their beacons what {@link BeaconModelTest} assumes. */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
class BeaconTest {
  @TempDir Path root;

  private static Beacon.View beaconOf(Members members, String name) {
    return new Beacon.View(SharedWords.open(members.probe(name, 0).beacon()).orElseThrow());
  }

  @Test
  void aProofWithoutMessagesHasEveryAcknowledgedDeltaAndEndsWhenItsNodeIsCutOff() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog reader = members.join("gateway-1");
      Catalog writer = members.join("gateway-2");
      AtomicInteger proofs = new AtomicInteger();
      members.await(
          "beacons have given proofs",
          () -> {
            members.heal();
            Futures.join(reader.fresh(Duration.ofMinutes(1)));
            proofs.addAndGet(reader.freshNow() == null ? 0 : 1);
            members.cut("gateway-1", THREE);
            long delta = members.commit(writer, 2);
            CatalogState proven = reader.freshNow();
            assertThat(proven == null ? delta : proven.lastDelta()).isEqualTo(delta);
            return proofs.get() >= 3;
          });

      members.heal();
      Futures.join(reader.fresh(Duration.ofMinutes(1)));
      members.cut("gateway-1", THREE);
      members.await("the beacons no longer serve", () -> reader.freshNow() == null);
    }
  }

  @Test
  void aBeaconShowsVotesChangesOfVotersAndTheEndOfItsRun() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      String deposed = members.leaderAmong(THREE);
      List<String> others = without(THREE, deposed);
      List<Beacon.View> voters = others.stream().map(it -> beaconOf(members, it)).toList();
      long term = members.probe(deposed, 0).term();

      members.cut(deposed, THREE);
      long later = members.probe(members.leaderAmong(others), 0).term();
      assertThat(later).isGreaterThanOrEqualTo(term);
      assertThat(voters).noneMatch(it -> it.knowsNoTermAfter(later - 1));
      assertThat(voters).allMatch(it -> it.knowsNoTermAfter(Long.MAX_VALUE));

      members.heal();
      members.startBeside("catalog-4", THREE);
      members.admin().addMember(members.node("catalog-4"), members.deadline());
      members.await(
          "the leader shows its four voters",
          () -> {
            String leader = members.leaderAmong(Members.FIVE);
            Standing.Lead lead = members.probe(leader, 0).lead();
            return lead != null
                && lead.voters().current().size() == 4
                && beaconOf(members, leader).votersIndex() == lead.voters().index();
          });

      members.stop(others.getFirst());
      assertThat(voters.getFirst().knowsNoTermAfter(Long.MAX_VALUE)).isFalse();
    }
  }
}
