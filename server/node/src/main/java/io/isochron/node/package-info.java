/** One node's process: its size, its data folder, and the wiring of its parts. */
@NullMarked
package io.isochron.node;

import org.jspecify.annotations.NullMarked;
