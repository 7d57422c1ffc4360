package io.isochron.engine.valkey;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.server.Cutoff;
import io.isochron.engine.server.Mark;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.ConnectionPool;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** Connections to the server. None is kept beyond one pipeline. */
final class Connections implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);
  private static final int MOST = 32;

  private final ConnectionPool pool;
  private final String server;

  Connections(HostAndPort address, JedisClientConfig client, String server) {
    this.server = server;
    ConnectionPoolConfig limits = new ConnectionPoolConfig();
    limits.setMaxTotal(MOST);
    limits.setMaxIdle(MOST);
    limits.setMaxWait(PATIENCE);
    limits.setJmxEnabled(false);
    pool = new ConnectionPool(address, client, limits);
  }

  Object run(CommandArguments command) {
    return pipeline(List.of(command)).getFirst();
  }

  /** Sends all the commands before it reads any reply. Throws the first error among those. */
  List<Object> pipeline(List<CommandArguments> commands) {
    try (Connection connection = pool.getResource();
        var _ = new Cutoff(PATIENCE, () -> disconnect(connection))) {
      commands.forEach(connection::sendCommand);
      List<Object> replies = connection.getMany(commands.size());
      for (Object reply : replies) {
        if (reply instanceof JedisDataException error) {
          throw explain(error);
        }
      }
      return replies;
    } catch (JedisException e) {
      // After a restart or a failover, the idle connections are no better.
      pool.clear();
      throw explain(e);
    }
  }

  private IsochronException explain(JedisException error) {
    String reason = String.valueOf(error.getMessage());
    return switch (reason.replaceFirst("^ERR ", "").split(" ", 2)[0]) {
      case "LOST", "WRONGTYPE" -> Mark.lost();
      case "MOVED" -> Mark.moved();
      case "READONLY" -> {
        pool.clear();
        yield SqlState.NODE_UNREACHABLE.error(server + " has become a replica", error);
      }
      default -> SqlState.NODE_UNREACHABLE.error(server + ": " + reason, error);
    };
  }

  private static void disconnect(Connection connection) {
    try {
      connection.forceDisconnect();
    } catch (IOException e) {
      LOG.debug("a connection was closed already: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
