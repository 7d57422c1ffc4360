/** {@code isochron demo}: a small run of the main job, with a crash in the middle. */
@NullMarked
package io.isochron.cli.demo;

import org.jspecify.annotations.NullMarked;
