/** Clients that compete for a few rows under faults, for the simulation and the fault test. */
@NullMarked
package io.isochron.testkit.contention;

import org.jspecify.annotations.NullMarked;
