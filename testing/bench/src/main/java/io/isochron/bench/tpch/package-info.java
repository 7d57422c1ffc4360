/** The queries of TPC-H: checked against PostgreSQL on every engine, and timed beside DuckDB. */
@NullMarked
package io.isochron.bench.tpch;

import org.jspecify.annotations.NullMarked;
