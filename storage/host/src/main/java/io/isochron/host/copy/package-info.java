/** Keeps each of a node's copies in step with the catalog: apply, checkpoint, fence and rebuild. */
@NullMarked
package io.isochron.host.copy;

import org.jspecify.annotations.NullMarked;
