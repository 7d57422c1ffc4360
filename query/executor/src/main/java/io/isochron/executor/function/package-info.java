/** The function table: for each function and operator, its types and how it is computed. */
@NullMarked
package io.isochron.executor.function;

import org.jspecify.annotations.NullMarked;
