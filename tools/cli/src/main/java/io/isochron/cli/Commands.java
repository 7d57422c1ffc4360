package io.isochron.cli;

import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Every command but {@code load}, which is here only to be listed. */
@Command(
    name = "isochron",
    versionProvider = Commands.Version.class,
    description = "One logical table, kept in four unlike storage engines.",
    footer = "%nThere is also demo, and in a checkout: test, bench, torture and release.")
final class Commands {
  private static final List<String> NAMES =
      List.of(
          "cluster",
          "node",
          LoadCommand.NAME,
          "export",
          "import",
          "follow",
          "ingest",
          "backup",
          "restore",
          "verify",
          "standby",
          "sql",
          "status");

  @Command(description = LoadCommand.PURPOSE)
  private static final class ListedLoad {}

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Shows the release.")
  boolean version;

  /** Reads what the build has put in the jar. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() throws IOException {
      Properties build = new Properties();
      try (InputStream in =
          Commands.class.getResourceAsStream(
              "/META-INF/maven/io.isochron/isochron-cli/pom.properties")) {
        if (in != null) {
          build.load(in);
        }
      }
      return new String[] {
        "isochron %s, which writes format %s"
            .formatted(build.getProperty("version", "unpackaged"), Format.CURRENT)
      };
    }
  }

  private Commands() {}

  /** Builds only the command that is asked for, since each costs start-up time. */
  static int execute(String... args) {
    CommandLine line = new CommandLine(new Commands());
    for (String name : args.length > 0 && NAMES.contains(args[0]) ? List.of(args[0]) : NAMES) {
      line.addSubcommand(name, command(name));
    }
    return line.setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExitCodeExceptionMapper(_ -> Main.FAILED)
        .setExecutionExceptionHandler((failure, _, _) -> report(failure))
        .execute(args);
  }

  private static Object command(String name) {
    return switch (name) {
      case "cluster" -> new ClusterCommand();
      case "node" -> new NodeCommand();
      case "export" -> new ExportCommand();
      case "import" -> new ImportCommand();
      case "follow" -> new FollowCommand();
      case "ingest" -> new IngestCommand();
      case "backup" -> new BackupCommand();
      case "restore" -> new RestoreCommand();
      case "verify" -> new VerifyCommand();
      case "standby" -> new StandbyCommand();
      case "sql" -> new SqlCommand();
      case "status" -> new StatusCommand();
      default -> new ListedLoad();
    };
  }

  private static int report(Exception failure) throws Exception {
    if (failure instanceof SQLException
        || failure instanceof IsochronException
        || failure instanceof IOException) {
      return Main.report(failure);
    }
    throw failure;
  }
}
