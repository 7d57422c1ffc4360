package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whether the simulation itself can be trusted. */
class PlantedBugsTest {
  @Test
  void aSeedReplaysExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(Simulation.run(seed, Plant.NONE)).isEqualTo(Simulation.run(seed, Plant.NONE));
    }
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "FORGOTTEN_VALUES", "FORGOTTEN_PARENTS"}) // ContentionTest finds those two.
  void aPlantedBugIsCaught(Plant plant) {
    assertThatThrownBy(
            () -> LongStream.rangeClosed(1, 200).forEach(seed -> Simulation.run(seed, plant)))
        .isInstanceOf(AssertionError.class)
        .satisfies(
            caught ->
                System.out.println(plant + ": " + caught.getMessage().lines().limit(2).toList()));
  }
}
