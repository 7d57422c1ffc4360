package io.isochron.node;

import io.isochron.client.ConnectionSettings;
import io.isochron.config.Authority;
import io.isochron.config.Secrets;
import io.isochron.config.TextFiles;
import io.isochron.core.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Runs a real load into a {@link ScratchCluster}, under TLS, so that the launcher can have the JVM
 * record the loader's ahead-of-time cache before there is any cluster.
 */
public final class LoadRehearsal {
  private static final int FILES = 2;
  private static final int ROWS_A_FILE = 200_000;

  private LoadRehearsal() {}

  /** The arguments are the command that loads. Exits with its status. */
  public static void main(String[] command) throws IOException, InterruptedException, SQLException {
    System.exit(run(List.of(command)));
  }

  /** Leaves nothing on the disk, and returns the status of the command. */
  public static int run(List<String> command)
      throws IOException, InterruptedException, SQLException {
    Path folder = Files.createTempDirectory("isochron-rehearsal");
    try {
      Secrets secrets = new Secrets(folder.resolve("secrets"));
      Authority authority = new Authority(secrets);
      authority.create();
      authority.issue(ScratchCluster.LOOPBACK, secrets);
      LocalDisk disk =
          new LocalDisk(Files.createDirectory(folder.resolve("scratch")), UUID.randomUUID());
      try (ScratchCluster cluster =
          new ScratchCluster(disk, 0, secrets.tlsForClients(), Throwable::printStackTrace)) {
        ConnectionSettings settings =
            cluster.settings(secrets.authorityFile()).with("PGSSLMODE", "verify-full");
        try (Connection connection = settings.connect(0);
            Statement sql = connection.createStatement()) {
          sql.execute(ScratchTable.CREATE);
        }
        settings.with(ConnectionSettings.SPARED_CORES, "0").write(folder);
        return new ProcessBuilder(load(command, folder)).inheritIO().start().waitFor();
      }
    } finally {
      TextFiles.deleteTree(folder);
    }
  }

  private static List<String> load(List<String> command, Path folder) throws IOException {
    List<String> load = new ArrayList<>(command);
    load.addAll(List.of("load", "t", "--pack", "always", "--dir", folder.toString()));
    SplittableRandom random = new SplittableRandom(1);
    for (int file = 0; file < FILES; file++) {
      String csv = ScratchTable.COLUMNS + "\n" + ScratchTable.changes(ROWS_A_FILE, random);
      load.add(Files.writeString(folder.resolve(file + ".csv"), csv).toString());
    }
    return load;
  }
}
