/** Statements that change tables. Each is resolved here into whole rows and deletes by key. */
@NullMarked
package io.isochron.gateway.change;

import org.jspecify.annotations.NullMarked;
