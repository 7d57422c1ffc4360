/** Heals and tidies the cluster from beside the catalog's leader, as one more client of it. */
@NullMarked
package io.isochron.supervisor;

import org.jspecify.annotations.NullMarked;
