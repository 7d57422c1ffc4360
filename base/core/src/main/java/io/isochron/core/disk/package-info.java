/** The narrow door to the file system, and the checksummed framing of every file. */
@NullMarked
package io.isochron.core.disk;

import org.jspecify.annotations.NullMarked;
