/** Window functions, over partitions of any size. */
@NullMarked
package io.isochron.executor.window;

import org.jspecify.annotations.NullMarked;
