/** Reading and writing bytes, numbers and records. */
@NullMarked
package io.isochron.core.bytes;

import org.jspecify.annotations.NullMarked;
