/** An engine node's part in cold history: exporting it, reading it, and deleting what is spent. */
@NullMarked
package io.isochron.host.cold;

import org.jspecify.annotations.NullMarked;
