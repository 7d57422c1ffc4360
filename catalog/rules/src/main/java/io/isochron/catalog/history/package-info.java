/** Every delta and label there has ever been, mostly in immutable files outside the heap. */
@NullMarked
package io.isochron.catalog.history;

import org.jspecify.annotations.NullMarked;
