/** Turns the files that people have into COPY data, without guessing. */
@NullMarked
package io.isochron.loader.input;

import org.jspecify.annotations.NullMarked;
