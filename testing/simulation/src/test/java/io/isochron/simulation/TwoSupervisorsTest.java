package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * One supervisor decides to drop a copy, and is held up. Two other copies go down, and the second
 * supervisor releases a stage that only the doomed copy and one more have on disk.
 */
class TwoSupervisorsTest {
  @Test
  void aCopyIsNotDroppedOnceAReleaseHasCountedOnIt() {
    assertThat(holdersAtTheEnd(decided -> decided)).anyMatch(name -> name.startsWith("analytic"));
  }

  @Test
  void itWouldBeIfTheCatalogDidNotCheck() {
    assertThat(holdersAtTheEnd(Command.Decided::command))
        .noneMatch(name -> name.startsWith("analytic"));
  }

  private static List<String> holdersAtTheEnd(Function<Command.Decided, Command> sent) {
    List<String> holders = new ArrayList<>();
    Scene.play(
        SimCluster.ENGINES,
        scene -> {
          CompletableFuture<Done> decided = new CompletableFuture<>();
          CompletableFuture<Done> resumed = new CompletableFuture<>();
          scene.supervised = false;
          scene.supervise(
              Plant.intercept(
                  Catalog.class,
                  scene.catalog,
                  "submit",
                  (submit, arguments) -> {
                    if (arguments[0] instanceof Command.Decided command) {
                      decided.complete(Done.DONE);
                      Futures.join(resumed);
                      arguments[0] = sent.apply(command);
                    }
                    return submit.get();
                  }));
          scene.writes.run(
              new Command.SetEngines(scene.table().id(), List.of("row", "column", "memory")),
              Scene.WAIT);
          Futures.join(decided);

          scene.kill(scene.holder("row"));
          scene.kill(scene.holder("memory"));
          scene.supervised = true;
          long delta = scene.upsert(Scene.keys(100), 20_000);
          scene.await(() -> scene.table().shards().getFirst().released() == delta);

          resumed.complete(Done.DONE);
          scene.clock.sleep(Duration.ofSeconds(5));
          holders.addAll(scene.table().shards().getFirst().holders());
        });
    return holders;
  }
}
