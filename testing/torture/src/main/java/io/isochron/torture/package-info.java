/** {@code isochron torture}: real processes under load and faults, checked against the promises. */
@NullMarked
package io.isochron.torture;

import org.jspecify.annotations.NullMarked;
