/** {@code isochron bench}: the main job, timed and checked. */
@NullMarked
package io.isochron.bench;

import org.jspecify.annotations.NullMarked;
