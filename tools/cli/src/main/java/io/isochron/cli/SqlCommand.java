package io.isochron.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.Shell;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Runs SQL from the options, or else from standard input.")
final class SqlCommand implements Callable<Integer> {
  @Option(
      names = "-c",
      paramLabel = "STATEMENT",
      description = "May be repeated; all share one connection.")
  List<String> statements = new ArrayList<>();

  @Mixin Target target = new Target();

  @Override
  @SuppressWarnings("SystemConsoleNull") // In JDK 25 it is null again without a terminal.
  public Integer call() throws SQLException, IOException {
    try (Connection connection = target.connect()) {
      BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8.newDecoder()));
      Shell shell = new Shell(connection, in, new PrintWriter(System.out, false, UTF_8));
      for (String statement : statements) {
        shell.run(statement);
      }
      if (statements.isEmpty()) {
        shell.runInput(System.console() != null);
      }
    }
    return 0;
  }
}
