/** A small PostgreSQL client for moving files, which starts in a fraction of pgJDBC's time. */
@NullMarked
package io.isochron.client.wire;

import org.jspecify.annotations.NullMarked;
