package io.isochron.node;

import io.isochron.client.ConnectionSettings;
import io.isochron.config.NodeConfig;
import io.isochron.console.web.Console;
import io.isochron.rpc.Address;
import java.net.InetAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets the console into its own gateway, as any other client would come.
 *
 * @param authority null if the gateway does not speak TLS
 */
record LoopbackSql(NodeConfig.Port sql, @Nullable Path authority) implements Console.Door {
  @Override
  public Connection connect(String user, String password) throws SQLException {
    return settings(user, password).connect(0);
  }

  ConnectionSettings settings(String user, String password) {
    Address listen = sql.listen();
    InetAddress bound = listen.resolve().getAddress();
    Map<String, String> variables = new HashMap<>();
    variables.put(
        "PGHOST", bound != null && bound.isAnyLocalAddress() ? "localhost" : listen.host());
    variables.put("PGPORT", String.valueOf(listen.port()));
    variables.put("PGUSER", user);
    variables.put("PGPASSWORD", password);
    variables.put("PGOPTIONS", "-c max_wait=2s -c statement_timeout=10s");
    if (authority != null) {
      // The certificate names the address that others use, which need not be the one that is bound.
      variables.put("PGSSLMODE", "verify-ca");
      variables.put("PGSSLROOTCERT", authority.toString());
    }
    return ConnectionSettings.of(variables);
  }
}
