/** Sends each part of a read to a copy that can answer it at exactly its delta. */
@NullMarked
package io.isochron.coordinator.read;

import org.jspecify.annotations.NullMarked;
