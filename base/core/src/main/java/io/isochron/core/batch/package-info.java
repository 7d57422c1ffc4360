/** Rows held as columns, with no object for each row. This is all that an engine knows of a row. */
@NullMarked
package io.isochron.core.batch;

import org.jspecify.annotations.NullMarked;
