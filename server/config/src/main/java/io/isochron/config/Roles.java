package io.isochron.config;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.EngineProvider;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/** What a node can be: a catalog member, a gateway, or the host of an installed engine. */
public final class Roles {
  private static final List<EngineProvider> ENGINES =
      ServiceLoader.load(EngineProvider.class).stream().map(ServiceLoader.Provider::get).toList();

  /** Asks for a catalog member that stands by, wherever a command takes a role. */
  static final String SPARE = "spare";

  private Roles() {}

  /** The role of a node that a command asks for by this word. */
  static String of(String asked) {
    String role = asked.equals(SPARE) ? Node.CATALOG : asked;
    check(role);
    return role;
  }

  public static List<String> all() {
    return Stream.concat(selfContained().stream(), Servers.roles().stream()).toList();
  }

  /** The roles that need no server. */
  private static List<String> selfContained() {
    return Stream.concat(
            Stream.of(Node.GATEWAY, Node.CATALOG), ENGINES.stream().map(EngineProvider::name))
        .toList();
  }

  public static EngineProvider engine(String role) {
    return ENGINES.stream()
        .filter(engine -> engine.name().equals(role))
        .findFirst()
        .orElseThrow(() -> unknown(role));
  }

  static void check(String role) {
    if (!all().contains(role)) {
      throw unknown(role);
    }
  }

  private static IsochronException unknown(String role) {
    return SqlState.BAD_CONFIGURATION.error(
        "\"%s\" is not a role; the roles are %s".formatted(role, String.join(", ", all())));
  }

  /**
   * Three catalog members, and two nodes of every other role that needs no server, unless {@code
   * counts} differs.
   */
  public static Map<String, Integer> shape(Map<String, Integer> counts) {
    Map<String, Integer> shape = new LinkedHashMap<>();
    selfContained().forEach(role -> shape.put(role, role.equals(Node.CATALOG) ? 3 : 2));
    counts.forEach(
        (role, count) -> {
          Servers.refuseAtFirst(of(role));
          if (count < 0 || count > 256) {
            throw SqlState.BAD_CONFIGURATION.error("ask for 0 to 256 nodes of the role " + role);
          }
          shape.put(role, count);
        });
    return shape;
  }
}
