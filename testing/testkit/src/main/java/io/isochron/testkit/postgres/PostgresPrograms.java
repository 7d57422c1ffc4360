package io.isochron.testkit.postgres;

import static java.util.Objects.requireNonNull;

import io.isochron.testkit.tools.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds PostgreSQL 18's programs. Other releases answer differently, and so are no oracle. */
public final class PostgresPrograms {
  private static final Path DEBIAN = Path.of("/usr/lib/postgresql/18/bin");

  private PostgresPrograms() {}

  /** The folder that holds initdb, pg_ctl, psql and pgbench: Debian's, or else an installed one. */
  public static Path folder() throws IOException {
    return Files.isExecutable(DEBIAN.resolve("initdb"))
        ? DEBIAN
        : requireNonNull(Tools.install("initdb", "postgresql").getParent());
  }
}
