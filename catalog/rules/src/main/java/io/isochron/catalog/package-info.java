/** The one authority on schemas, open writes, deltas and placement, as other nodes see it. */
@NullMarked
package io.isochron.catalog;

import org.jspecify.annotations.NullMarked;
