/** A second cluster that follows the first, and can take over from it. */
@NullMarked
package io.isochron.backup.standby;

import org.jspecify.annotations.NullMarked;
