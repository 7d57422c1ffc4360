/** PostgreSQL's lexical rules, which every other package reads statements through. */
@NullMarked
package io.isochron.sql.lex;

import org.jspecify.annotations.NullMarked;
