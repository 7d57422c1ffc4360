/** The part of a query that runs beside one shard's rows, and the bytes that carry it both ways. */
@NullMarked
package io.isochron.executor.fragment;

import org.jspecify.annotations.NullMarked;
