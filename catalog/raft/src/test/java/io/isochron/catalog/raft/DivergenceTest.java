package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static io.isochron.catalog.raft.Members.without;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.state.CatalogState;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DivergenceTest {
  @TempDir Path root;

  @Test
  void aMemberWhoseStateDiffersFromTheMajoritysTakesTheirs() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      Catalog catalog = members.join("gateway-1");
      members.commit(catalog, 3);
      CatalogState right = catalog.state();
      String odd = without(THREE, members.leaderAmong(THREE)).getFirst();
      Replica replica = members.member(odd).running().replica();
      members.await("it is level", () -> replica.state().index() >= right.index());
      Replica.Image image = replica.snapshot();
      CatalogState state = image.machine().state();
      CatalogState wrong =
          state.withDefinitions(99, state.tables(), state.tags(), state.views(), state);
      replica.restore(
          new Replica.Image(new Machine.Image(wrong, image.machine().runs()), image.history()),
          replica::contents);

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
}
