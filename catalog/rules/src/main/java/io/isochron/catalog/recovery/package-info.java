/** What a recovery keeps of one member's log, whatever stores that log. */
@NullMarked
package io.isochron.catalog.recovery;

import org.jspecify.annotations.NullMarked;
