package io.isochron.cli.demo;

import io.isochron.cli.kestrel.Scratch;
import io.isochron.cli.kestrel.ScratchCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command. */
@Command(
    name = "isochron demo",
    description =
        "Starts a throw-away cluster, loads deltas under readers, crashes a node halfway through"
            + " one, and compares the four engines at every delta.")
public final class Demo extends ScratchCommand {
  @Option(
      names = "--pause",
      description =
          "Waits for Enter at the start and at the end, to give you time with the web console.")
  boolean pause;

  private Demo() {}

  public static void main(String[] args) {
    System.exit(new Demo().parser().execute(args));
  }

  @Override
  public Integer call() throws IOException {
    Scratch scratch = new Scratch(work);
    return scratch.run(() -> new Story(scratch, Display.onStandardOutput()).tell(port, pause));
  }
}
