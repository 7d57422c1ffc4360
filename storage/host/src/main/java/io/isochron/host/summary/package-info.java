/** Keeps the partial results of materialized views, for each of this node's copies and by delta. */
@NullMarked
package io.isochron.host.summary;

import org.jspecify.annotations.NullMarked;
