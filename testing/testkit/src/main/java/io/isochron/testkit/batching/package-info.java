/** Clients that send batches under faults, for the simulation and the fault test. */
@NullMarked
package io.isochron.testkit.batching;

import org.jspecify.annotations.NullMarked;
