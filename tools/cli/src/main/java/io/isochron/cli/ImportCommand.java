package io.isochron.cli;

import io.isochron.client.ConnectionSettings;
import io.isochron.core.error.SqlState;
import io.isochron.feeds.postgres.Import;
import io.isochron.feeds.postgres.SourceUrl;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Copies tables, with their keys and rows, from PostgreSQL at one snapshot.")
final class ImportCommand implements Callable<Integer> {
  private static final int MOST_STREAMS = 32;
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  @Option(
      names = "--from",
      paramLabel = "URL",
      required = true,
      description =
          "postgres://user@host:port/database. The password is from PGPASSWORD, PGPASSFILE or ~/.pgpass.")
  String from = "";

  @Option(
      names = "--schema",
      paramLabel = "S",
      description = "A schema, spelt as it is stored. May be repeated. The default is all.")
  List<String> schemas = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "NAME",
      description = "A table, view, sequence, index or constraint to leave out. May be repeated.")
  List<String> excluded = new ArrayList<>();

  @Option(names = "--plan", description = "Says what would not carry over, and changes nothing.")
  boolean plan;

  @Option(
      names = "--streams",
      paramLabel = "N",
      description = "How many connections read at once, up to 32. The default is 8.")
  int streams = 8;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws SQLException {
    if (streams < 1 || streams > MOST_STREAMS) {
      throw SqlState.INVALID_PARAMETER.error("--streams takes a number from 1 to " + MOST_STREAMS);
    }
    if (target.folder == null && target.config == null) {
      throw SqlState.INVALID_PARAMETER.error(
          "import needs --dir or --config, since the PG variables are for the source");
    }
    ConnectionSettings cluster = target.settings();
    Map<String, String> variables = new HashMap<>(System.getenv());
    // A shell that has sourced a cluster's env must not give its password to another server.
    if (variables.containsKey(ConnectionSettings.FOLDER)) {
      variables.remove("PGPASSWORD", cluster.variables().get("PGPASSWORD"));
    }
    try (Import job =
        new Import(
            new SourceUrl(from, variables),
            cluster,
            streams,
            line -> System.out.println(printable(line)),
            line -> Main.tell(printable(line)))) {
      job.run(schemas, excluded, plan);
    }
    return 0;
  }

  /** A name can hold a line break, or a terminal's escape. */
  private static String printable(String line) {
    return CONTROL
        .matcher(line.replace("\n  Hint: ", ". ").replace("\n  Detail: ", ". "))
        .replaceAll(it -> "\\\\x%02x".formatted((int) it.group().charAt(0)));
  }
}
