package io.isochron.console.web;

import static java.util.Objects.requireNonNull;

import io.isochron.console.http.Request;
import io.isochron.console.http.Response;
import io.isochron.core.run.Scheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;

/** The console's routes. Its files hold no data, and are all that is given without a login. */
public final class Console {
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
  private static final Set<String> FILES =
      Set.of(
          "index.html",
          "console.css",
          "icon.svg",
          "main.js",
          "dom.js",
          "map.js",
          "panels.js",
          "plots.js",
          "words.js");

  /** The way in to SQL. */
  @FunctionalInterface
  public interface Door {
    Connection connect(String user, String password) throws SQLException;
  }

  private final ConsoleLogins consoleLogins;

  public Console(Door door, Scheduler scheduler) {
    consoleLogins = new ConsoleLogins(door, scheduler);
  }

  /** Blocks. */
  public Response answer(Request request) {
    return switch (request.route()) {
      case "POST /api/login" ->
          Response.text(200, consoleLogins.begin(request.field("user"), request.field("password")));
      case "POST /api/logout" -> {
        consoleLogins.end(request.token());
        yield Response.text(200, "signed out");
      }
      case "GET /api/overview" ->
          new Response(200, "application/json", consoleLogins.overview(request.token()));
      case "GET /" -> file("index.html");
      default ->
          FILES.stream()
              .filter(name -> request.route().equals("GET /" + name))
              .findFirst()
              .map(Console::file)
              .orElse(Response.NOT_FOUND);
    };
  }

  private static Response file(String name) {
    try (InputStream content = requireNonNull(Console.class.getResourceAsStream(name))) {
      String type = TYPES.get(name.substring(name.indexOf('.') + 1));
      return new Response(200, type + "; charset=utf-8", content.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
