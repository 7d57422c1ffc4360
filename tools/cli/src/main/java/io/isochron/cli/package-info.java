/** The {@code isochron} command. */
@NullMarked
package io.isochron.cli;

import org.jspecify.annotations.NullMarked;
