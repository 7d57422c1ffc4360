/**
 * The one executor. A gateway prepares a {@link io.isochron.executor.Query} and runs it; engine
 * nodes run the parts that it sends them with {@link io.isochron.executor.ShardFragments}.
 */
@NullMarked
package io.isochron.executor;

import org.jspecify.annotations.NullMarked;
