/** The distributed half of an engine node, written once for every engine. */
@NullMarked
package io.isochron.host;

import org.jspecify.annotations.NullMarked;
