/** What the catalog knows, as immutable values that share structure between versions. */
@NullMarked
package io.isochron.catalog.state;

import org.jspecify.annotations.NullMarked;
