/** Chooses the order of joins from statistics of the rows at the delta that is read. */
@NullMarked
package io.isochron.executor.order;

import org.jspecify.annotations.NullMarked;
