package io.isochron.feeds.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.error.SqlState;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/**
 * Where a PostgreSQL database is, and how to log in. No message repeats the URL as it was given.
 */
public final class SourceUrl {
  private static final Pattern FORM =
      Pattern.compile(
          "postgres(?:ql)?://(?<user>[^:@/?]+)(?::(?<password>[^@/]*))?"
              + "@(?<host>[\\w.-]+|\\[[\\p{XDigit}:.]+])(?::(?<port>\\d{1,5}))?"
              + "/(?<database>[^/?@]+)(?:\\?(?<options>.+))?");
  private static final Map<String, String> VARIABLES =
      Map.of("PGPASSWORD", "password", "PGSSLMODE", "sslmode", "PGSSLROOTCERT", "sslrootcert");

  private final String server;
  private final String database;
  private final Properties properties = new Properties();

  /** Without a password in either, pgJDBC reads {@code PGPASSFILE} or {@code ~/.pgpass}. */
  public SourceUrl(String url, Map<String, String> variables) {
    Matcher parts = FORM.matcher(url);
    int port =
        parts.matches()
            ? Integer.parseInt(Objects.requireNonNullElse(parts.group("port"), "5432"))
            : 0;
    if (port < 1 || port > 65_535 || Pattern.compile("%(?!\\p{XDigit}{2})").matcher(url).find()) {
      throw SqlState.INVALID_PARAMETER.error(
          "--from takes postgres://user@host:port/database, with %XX for a special character");
    }
    server = parts.group("host") + ":" + port;
    database = decoded(parts.group("database"));
    VARIABLES.forEach(
        (variable, property) -> {
          if (!variables.getOrDefault(variable, "").isEmpty()) {
            properties.setProperty(property, variables.get(variable));
          }
        });
    properties.setProperty("user", decoded(parts.group("user")));
    if (parts.group("password") != null) {
      properties.setProperty("password", decoded(parts.group("password")));
    }
    if (parts.group("options") != null) {
      for (String option : parts.group("options").split("&", -1)) {
        if (!option.matches("ssl(mode|rootcert|cert|key)=.+")) {
          throw SqlState.INVALID_PARAMETER.error(
              "after its ?, --from takes only sslmode, sslrootcert, sslcert and sslkey");
        }
        String[] pair = option.split("=", 2);
        properties.setProperty(pair[0], decoded(pair[1]));
      }
    }
    properties.setProperty("ApplicationName", "isochron import");
    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("loginTimeout", "30");
  }

  private static String decoded(String part) {
    return URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
  }

  Connection connect() throws SQLException {
    String url = "jdbc:postgresql://" + server + "/" + URLEncoder.encode(database, UTF_8);
    return requireNonNull(new Driver().connect(url, properties));
  }

  @Override
  public String toString() {
    return server + "/" + database;
  }
}
