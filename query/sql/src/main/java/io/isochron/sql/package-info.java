/** Turns queries and changes into the executor's plans. Start at {@code Planner}. */
@NullMarked
package io.isochron.sql;

import org.jspecify.annotations.NullMarked;
