package io.isochron.testkit.sim;

import java.util.random.RandomGenerator;

/** What a name in a simulated folder stands for. Guarded by its {@link SimDisk}. */
sealed interface SimEntry permits SimFile, SimFolder {
  /** A fully synced copy of what a reader sees now. */
  SimEntry copy();

  /** One of the states, fully synced, in which a power loss could leave this. */
  SimEntry afterPowerLoss(RandomGenerator random);

  long bytes();
}
