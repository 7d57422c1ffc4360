/** What a gateway's clients ask of it, counted for metrics and for {@code sys.traffic}. */
@NullMarked
package io.isochron.gateway.traffic;

import org.jspecify.annotations.NullMarked;
