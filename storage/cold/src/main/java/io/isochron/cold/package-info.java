/** Ended versions as Parquet files: writing them, and reading them back by key or in order. */
@NullMarked
package io.isochron.cold;

import org.jspecify.annotations.NullMarked;
