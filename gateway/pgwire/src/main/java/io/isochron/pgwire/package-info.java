/**
 * The server side of the PostgreSQL protocol, version 3.0. It knows no SQL: a {@link
 * io.isochron.pgwire.Backend} gives statements their meaning.
 */
@NullMarked
package io.isochron.pgwire;

import org.jspecify.annotations.NullMarked;
