/** Rows in flight between operators: how they are held, compared, keyed and paid for. */
@NullMarked
package io.isochron.executor.rows;

import org.jspecify.annotations.NullMarked;
