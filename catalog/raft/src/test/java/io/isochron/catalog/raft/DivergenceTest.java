package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.client.CatalogClient;
import io.isochron.catalog.feed.StateDigest;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Tag;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import java.nio.file.Path;
import java.time.Instant;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DivergenceTest {
  private static final long PINNED = -7061168766305099471L;

  @TempDir Path root;

  @Test
  void aMemberWhoseStateDiffersFromTheMajoritysTakesTheirs() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      Catalog catalog = members.join("gateway-1");
      members.commit(catalog, 3);
      CatalogState right = catalog.state();
      String odd = without(THREE, members.leaderAmong(THREE)).getFirst();
      falsify(members, odd, right.index(), DivergenceTest::withAnotherDelta);

      members.await(
          "it has the right state again",
          () ->
              members
                  .member(odd)
                  .lifecycle()
                  .log()
                  .filter(log -> log.replica().state().lastDelta() == right.lastDelta())
                  .isPresent());
    }
  }

  @Test
  void aNodeWhoseStateDiffersFromTheMembersStops() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      Catalog catalog = members.joinComparing("gateway-1");
      members.commit(catalog, 3);
      long index = catalog.state().index();
      THREE.forEach(name -> falsify(members, name, index, DivergenceTest::withAnotherDelta));

      assertThat(members.awaitHalt("gateway-1"))
          .hasMessageContaining("its state at entry %d differs", index);
    }
  }

  @Test
  void aNodeThatReplaysTheLogHasTheMembersDigestAtTheirLandmark() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      CatalogClient catalog = members.join("gateway-1");
      members.commit(catalog, 3);
      long index = catalog.state().index();
      RatisLog leader = members.member(members.leaderAmong(THREE)).running();
      Instant later = catalog.state().stampedAt().plusSeconds(60);
      leader.append(new Entry(later, new Request.Seat(members.node("catalog-4")))).join();
      members.await("it has followed", () -> catalog.state().index() > index);

      StateDigest digest = new StateDigest(Format.CURRENT);
      assertThat(catalog.landmark().state().index()).isEqualTo(index);
      assertThat(digest.of(catalog.landmark().state()))
          .isEqualTo(digest.of(leader.replica().landmark().state()));
    }
  }

  private record Released(long number, Map<String, List<Integer>> map, Set<String> set) {}

  private record Grown(
      long number, @Since(5) int added, Map<String, List<Integer>> map, Set<String> set) {}

  @Test
  void releasesWithOtherComponentsHaveOneDigestAtTheClustersVersion() {
    var released = new Released(7, Map.of("a", List.of(1, 2), "b", List.of()), Set.of("x", "y"));
    var grown = new Grown(released.number, 0, released.map, released.set);

    assertThat(new StateDigest(4).of(released)).as("as 878c1505 has it").isEqualTo(PINNED);
    assertThat(new StateDigest(4).of(grown)).isEqualTo(PINNED);
    assertThat(new StateDigest(5).of(grown)).isNotEqualTo(PINNED);
  }

  /**
   * A mended release that replayed such a request of version 4 would accept it, and so part from
   * the others.
   */
  @Test
  void anEntryThatMetABugIsInASnapshotBeforeItIsAnswered() {
    try (Members members = new Members(root, List.of("catalog-1"), 10_000).form()) {
      long index = members.join("gateway-1").state().index();
      members.stop("gateway-1");
      AtomicBoolean isArmed = new AtomicBoolean();
      Map<String, Tag> faulty =
          new AbstractMap<>() {
            @Override
            public Set<Map.Entry<String, Tag>> entrySet() {
              if (Thread.currentThread().getName().contains("StateMachineUpdater")
                  && isArmed.getAndSet(false)) {
                throw new IllegalStateException("a planted bug");
              }
              return Set.of();
            }
          };
      falsify(
          members,
          "catalog-1",
          index,
          it ->
              atVersion4(it).withDefinitions(it.lastDelta(), it.tables(), faulty, it.views(), it));
      RatisLog log = members.member("catalog-1").running();

      // From the second on, an entry would meet the snapshot that was begun for the one before.
      for (int nth = 0; nth < 20; nth++) {
        isArmed.set(true);
        Outcome outcome =
            log.append(new Entry(Instant.now(), new Request.MarkSpare("catalog-1", false))).join();
        assertThat(outcome.refusal().state()).isEqualTo(SqlState.INTERNAL);
        assertThat(new RaftFolder(members.folder("catalog-1"), "catalog-1").read().image())
            .satisfies(it -> assertThat(it.snapshot().position()).isEqualTo(it.last()));
      }
    }
  }

  private static CatalogState atVersion4(CatalogState state) {
    Codec<CatalogState> codec = Codec.of(CatalogState.class);
    ByteSink start = new ByteSink();
    start.writeSigned(state.index());
    byte[] bytes = codec.encode(state);
    bytes[start.size() + 2 * Long.BYTES] = Codec.of(int.class).encode(4)[0];
    return codec.decode(bytes);
  }

  private static CatalogState withAnotherDelta(CatalogState state) {
    return state.withDefinitions(99, state.tables(), state.tags(), state.views(), state);
  }

  private static void falsify(
      Members members, String name, long index, UnaryOperator<CatalogState> change) {
    Replica replica = members.member(name).running().replica();
    members.await("it is level", () -> replica.state().index() >= index);
    Replica.Image image = replica.snapshot();
    CatalogState wrong = change.apply(image.machine().state());
    replica.restore(
        new Replica.Image(
            new Machine.Image(wrong, image.machine().runs(), image.machine().lastResult(), false),
            image.history()),
        replica::contents);
  }
}
