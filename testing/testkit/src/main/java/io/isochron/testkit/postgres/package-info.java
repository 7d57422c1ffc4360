/** A real PostgreSQL, as the oracle for what SQL means. */
@NullMarked
package io.isochron.testkit.postgres;

import org.jspecify.annotations.NullMarked;
