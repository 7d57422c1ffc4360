/** Single values of each type: reading them from vectors, ordering them, and their arithmetic. */
@NullMarked
package io.isochron.executor.value;

import org.jspecify.annotations.NullMarked;
