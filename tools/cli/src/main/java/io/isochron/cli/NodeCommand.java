package io.isochron.cli;

import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.node.Sizing;
import io.isochron.node.Wiring;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Runs one node in the foreground.")
final class NodeCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster.yaml, with its folder `secrets` beside it.")
  Path config = Path.of("");

  @Option(names = "--name", required = true, paramLabel = "NODE")
  String name = "";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The node's own folder, created if it is missing.")
  Path data = Path.of("");

  @Option(
      names = "--print-jvm-options",
      description = "Only prints the JVM options that the node would run with.")
  boolean printJvmOptions;

  @Override
  public void run() {
    ConfigFile file = new ConfigFile(config);
    if (printJvmOptions) {
      ClusterConfig cluster = file.read();
      Sizing.of(cluster, cluster.node(name)).jvmOptions().forEach(System.out::println);
    } else {
      new Wiring(file, name).run(data);
    }
  }
}
