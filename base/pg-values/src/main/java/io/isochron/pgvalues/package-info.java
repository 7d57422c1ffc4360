/** Values as PostgreSQL writes them: as text, as binary, and in COPY's rows. */
@NullMarked
package io.isochron.pgvalues;

import org.jspecify.annotations.NullMarked;
