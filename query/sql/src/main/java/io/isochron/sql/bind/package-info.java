/** Gives a syntax tree its meaning, by PostgreSQL's rules for names, groups and types. */
@NullMarked
package io.isochron.sql.bind;

import org.jspecify.annotations.NullMarked;
