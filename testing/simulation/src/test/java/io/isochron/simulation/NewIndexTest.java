package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Table;
import io.isochron.core.disk.Disk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewIndexTest {
  private Duration listing = Duration.ZERO;

  private Disk withSlowListings(Scene scene, Disk folder) {
    return Plant.intercept(
        Disk.class,
        folder,
        "list",
        (list, _) -> {
          if (!listing.isZero()) {
            scene.clock.sleep(listing);
          }
          return list.get();
        });
  }

  @Test
  void anIndexThatComesWhileAnEmptyCopyIsBeingOpenedIsBuilt() {
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          scene.hostDisk =
              disk ->
                  Plant.intercept(
                      Disk.class,
                      disk,
                      "folder",
                      (folder, _) -> withSlowListings(scene, (Disk) folder.get()));
          scene.restart("row-1", Scene.Setup.USUAL);
          scene.clock.sleep(Duration.ofSeconds(5));
          listing = Duration.ofSeconds(1);

          Table table = scene.create("late", SimCluster.ENGINES);
          scene.clock.sleep(listing.dividedBy(2));
          scene.writes.run(
              new Command.CreateIndex(table.id(), "i", List.of("payload")), Scene.WAIT);
          long entry = scene.catalog.state().index();
          scene.clock.sleep(Scene.WAIT);

          assertThat(scene.reads.areIndexesBuilt(table, entry)).isTrue();
        });
  }
}
