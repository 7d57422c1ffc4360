/** Writes a table, as it was at one delta, to a file. */
@NullMarked
package io.isochron.loader.export;

import org.jspecify.annotations.NullMarked;
