/**
 * The workload: pgJDBC clients that write, read and record what happened. They need only a way to
 * connect, and carry on whatever is down.
 */
@NullMarked
package io.isochron.torture.clients;

import org.jspecify.annotations.NullMarked;
