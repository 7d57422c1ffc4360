/** Cuts a report into slices, which different gateways can compute. */
@NullMarked
package io.isochron.executor.slice;

import org.jspecify.annotations.NullMarked;
