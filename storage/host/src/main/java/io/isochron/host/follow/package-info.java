/** How far an engine node has followed the catalog's log, and what that lets it delete. */
@NullMarked
package io.isochron.host.follow;

import org.jspecify.annotations.NullMarked;
