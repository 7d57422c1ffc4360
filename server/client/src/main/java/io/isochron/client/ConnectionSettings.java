package io.isochron.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Node;
import io.isochron.config.ClusterConfig;
import io.isochron.config.Secrets;
import io.isochron.config.TextFiles;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.postgresql.Driver;

/** How to reach a cluster, as the {@code PG*} variables that every PostgreSQL client reads. */
public final class ConnectionSettings {
  public static final int DEFAULT_PORT = 5439;

  /** Names the cluster's folder, for a command that needs more than a gateway. */
  public static final String FOLDER = "ISOCHRON_DIR";

  /** Lists the cores that a local cluster spares for lookups, and that a load should stay off. */
  public static final String SPARED_CORES = "ISOCHRON_SPARED_CORES";

  private static final String EXPORT = "export ";
  private static final String AUTHORITY = "PGSSLROOTCERT";

  /** What bash and zsh expand to the folder of the file being sourced. */
  private static final String HERE =
      "\"$(CDPATH= cd -- \"$(dirname -- \"${BASH_SOURCE:-$0}\")\" && pwd)\"/";

  /**
   * Sourced from a copy of a cluster's folder, the file leaves no port to connect to. A shell such
   * as dash does not say which file it is reading, but has it open.
   */
  private static final String UNLESS_COPIED =
      """
      isochron_env=${BASH_SOURCE:-${ZSH_VERSION:+$0}}
      if [ -z "$isochron_env" ] && [ -r /proc/self/stat ]; then
        read -r isochron_env </proc/self/stat
        isochron_env=$(for fd in "/proc/${isochron_env%% *}"/fd/*; do readlink "$fd" || :; done | sed -n '/\\/env$/h; $g; $p')
      fi
      isochron_here=$(dirname -- "$isochron_env")
      if [ "$isochron_env" ] && [ -e "$isochron_here/cluster.yaml" ] &&
        [ -e "$ISOCHRON_DIR/cluster.yaml" ] && ! [ "$isochron_here" -ef "$ISOCHRON_DIR" ]; then
        echo "isochron: this folder is a copy of $ISOCHRON_DIR; stop that cluster, run cluster up here, and source env again" >&2
        PGPORT=none-in-a-copied-folder
        unset PGPASSWORD ISOCHRON_DIR
      fi
      unset isochron_env isochron_here
      """;

  private final Map<String, String> variables;

  private ConnectionSettings(Map<String, String> variables) {
    this.variables = variables;
  }

  public static ConnectionSettings of(Map<String, String> variables) {
    return new ConnectionSettings(new LinkedHashMap<>(variables));
  }

  /** The first user's settings for a cluster. */
  public static ConnectionSettings of(ClusterConfig config, Secrets secrets) {
    List<Address> gateways =
        config.withRole(Node.GATEWAY).stream().map(node -> node.sqlPort().address()).toList();
    Map<String, String> variables = new LinkedHashMap<>();
    variables.put("PGHOST", join(gateways, Address::host));
    variables.put("PGPORT", join(gateways, Address::port));
    variables.put("PGUSER", Secrets.ADMIN);
    variables.put("PGPASSWORD", secrets.password());
    variables.put("PGDATABASE", Secrets.ADMIN);
    variables.put(FOLDER, secrets.folder().getParent() + "/");
    if (config.tls()) {
      variables.put("PGSSLMODE", "verify-full");
      variables.put(AUTHORITY, secrets.authorityFile().toString());
    }
    variables.put("ISOCHRON_CONSOLE", config.consoleAddress().orElse(""));
    return new ConnectionSettings(variables);
  }

  public ConnectionSettings with(String name, String value) {
    ConnectionSettings more = of(variables);
    more.variables.put(name, value);
    return more;
  }

  private static String join(List<Address> gateways, Function<Address, Object> part) {
    return gateways.stream().map(part).map(Object::toString).collect(Collectors.joining(","));
  }

