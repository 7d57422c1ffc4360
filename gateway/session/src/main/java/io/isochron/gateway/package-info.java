/** The gateway: it takes PostgreSQL clients' statements, and keeps nothing on disk. */
@NullMarked
package io.isochron.gateway;

import org.jspecify.annotations.NullMarked;
