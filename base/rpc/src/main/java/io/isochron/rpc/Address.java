package io.isochron.rpc;

import io.isochron.core.error.SqlState;
import java.net.InetSocketAddress;

/** A host and a port, written {@code host:port}, or {@code [host]:port} for an IPv6 number. */
public record Address(String host, int port) {
  /** Reads an address, or throws {@code BAD_CONFIGURATION}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String digits = text.substring(colon + 1);
    int port = colon > 0 && digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
    if (port < 1 || port > 65_535) {
      throw SqlState.BAD_CONFIGURATION.error(
          "\"" + text + "\" is not an address; write host:port, with a port from 1 to 65535");
    }
    String host = text.substring(0, colon);
    boolean bracketed = host.startsWith("[") && host.endsWith("]");
    return new Address(bracketed ? host.substring(1, host.length() - 1) : host, port);
  }

  /**
   * Whether an address, as it is written, is this machine's own, so that no network lies between.
   */
  public static boolean isLoopback(String text) {
    return text.startsWith("127.") || text.startsWith("localhost:") || text.startsWith("[::1]:");
  }

  /** Looks the host up, which may block. The result is unresolved if the host is unknown. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
