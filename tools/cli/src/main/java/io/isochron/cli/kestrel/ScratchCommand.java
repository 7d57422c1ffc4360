package io.isochron.cli.kestrel;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** A command that may start a throw-away cluster, with the options that say where. */
public abstract class ScratchCommand implements Callable<Integer> {
  private static final int LISTED_LAST = 1000;

  @Option(
      names = "--port",
      paramLabel = "P",
      order = LISTED_LAST,
      description = "The first of 100 ports, or of 1,000 for many nodes; 0 is any free ones.")
  public int port;

  @Option(
      names = "--work",
      paramLabel = "DIR",
      order = LISTED_LAST + 1,
      description = "Where the cluster and its files go, and where logs stay after a failure.")
  public Path work = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      order = LISTED_LAST + 2,
      description = "Shows this help.")
  boolean help;

  protected final CommandLine parser() {
    return new CommandLine(this).setCaseInsensitiveEnumValuesAllowed(true);
  }
}
