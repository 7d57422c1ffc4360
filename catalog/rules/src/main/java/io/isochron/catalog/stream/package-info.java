/** The stream of deltas, which carries a cluster's changes to its standbys and its backups. */
@NullMarked
package io.isochron.catalog.stream;

import org.jspecify.annotations.NullMarked;
