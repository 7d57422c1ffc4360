package io.isochron.cli.demo;

import io.isochron.cli.kestrel.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command. */
@Command(
    name = "isochron demo",
    description =
        "Starts a throw-away cluster, loads deltas under readers, crashes a node halfway through"
            + " one, and compares the four engines at every delta.")
public final class Demo implements Callable<Integer> {
  @Option(names = "--port", paramLabel = "P", description = "The first port. Default: a free one.")
  int port;

  @Option(names = "--work", paramLabel = "DIR", description = "Where to put the temporary folder.")
  Path work = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--pause",
      description =
          "Waits for Enter at the start and at the end, to give you time with the web console.")
  boolean pause;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  private Demo() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new Demo()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    Scratch scratch = new Scratch(work);
    return scratch.run(() -> new Story(scratch, Display.onStandardOutput()).tell(port, pause));
  }
}
