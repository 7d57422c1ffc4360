/** Types, columns and keys: what gives a batch its meaning. */
@NullMarked
package io.isochron.core.schema;

import org.jspecify.annotations.NullMarked;
