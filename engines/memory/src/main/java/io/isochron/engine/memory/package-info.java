/**
 * The memory engine: an off-heap hash index over current rows, with sorted runs on disk behind it.
 */
@NullMarked
package io.isochron.engine.memory;

import org.jspecify.annotations.NullMarked;
