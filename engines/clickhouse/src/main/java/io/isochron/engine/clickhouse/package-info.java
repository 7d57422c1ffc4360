/** Copies as tables in a real ClickHouse server. */
@NullMarked
package io.isochron.engine.clickhouse;

import org.jspecify.annotations.NullMarked;
