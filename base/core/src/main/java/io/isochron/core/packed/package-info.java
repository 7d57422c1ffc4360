/** A light encoding of column batches, in which one value can be read without the others. */
@NullMarked
package io.isochron.core.packed;

import org.jspecify.annotations.NullMarked;
