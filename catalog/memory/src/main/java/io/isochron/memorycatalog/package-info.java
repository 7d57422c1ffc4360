/** A catalog without Raft, for the tests of other nodes. */
@NullMarked
package io.isochron.memorycatalog;

import org.jspecify.annotations.NullMarked;
