/** The command line's side of the PostgreSQL protocol. */
@NullMarked
package io.isochron.client;

import org.jspecify.annotations.NullMarked;
