/** The operators that hold rows: sorts, joins, set operations and windows. */
@NullMarked
package io.isochron.executor.operator;

import org.jspecify.annotations.NullMarked;
