/** A client that checks its loads and sends late rows, for the simulation and the fault test. */
@NullMarked
package io.isochron.testkit.feeding;

import org.jspecify.annotations.NullMarked;
