/**
 * Moves rows between the stages of a query: in parts that tasks work on side by side, through
 * partitions that lie in memory or in scratch files.
 */
@NullMarked
package io.isochron.executor.exchange;

import org.jspecify.annotations.NullMarked;
