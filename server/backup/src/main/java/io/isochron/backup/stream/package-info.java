/** Reading a cluster's stream of deltas from outside it, and applying one. */
@NullMarked
package io.isochron.backup.stream;

import org.jspecify.annotations.NullMarked;
