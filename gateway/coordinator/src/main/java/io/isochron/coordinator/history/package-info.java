/** Moves history to the cold store and truncates it, on request or by a table's policies. */
@NullMarked
package io.isochron.coordinator.history;

import org.jspecify.annotations.NullMarked;
