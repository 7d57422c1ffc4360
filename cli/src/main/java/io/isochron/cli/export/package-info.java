/** Writes a table, as it was at one delta, to a file. */
@NullMarked
package io.isochron.cli.export;

import org.jspecify.annotations.NullMarked;
