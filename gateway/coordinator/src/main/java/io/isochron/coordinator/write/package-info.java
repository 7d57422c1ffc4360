/** Takes a write from open, through stage and seal, to commit or rollback. */
@NullMarked
package io.isochron.coordinator.write;

import org.jspecify.annotations.NullMarked;
