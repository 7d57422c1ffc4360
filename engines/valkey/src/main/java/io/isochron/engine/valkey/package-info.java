/** Copies as sorted sets in a real Valkey server. */
@NullMarked
package io.isochron.engine.valkey;

import org.jspecify.annotations.NullMarked;
