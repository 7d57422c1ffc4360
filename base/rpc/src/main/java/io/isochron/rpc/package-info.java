/** Requests between nodes. */
@NullMarked
package io.isochron.rpc;

import org.jspecify.annotations.NullMarked;
