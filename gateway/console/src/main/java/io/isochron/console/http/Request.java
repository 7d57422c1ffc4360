package io.isochron.console.http;

import io.isochron.core.error.SqlState;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;

/**
 * What a client asks.
 *
 * @param path without its query, and not decoded
 * @param token the bearer token, or empty
 */
public record Request(String method, String path, String token, String body) {
  /** The method and the path, such as {@code GET /ready}. */
  public String route() {
    return method + " " + path;
  }

  /** A field of a form in the body, or empty. */
  public String field(String name) {
    try {
      return new QueryStringDecoder(body, false)
          .parameters()
          .getOrDefault(name, List.of(""))
          .getFirst();
    } catch (IllegalArgumentException e) {
      throw SqlState.PROTOCOL_VIOLATION.error("the form is not URL-encoded", e);
    }
  }

  @Override
  public String toString() {
    return route();
  }
}
