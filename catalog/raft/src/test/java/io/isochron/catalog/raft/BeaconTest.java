package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.RecentChanges;
import io.isochron.core.run.Futures;
import io.isochron.core.run.SharedWords;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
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
  void aBeaconShowsWhichTablesTheLatestDeltasLeftAlone() {
    try (Members members = new Members(root, THREE, 1000).form()) {
      Catalog catalog = members.join("gateway-1");
      for (String row : List.of("row-1", "row-2")) {
        catalog.submit(new Command.AddNode(members.node(row)), members.deadline());
        members.join(row);
      }
      create(members, catalog, "read");
      create(members, catalog, "written");
      long before = catalog.state().index();

      Command.Claim claim = new Command.Claim(List.of(2), null, null, false);
      long write = catalog.submit(new Command.Open("ada", claim), members.deadline()).index();
      List<Command.Rows> rows = List.of(new Command.Rows(2, 0, 1, new byte[1]));
      long delta =
          catalog.submit(new Command.CommitRows(write, rows, null), members.deadline()).delta();
      Beacon.View beacon = beaconOf(members, members.leaderAmong(THREE));
      assertThat(lastDeltaIfUnchanged(beacon, beacon.readIndex(), 1, before)).hasValue(delta);
      assertThat(lastDeltaIfUnchanged(beacon, beacon.readIndex(), 2, before)).isEmpty();
      assertThat(lastDeltaIfUnchanged(beacon, before, 1, before))
          .as("a look across a change")
          .isEmpty();

      create(members, catalog, "defined");
      beacon = beaconOf(members, members.leaderAmong(THREE));
      assertThat(lastDeltaIfUnchanged(beacon, beacon.readIndex(), 1, before)).isEmpty();
    }
  }

  private static void create(Members members, Catalog catalog, String table) {
    Schema schema =
        new Schema(List.of(new Column(6, "id", DataType.BIGINT, true, null)), List.of(6));
    catalog.submit(
        new Command.CreateTable(table, schema, List.of("row"), "ada", null), members.deadline());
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
            ProbeReply.Lead lead = members.probe(leader, 0).lead();
            return lead != null
                && lead.voters().current().size() == 4
                && beaconOf(members, leader).votersIndex() == lead.voters().index();
          });

      members.stop(others.getFirst());
      assertThat(voters.getFirst().knowsNoTermAfter(Long.MAX_VALUE)).isFalse();
    }
  }

  private static OptionalLong lastDeltaIfUnchanged(
      Beacon.View beacon, long readIndex, int table, long stateIndex) {
    RecentChanges changes = beacon.changesAfter(stateIndex, readIndex);
    return changes.mayConcern(table) ? OptionalLong.empty() : OptionalLong.of(changes.lastDelta());
  }
}
