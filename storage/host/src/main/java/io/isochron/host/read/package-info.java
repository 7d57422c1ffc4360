/** Answers reads from this node's copies, at exactly the delta asked for or not at all. */
@NullMarked
package io.isochron.host.read;

import org.jspecify.annotations.NullMarked;
