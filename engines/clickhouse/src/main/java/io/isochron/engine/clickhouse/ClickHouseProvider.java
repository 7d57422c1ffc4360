package io.isochron.engine.clickhouse;

import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;

/** The engine {@code clickhouse}, through the server's HTTP port. */
public final class ClickHouseProvider implements ServerProvider {
  @Override
  public String name() {
    return "clickhouse";
  }

  /** Old servers cannot sync a part, and new ones by default delete synced parts for unsynced. */
  @Override
  public boolean isDurable() {
    return false;
  }

  @Override
  public Server client(ServerUrl url, String namespace) {
    url.requireScheme("clickhouse", "clickhouses");
    String database = url.database().isEmpty() ? "default" : url.database();
    return new Namespace(new Http(url, url.isEncrypted("clickhouses")), database, namespace);
  }
}
