/** What a node shows over HTTP: metrics, readiness and, on a gateway, the web console. */
@NullMarked
package io.isochron.console;

import org.jspecify.annotations.NullMarked;