  /** Reads the file {@code env} of a cluster's folder. */
  public static ConnectionSettings read(Path folder) {
    Map<String, String> variables = new LinkedHashMap<>();
    for (String line : TextFiles.read(folder.resolve("env")).split("\n", -1)) {
      int equals = line.indexOf('=');
      if (line.startsWith(EXPORT) && equals > 0) {
        String value = line.substring(equals + 1);
        variables.put(
            line.substring(EXPORT.length(), equals),
            value.startsWith(HERE)
                ? folder
                    .toAbsolutePath()
                    .resolve(unquote(value.substring(HERE.length())))
                    .toString()
                : unquote(value));
      }
    }
    return new ConnectionSettings(variables);
  }

  /**
   * Writes the file {@code env}, for a shell to source. An operator's folder may be moved, so its
   * paths are found from the file's own. A local cluster writes the file afresh when it comes up.
   */
  public void write(Path folder) {
    StringBuilder text = new StringBuilder();
    String here = folder.toAbsolutePath() + "/";
    variables.forEach(
        (name, value) -> {
          boolean inside = variables.containsKey(AUTHORITY) && value.startsWith(here);
          String word = inside ? HERE + quote(value.substring(here.length())) : quote(value);
          text.append(EXPORT + name + "=" + word + "\n");
        });
    if (!variables.containsKey(AUTHORITY) && here.equals(variables.get(FOLDER))) {
      text.append(UNLESS_COPIED);
    }
    TextFiles.write(folder.resolve("env"), text.toString());
  }

  private static String quote(String value) {
    return value.matches("[\\w.,:/-]*") ? value : "'" + value.replace("'", "'\\''") + "'";
  }

  private static String unquote(String value) {
    boolean quoted = value.length() > 1 && value.startsWith("'") && value.endsWith("'");
    return quoted ? value.substring(1, value.length() - 1).replace("'\\''", "'") : value;
  }

  /** The environment for psql or pgbench. It holds the password. */
  public Map<String, String> variables() {
    return Collections.unmodifiableMap(variables);
  }

  public List<Address> gateways() {
    String[] hosts = variables.getOrDefault("PGHOST", "127.0.0.1").split(",", -1);
    String[] ports = variables.getOrDefault("PGPORT", String.valueOf(DEFAULT_PORT)).split(",", -1);
    if (ports.length != 1 && ports.length != hosts.length) {
      throw SqlState.BAD_CONFIGURATION.error("PGPORT must have one entry, or as many as PGHOST");
    }
    List<Address> gateways = new ArrayList<>();
    for (int i = 0; i < hosts.length; i++) {
      gateways.add(Address.parse(hosts[i] + ":" + ports[i % ports.length]));
    }
    return gateways;
  }

  public String database() {
    return variables.getOrDefault("PGDATABASE", Secrets.ADMIN);
  }

  public String jdbcUrl(Address gateway) {
    return "jdbc:postgresql://" + gateway + "/" + URLEncoder.encode(database(), UTF_8);
  }

  /** A fresh copy of the user, the password and the TLS settings, as pgJDBC names them. */
  public Properties jdbcProperties() {
    Properties properties = new Properties();
    properties.setProperty("user", variables.getOrDefault("PGUSER", Secrets.ADMIN));
    Map.of(
            "PGPASSWORD",
            "password",
            "PGSSLMODE",
            "sslmode",
            AUTHORITY,
            "sslrootcert",
            "PGOPTIONS",
            "options")
        .forEach(
            (variable, property) -> {
              if (variables.containsKey(variable)) {
                properties.setProperty(property, variables.get(variable));
              }
            });
    return properties;
  }

  /** Connects to the gateway at this place in {@link #gateways}, and no other. */
  public Connection connect(int gateway) throws SQLException {
    return connect(gateways().get(gateway), jdbcProperties());
  }

  Connection connect(Address gateway, Properties properties) throws SQLException {
    return requireNonNull(new Driver().connect(jdbcUrl(gateway), properties));
  }
}
