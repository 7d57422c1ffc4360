/** A small HTTP server with a bound on everything. */
@NullMarked
package io.isochron.console.http;

import org.jspecify.annotations.NullMarked;
