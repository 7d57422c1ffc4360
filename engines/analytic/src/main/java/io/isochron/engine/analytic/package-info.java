/** The analytic engine: an apply only writes a part, and reads work out which rows are replaced. */
@NullMarked
package io.isochron.engine.analytic;

import org.jspecify.annotations.NullMarked;
