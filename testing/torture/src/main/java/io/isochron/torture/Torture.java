package io.isochron.torture;

import io.isochron.cli.kestrel.ScratchCommand;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.faults.Fault;
import io.isochron.torture.faults.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command and its options. */
@Command(
    name = "isochron torture",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs clients against a cluster while it fails, and checks their history against each"
            + " promise. Exits with 1 after a violation, a hang, a node that stopped by itself, a"
            + " fault that never fired, or if too little was checked.")
public final class Torture extends ScratchCommand {
  static final String CAUSE = "THE CAUSE: ";

  private static final long SMALL_NODE_MB = 500;
  private static final int FEW_NODES = 32;
  private static final long SMALL_TABLE_ROWS = 500_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long to go on. Each kind of fault gets a turn regardless.")
  int seconds = 60;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the faults and the clients' choices, but not their timing.")
  long seed = new SplittableRandom().nextLong(1_000_000_000);

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Only these: ${COMPLETION-CANDIDATES}.")
  List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--case",
      paramLabel = "NAME",
      description = "In place of random faults, one of: ${COMPLETION-CANDIDATES}.")
  @Nullable Case named;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description =
          "The table's size. Default: 200,000 for half-applied, 750,000 for bursts, 5 million for stalls, and 10 million for drain and rebuild.")
  @Nullable Long rows;

  @Option(
      names = "--tables",
      paramLabel = "N",
      description = "How many the clients use; at least 5.")
  int tables = 5;

  @Option(names = "--rate", paramLabel = "N", description = "Point reads a second of that table.")
  int rate = 20_000;

  @Option(
      names = "--attach",
      description = "Uses the cluster that the PG variables name, and leaves the faults to you.")
  boolean attach;

  @Option(
      names = "--nodes",
      paramLabel = "ROLE=N",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Default: 3 catalog nodes, 2 gateways and 1 node for each engine.")
  Map<String, Integer> nodes = new HashMap<>();

  @Option(
      names = "--memory-mb",
      paramLabel = "N",
      description =
          "For each node. Default: 500, or with a large table or many nodes a share of the machine's.")
  @Nullable Long memoryMb;

  private Torture() {}

  public static void main(String[] args) {
    System.exit(run(args));
  }

  static int run(String... args) {
    return new Torture().parser().registerConverter(Case.class, Case::named).execute(args);
  }

  long rows() {
    return rows != null ? rows : named == null ? 0 : named.rows;
  }

  /** Zero for a share of the machine's. */
  long memoryMb() {
    boolean few = nodes.values().stream().mapToInt(count -> count).sum() <= FEW_NODES;
    return memoryMb != null ? memoryMb : rows() <= SMALL_TABLE_ROWS && few ? SMALL_NODE_MB : 0;
  }

  @Override
  public Integer call() throws IOException {
    if (tables < 5) {
      System.out.println("--tables must be at least 5");
      return 2;
    }
    Path folder = Files.createTempDirectory(Files.createDirectories(work), "isochron-torture-");
    System.out.println("seed " + seed + ", in " + folder);
    try (Run run = new Run(this, folder)) {
      try {
        if (attach) {
          RandomFaults.attached(run);
        } else if (named != null) {
          named.body.play(run);
        } else {
          RandomFaults.here(run);
        }
        run.requireNoneStopped();
      } catch (SQLException | RuntimeException e) {
        String cause = describe(e);
        System.out.println(cause);
        run.keepEvidence();
        // Again, for whoever sees only the end.
        System.out.printf("%s%.3000s%n", CAUSE, cause);
        System.out.println(
            "FAILED with seed " + seed + "; the history, logs and disks are in " + folder);
        return 1;
      }
    }
    Folders.delete(folder);
    System.out.println("passed with seed " + seed);
    return 0;
  }

  private static String describe(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return describe(failure.getCause());
    }
    if (failure instanceof Broken) {
      return String.valueOf(failure.getMessage());
    }
    StringWriter trace = new StringWriter();
    failure.printStackTrace(new PrintWriter(trace));
    return trace.toString();
  }
}
