/**
 * A query between binding and the executor's plan, and the rewrites that make it fast.
 *
 * <p>Here an {@code Expr.Input} holds not a position but an id that is unique in the statement. So
 * a condition means the same wherever it is moved, and a subquery is correlated exactly if it uses
 * an id that it does not make. {@code Lowering} turns ids into positions.
 */
@NullMarked
package io.isochron.sql.logical;

import org.jspecify.annotations.NullMarked;
