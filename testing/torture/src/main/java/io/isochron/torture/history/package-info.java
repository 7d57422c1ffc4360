/**
 * What clients sent and got, and the checker that holds it against the promises. It knows the
 * system from its documents alone, and uses none of its code.
 */
@NullMarked
package io.isochron.torture.history;

import org.jspecify.annotations.NullMarked;
