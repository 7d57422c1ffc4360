/**
 * Catalog members under Apache Ratis, the gate that each passes at its start, and their operator.
 */
@NullMarked
package io.isochron.catalog.raft;

import org.jspecify.annotations.NullMarked;
