/**
 * The benchmark for many machines: clients that share one workload, and meet only in the cluster.
 */
@NullMarked
package io.isochron.bench.fleet;

import org.jspecify.annotations.NullMarked;
