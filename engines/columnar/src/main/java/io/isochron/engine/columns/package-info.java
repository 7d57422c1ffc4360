/**
 * What the column-wise engines share: sorted runs of column chunks, their history, and their
 * upkeep. Each engine supplies a {@link io.isochron.engine.columns.Layout} for its current rows.
 */
@NullMarked
package io.isochron.engine.columns;

import org.jspecify.annotations.NullMarked;
