package io.isochron.catalog.raft;

import static io.isochron.catalog.raft.Members.THREE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.catalog.machine.Machine;
import io.isochron.catalog.machine.Outcome;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.Replica;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnloggedRefusalsTest {
  private static final Command ABORT_OF_NOTHING = new Command.Abort(1);

  @TempDir Path root;

  private static Outcome ask(
      Members members, String member, Catalog from, long sequence, boolean isFirst) {
    var proposal =
        new CatalogMethods.Proposal(
            from.state().clusterId(),
            new Request.Submit(from.boot(), sequence, 0, ABORT_OF_NOTHING),
            isFirst);
    return Futures.join(members.call(member, CatalogMethods.SUBMIT, proposal));
  }

  @Test
  void onlyARepeatedCommandsRefusalIsLogged() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      Catalog catalog = members.join("gateway-1");
      for (int nth = 0; nth < 200; nth++) {
        assertThatThrownBy(() -> catalog.submit(ABORT_OF_NOTHING, members.deadline()))
            .hasMessageContaining("no longer open");
      }
      members.await(
          "a repeat is refused",
          () ->
              catchThrowable(() -> ask(members, members.leaderAmong(THREE), catalog, 1000, false))
                  == null);

      Replica replica = members.member(members.leaderAmong(THREE)).running().replica();
      Machine.Run run = replica.snapshot().machine().runs().get("gateway-1");
      // An election would make the client repeat one or two.
      assertThat(members.member(members.leaderAmong(THREE)).running().synced()).isLessThan(100);
      assertThat(run.answers()).containsKey(1000L);
    }
  }

  /** Its state may be old, and the command one that the new leader accepts. */
  @Test
  void aLeaderThatIsCutOffRefusesNothing() {
    try (Members members = new Members(root, THREE, 10_000).form()) {
      Catalog catalog = members.join("gateway-1");
      String leader = members.leaderAmong(THREE);
      members.cut(leader, THREE);

      assertThatThrownBy(() -> ask(members, leader, catalog, 1000, true))
          .isInstanceOfSatisfying(
              IsochronException.class,
              it -> assertThat(it.state()).isEqualTo(SqlState.NODE_UNREACHABLE));
    }
  }
}
