package io.isochron.torture;

import io.isochron.cli.kestrel.Scratch;
import io.isochron.client.ConnectionSettings;
import io.isochron.config.ClusterConfig;
import io.isochron.config.NodeConfig;
import io.isochron.torture.clients.Auditor;
import io.isochron.torture.clients.Broken;
import io.isochron.torture.clients.Patience;
import io.isochron.torture.clients.Trial;
import io.isochron.torture.faults.Rig;
import io.isochron.torture.history.Checker;
import io.isochron.torture.history.Event;
import io.isochron.torture.history.History;
import io.isochron.torture.history.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run: its options, its folder, its history and the cluster that it may start. */
final class Run implements AutoCloseable {
  /** What happens between the creation of the tables and the audit. */
  interface Script {
    void play(Trial trial, Auditor auditor) throws SQLException;
  }

  final Torture options;
  final Path folder;
  final History history = new History();
  final SplittableRandom random;
  private @Nullable Rig rig;

  Run(Torture options, Path folder) {
    this.options = options;
    this.folder = folder;
    random = new SplittableRandom(options.seed);
  }

  void note(String text) {
    history.add(new Event.Note(history.now(), text));
    System.out.printf(
        "%tT %6.1f s  %s%n", LocalTime.now(ZoneId.systemDefault()), history.now() / 1e9, text);
  }

  /** Starts a cluster with one node for each engine, unless {@code nodes} says otherwise. */
  Rig start(Map<String, Integer> nodes, boolean proxies) throws IOException {
    return start(nodes, proxies, UnaryOperator.identity());
  }

  /** The same, with a change to each node's configuration. */
  Rig start(Map<String, Integer> nodes, boolean proxies, UnaryOperator<NodeConfig> change)
      throws IOException {
    Rig started = layOut(nodes, proxies, change);
    started.up();
    note(started.nodes().size() + " nodes serve");
    return started;
  }

  /** The same, but starts nothing. */
  Rig layOut(Map<String, Integer> nodes, boolean proxies, UnaryOperator<NodeConfig> change)
      throws IOException {
    Map<String, Integer> shape =
        new HashMap<>(Map.of("row", 1, "column", 1, "memory", 1, "analytic", 1));
    shape.putAll(nodes);
    ClusterConfig config = Scratch.config(options.port, shape);
    for (NodeConfig node : config.nodes()) {
      config = config.with(change.apply(node.withMemoryMb(options.memoryMb())));
    }
    rig = new Rig(folder.resolve("cluster"), config, proxies, this::note);
    return rig;
  }

  /** Plays a script, waits for the cluster to heal, and checks the history. */
  void check(
      ConnectionSettings settings, Patience patience, Map<String, Integer> minimums, Script script)
      throws SQLException {
    Trial trial = new Trial(settings, history, options.tables);
    try (Auditor auditor = new Auditor(trial, patience, random.split())) {
      auditor.begin();
      script.play(trial, auditor);
      auditor.awaitHealed();
      auditor.examineEngines();
      auditor.readLedger();

      Verdict verdict = Checker.check(history.events());
      verdict.counts().forEach((what, count) -> System.out.printf("%,12d %s%n", count, what));
      List<String> problems = verdict.problems(minimums);
      Broken.unless(problems.isEmpty(), String.join("\n", problems));
      if (rig == null) {
        auditor.purge();
      }
    }
  }

  void requireNoneStopped() {
    if (rig != null) {
      rig.requireNoneStopped();
    }
  }

  /**
   * Adds the history and the nodes' threads to the logs and disks that the folder has, and prints
   * the end of each log.
   */
  void keepEvidence() throws IOException {
    history.write(folder.resolve("history.txt"));
    if (rig != null) {
      System.out.print(rig.logTails());
      rig.dumpThreads();
    }
  }

  @Override
  public void close() throws IOException {
    if (rig != null) {
      rig.close();
    }
  }
}
