/** What nodes and catalog members say to each other. */
@NullMarked
package io.isochron.catalog.wire;

import org.jspecify.annotations.NullMarked;
