package io.isochron.engine.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where a server is: {@code scheme://[user[:password]@]host[:port][/database][?name=value&...]}.
 * Neither its text nor its errors show the password or the options.
 *
 * @param port -1 for the server's usual one
 * @param database empty if none is named
 */
public record ServerUrl(
    String scheme,
    @Nullable String user,
    @Nullable String password,
    String host,
    int port,
    String database,
    Map<String, String> options) {

  public static ServerUrl parse(String text) {
    URI uri;
    try {
      uri = new URI(text.strip());
    } catch (URISyntaxException e) {
      throw malformed(); // Without the cause, whose message has the password.
    }
    if (uri.getScheme() == null || uri.getHost() == null || uri.getPort() > 0xFFFF) {
      throw malformed();
    }
    String[] login = requireNonNullElse(uri.getRawUserInfo(), "").split(":", 2);
    Map<String, String> options = new TreeMap<>();
    for (String option : requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
      String[] parts = option.split("=", 2);
      if (parts.length == 2) {
        options.put(decode(parts[0]), decode(parts[1]));
      } else if (!option.isEmpty()) {
        throw malformed();
      }
    }
    return new ServerUrl(
        uri.getScheme(),
        login[0].isEmpty() ? null : decode(login[0]),
        login.length < 2 ? null : decode(login[1]),
        uri.getHost(),
        uri.getPort(),
        uri.getPath().replaceFirst("^/", ""),
        options);
  }

  private static String decode(String part) {
    return URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
  }

  private static IsochronException malformed() {
    return SqlState.BAD_CONFIGURATION.error(
        "write the server's URL as scheme://user:password@host:port/database, with any special"
            + " character percent-encoded");
  }

  public void requireScheme(String... allowed) {
    if (!List.of(allowed).contains(scheme)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the URL must begin with " + String.join(":// or ", allowed) + "://");
    }
  }

  /** Elsewhere, a connection is encrypted unless the URL says otherwise. */
  public boolean isLoopback() {
    return host.matches("localhost|\\[::1]|127(\\.\\d{1,3}){3}");
  }

  /**
   * For a server whose URL has no option but {@code tls=off}: whether to encrypt the connection.
   *
   * @param secureSchemes those that ask for it even on loopback
   */
  public boolean isEncrypted(String... secureSchemes) {
    boolean waived = options.equals(Map.of("tls", "off"));
    if (!waived && !options.isEmpty()) {
      throw SqlState.BAD_CONFIGURATION.error("this URL's only option is tls=off");
    }
    return !waived && (!isLoopback() || List.of(secureSchemes).contains(scheme));
  }

  @Override
  public String toString() {
    return scheme + "://" + host + (port < 0 ? "" : ":" + port) + "/" + database;
  }
}
