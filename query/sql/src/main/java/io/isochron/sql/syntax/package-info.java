/** Gets a query from PostgreSQL's tokens to Calcite's syntax tree, and back for errors. */
@NullMarked
package io.isochron.sql.syntax;

import org.jspecify.annotations.NullMarked;
