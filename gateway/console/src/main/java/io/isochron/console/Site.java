package io.isochron.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.console.health.Checkup;
import io.isochron.console.health.Health;
import io.isochron.console.health.Trouble;
import io.isochron.console.http.Request;
import io.isochron.console.http.Response;
import io.isochron.console.web.Console;
import io.isochron.core.error.SqlState;
import java.security.MessageDigest;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's pages, and the credential that each needs. */
public final class Site implements Function<Request, Response> {
  private final byte[] token;
  private final Health health;
  private final @Nullable Console console;

  /**
   * The pages of a node.
   *
   * @param token opens the metrics and the readiness check
   * @param console null unless the node is a gateway
   */
  public Site(String token, Health health, @Nullable Console console) {
    this.token = token.getBytes(UTF_8);
    this.health = health;
    this.console = console;
  }

  @Override
  public Response apply(Request request) {
    return switch (request.route()) {
      case "GET /metrics" -> Prometheus.page(check(request));
      case "GET /ready" -> readiness(check(request));
      default -> console == null ? Response.NOT_FOUND : console.answer(request);
    };
  }

  private Checkup check(Request request) {
    if (!MessageDigest.isEqual(request.token().getBytes(UTF_8), token)) {
      throw SqlState.INVALID_AUTHORIZATION.error("send secrets/monitor-token as a bearer token");
    }
    return health.check();
  }

  private static Response readiness(Checkup checkup) {
    String text =
        Stream.concat(
                Stream.of(checkup.isReady() ? "ready" : "not ready"),
                checkup.troubles().stream().map(Trouble::text))
            .collect(Collectors.joining("\n"));
    return Response.text(checkup.isReady() ? 200 : 503, text);
  }
}
