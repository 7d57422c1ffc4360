/** Evaluates expressions a batch at a time. */
@NullMarked
package io.isochron.executor.eval;

import org.jspecify.annotations.NullMarked;
