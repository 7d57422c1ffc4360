/** Passing the catalog's entries on, and its whole state to those that are too far behind. */
@NullMarked
package io.isochron.catalog.feed;

import org.jspecify.annotations.NullMarked;
