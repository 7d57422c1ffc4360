/** Computes defaults, and checks a write's rows against its tables' constraints. */
@NullMarked
package io.isochron.gateway.constraint;

import org.jspecify.annotations.NullMarked;
