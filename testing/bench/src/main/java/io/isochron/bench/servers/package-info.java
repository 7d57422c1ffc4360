/** Throw-away real servers for the benchmark, and what they achieve without Isochron. */
@NullMarked
package io.isochron.bench.servers;

import org.jspecify.annotations.NullMarked;
