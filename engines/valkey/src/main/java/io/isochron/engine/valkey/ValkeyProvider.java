package io.isochron.engine.valkey;

import io.isochron.core.error.SqlState;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.SslOptions;

/** The engine {@code valkey}. A URL's one option is {@code tls=off}. */
public final class ValkeyProvider implements ServerProvider {
  private static final int USUAL_PORT = 6379;

  @Override
  public String name() {
    return "valkey";
  }

  @Override
  public boolean isDurable() {
    return false;
  }

  @Override
  public Server client(ServerUrl url, String namespace) {
    url.requireScheme("valkey", "valkeys", "redis", "rediss");
    if (!url.database().matches("\\d{0,9}")) {
      throw SqlState.BAD_CONFIGURATION.error("a Valkey database is named by its number");
    }
    DefaultJedisClientConfig.Builder config =
        DefaultJedisClientConfig.builder()
            .resp2()
            .user(url.user())
            .password(url.password())
            .database(Integer.parseInt("0" + url.database()))
            .timeoutMillis((int) Connections.PATIENCE.toMillis());
    if (url.isEncrypted("valkeys", "rediss")) {
      config.sslOptions(SslOptions.defaults());
    }
    HostAndPort address = new HostAndPort(url.host(), url.port() < 0 ? USUAL_PORT : url.port());
    return new Keyspace(new Connections(address, config.build(), url.toString()), namespace);
  }
}
