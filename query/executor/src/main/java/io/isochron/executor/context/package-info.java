/** What a gateway gives a running query: its tables, its session and its limits. */
@NullMarked
package io.isochron.executor.context;

import org.jspecify.annotations.NullMarked;
