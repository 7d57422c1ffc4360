/**
 * Engines that keep their copies in a database server. A plug-in implements {@link
 * io.isochron.engine.server.ServerProvider}, and {@link io.isochron.engine.server.ServerEngine}
 * makes an engine of it.
 */
@NullMarked
package io.isochron.engine.server;

import org.jspecify.annotations.NullMarked;
