package io.isochron.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test two users with no rights, named {@code #_ann} and {@code #_bob}. */
abstract class WithUsers extends GatewayTest {
  static final String PASSWORD = "open sesame";

  /** Speaks the extended protocol, to the gateway that {@code one} does not use. */
  Sql ann;

  /** Speaks the simple protocol, also to that gateway. */
  Sql bob;

  @BeforeEach
  void createUsers() throws SQLException {
    one.run(
        "CREATE USER #_ann PASSWORD '%s'; CREATE ROLE #_bob LOGIN PASSWORD '%1$s'"
            .formatted(PASSWORD));
    ann = logIn(1, "ann", PASSWORD);
    bob = open(1, credentials("bob", PASSWORD) + "&preferQueryMode=simple");
  }

  Sql logIn(int gateway, String user, String password) throws SQLException {
    return open(gateway, credentials(user, password));
  }

  private String credentials(String user, String password) {
    return "user=%s_%s&password=%s".formatted(table, user, URLEncoder.encode(password, UTF_8));
  }
}
