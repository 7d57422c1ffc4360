package io.isochron.endtoend;

import io.isochron.rpc.Address;
import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Stream;

/** How an application logs in. Its user has a schema of the same name. */
record Application(Address server, String database, String user, String password) {
  /** Makes the user, with the defaults that docs/applications.md gives. */
  static Application create(Client admin, Address server, String name) throws SQLException {
    admin.run(
        "CREATE USER %s PASSWORD 'secret'".formatted(name),
        "CREATE SCHEMA %s AUTHORIZATION %1$s".formatted(name),
        "ALTER USER %s SET search_path = %1$s".formatted(name),
        "ALTER USER %s SET own_changes = 'visible'".formatted(name),
        "ALTER USER %s SET default_transaction_isolation = 'read committed'".formatted(name),
        "ALTER USER %s SET lock_timeout = '5min'".formatted(name));
    return new Application(server, admin.connection().getCatalog(), name, "secret");
  }

  String url() {
    return "jdbc:postgresql://" + server + "/" + database;
  }

  Client connect() throws SQLException {
    return new Client(DriverManager.getConnection(url(), user, password));
  }

  /** Runs a program that connects by libpq's variables, and gives its output if it succeeds. */
  String run(Path folder, Path program, String... arguments) throws IOException {
    return Tools.run(
        folder,
        Stream.concat(Stream.of(program.toString()), Stream.of(arguments)).toList(),
        Map.of(
            "PGHOST",
            server.host(),
            "PGPORT",
            "" + server.port(),
            "PGDATABASE",
            database,
            "PGUSER",
            user,
            "PGPASSWORD",
            password));
  }
}
