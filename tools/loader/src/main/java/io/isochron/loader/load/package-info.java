/** Loading files as one write, over many connections, with retries that cannot load twice. */
@NullMarked
package io.isochron.loader.load;

import org.jspecify.annotations.NullMarked;
