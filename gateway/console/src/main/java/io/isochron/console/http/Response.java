package io.isochron.console.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.IsochronException;

/** An answer, whole. */
public record Response(int status, String contentType, byte[] body) {
  public static final Response NOT_FOUND = text(404, "there is no such page");

  public static Response text(int status, String text) {
    return new Response(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
  }

  static Response of(IsochronException error) {
    int status =
        switch (error.state()) {
          case PROTOCOL_VIOLATION -> 400;
          case INVALID_AUTHORIZATION -> 401;
          case TOO_MANY_CONNECTIONS -> 429;
          default -> 503;
        };
    return text(status, String.valueOf(error.getMessage()));
  }
}
