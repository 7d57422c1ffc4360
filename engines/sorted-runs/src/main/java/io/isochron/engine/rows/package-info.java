/** Whole rows in sorted runs of pages: the row engine's store, and the memory engine's disk. */
@NullMarked
package io.isochron.engine.rows;

import org.jspecify.annotations.NullMarked;
