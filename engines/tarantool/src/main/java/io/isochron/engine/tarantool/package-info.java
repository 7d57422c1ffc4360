/** Copies as spaces in a real Tarantool server. */
@NullMarked
package io.isochron.engine.tarantool;

import org.jspecify.annotations.NullMarked;
