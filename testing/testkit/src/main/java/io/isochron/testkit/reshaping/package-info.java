/** Clients that rebuild, rename, swap, restore and drop tables, and a model that judges them. */
@NullMarked
package io.isochron.testkit.reshaping;

import org.jspecify.annotations.NullMarked;
