package io.isochron.engine.tarantool;

import io.isochron.core.error.SqlState;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;

/** The engine {@code tarantool}. A URL's one option is {@code tls=off}. */
public final class TarantoolProvider implements ServerProvider {
  @Override
  public String name() {
    return "tarantool";
  }

  /** A server that does not sync its log is refused. */
  @Override
  public boolean isDurable() {
    return true;
  }

  @Override
  public Server client(ServerUrl url, String namespace) {
    url.requireScheme("tarantool");
    if (!url.database().isEmpty()) {
      throw SqlState.BAD_CONFIGURATION.error("Tarantool has no databases; end the URL at the port");
    }
    if (url.isEncrypted()) {
      throw SqlState.BAD_CONFIGURATION.error(
          "a connection to Tarantool is not encrypted; reach it on loopback or through a tunnel"
              + " there, or add ?tls=off to the URL");
    }
    return new Namespace(new Requests(new Connections(url)), namespace);
  }
}
