/** What a client can say, and the parser that recognises it without loading Calcite. */
@NullMarked
package io.isochron.sql.statement;

import org.jspecify.annotations.NullMarked;
