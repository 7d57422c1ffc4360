package io.isochron.testkit.postgres;

import static java.util.Objects.requireNonNull;

import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Finds PostgreSQL's programs, installing them if the machine has none. */
public final class PostgresPrograms {
  private PostgresPrograms() {}

  /** The folder that holds initdb, pg_ctl, psql and pgbench. */
  public static Path folder() throws IOException {
    Path[] debian = {};
    Path root = Path.of("/usr/lib/postgresql");
    if (Files.isDirectory(root)) {
      try (Stream<Path> versions = Files.list(root)) {
        debian =
            versions
                .sorted(Comparator.reverseOrder())
                .map(it -> it.resolve("bin"))
                .toArray(Path[]::new);
      }
    }
    return requireNonNull(Tools.find("initdb", "postgresql", debian).getParent());
  }
}
