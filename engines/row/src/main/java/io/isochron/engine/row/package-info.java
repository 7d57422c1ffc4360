/** The row engine: whole rows in key-ordered pages, with a page index and filters. */
@NullMarked
package io.isochron.engine.row;

import org.jspecify.annotations.NullMarked;
