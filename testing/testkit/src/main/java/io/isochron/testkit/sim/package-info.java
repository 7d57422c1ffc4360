/** Stand-ins for the outside world, whose every fault follows from a seed. */
@NullMarked
package io.isochron.testkit.sim;

import org.jspecify.annotations.NullMarked;
