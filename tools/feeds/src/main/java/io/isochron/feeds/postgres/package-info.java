/** Copies schemas from a running PostgreSQL, at one snapshot. */
@NullMarked
package io.isochron.feeds.postgres;

import org.jspecify.annotations.NullMarked;
