package io.isochron.engine.postgres;

import io.isochron.core.error.SqlState;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import java.sql.SQLException;
import org.postgresql.ds.PGSimpleDataSource;

/** The engine {@code postgres}. A URL's options are pgJDBC's, and {@code connections}. */
public final class PostgresProvider implements ServerProvider {
  private static final String CONNECTIONS = "connections";
  private static final int USUAL_CONNECTIONS = 16;
  private static final int USUAL_PORT = 5432;

  @Override
  public String name() {
    return "postgres";
  }

  @Override
  public boolean isDurable() {
    return true;
  }

  @Override
  public Server client(ServerUrl url, String namespace) {
    url.requireScheme("postgres", "postgresql");
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setServerNames(new String[] {url.host()});
    source.setPortNumbers(new int[] {url.port() < 0 ? USUAL_PORT : url.port()});
    source.setDatabaseName(url.database());
    source.setUser(url.user());
    source.setPassword(url.password());
    source.setApplicationName(namespace);
    source.setSslMode(url.isLoopback() ? "disable" : "verify-full");
    source.setTcpKeepAlive(true);
    source.setSocketTimeout((int) Sessions.WRITE_PATIENCE.toSeconds());
    int connections = USUAL_CONNECTIONS;
    for (var option : url.options().entrySet()) {
      if (option.getKey().equals(CONNECTIONS)) {
        connections = connections(option.getValue());
      } else {
        set(source, option.getKey(), option.getValue());
      }
    }
    return new Namespace(
        new Sessions(source, url.toString(), connections, Sessions.WRITE_PATIENCE), namespace);
  }

  private static int connections(String text) {
    if (!text.matches("[1-9][0-9]{0,2}")) {
      throw SqlState.BAD_CONFIGURATION.error("the URL's option connections must be 1 to 999");
    }
    return Integer.parseInt(text);
  }

  private static void set(PGSimpleDataSource source, String name, String value) {
    try {
      source.setProperty(name, value);
    } catch (SQLException e) {
      throw SqlState.BAD_CONFIGURATION.error("pgJDBC has no option \"" + name + "\"", e);
    }
  }
}
