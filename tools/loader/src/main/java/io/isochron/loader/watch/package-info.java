/** Loading what is renamed into a folder, in order and exactly once. */
@NullMarked
package io.isochron.loader.watch;

import org.jspecify.annotations.NullMarked;
