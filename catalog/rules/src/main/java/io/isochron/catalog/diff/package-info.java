/** The difference between two states, derived from the declarations of their records. */
@NullMarked
package io.isochron.catalog.diff;

import org.jspecify.annotations.NullMarked;
