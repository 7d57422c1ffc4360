/** How a node is doing. Its metrics, its readiness and its warnings all come from one checkup. */
@NullMarked
package io.isochron.console.health;

import org.jspecify.annotations.NullMarked;
