package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.testkit.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullNodeTest {
  private static final List<String> KEYS = Scene.keys(1000);

  @Test
  void aShardMovesOffANodeWhoseDiskIsFull() {
    List<String> holders = new ArrayList<>();
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          holders.add(scene.holder("row"));
          scene.node(holders.getFirst()).disk.capacity(0);
          scene.upsert(KEYS, 1000);
          scene.clock.sleep(Duration.ofMinutes(3));
          holders.add(scene.holder("row"));
        });
    assertThat(holders).doesNotHaveDuplicates();
  }

  @Test
  @ExpectedToFail(
      value = "deletions wait for every catalog member",
      withExceptions = AssertionError.class)
  void aPurgeFreesSpaceWhileACatalogMemberIsDown() {
    List<Long> used = new ArrayList<>();
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.upsert(KEYS, 1000);
          scene.await(() -> scene.catalog.state().stages().isEmpty());
          scene.clock.sleep(Duration.ofSeconds(10));
          SimDisk disk = scene.node(scene.holder("row")).disk;
          used.add(disk.usedBytes());
          scene.replicatedThrough = scene.catalog.state().index();
          scene.writes.run(
              new Command.DropTable(scene.table().id(), true, false, "owner", null), Scene.WAIT);
          scene.clock.sleep(Duration.ofMinutes(3));
          used.add(disk.usedBytes());
        });
    assertThat(used.getLast()).isLessThan(used.getFirst() / 2);
  }
}
