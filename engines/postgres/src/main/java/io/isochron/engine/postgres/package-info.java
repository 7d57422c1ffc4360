/** Copies as typed tables in a real PostgreSQL server. */
@NullMarked
package io.isochron.engine.postgres;

import org.jspecify.annotations.NullMarked;
