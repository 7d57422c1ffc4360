/** How large the copies are, how much room the nodes have, and what the cluster could lose. */
@NullMarked
package io.isochron.coordinator.capacity;

import org.jspecify.annotations.NullMarked;
