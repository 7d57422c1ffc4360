package io.isochron.cli;

import static java.util.Objects.requireNonNull;

import io.isochron.backup.Formation;
import io.isochron.backup.Restore;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.config.ClusterConfig;
import io.isochron.config.FolderLock;
import io.isochron.config.NodeConfig;
import io.isochron.core.error.SqlState;
import io.isochron.rpc.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The options and the steps of a command that makes a cluster from a backup. */
final class NewCluster {
  @ArgGroup(multiplicity = "1")
  ClusterCommand.Place target = new ClusterCommand.Place();

  @Mixin ClusterCommand.Shape shape = new ClusterCommand.Shape();

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      description =
          "How long the engines may take to build their copies (default: ${DEFAULT-VALUE}).")
  String patience = "12h";

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec spec;

  Duration limit() {
    return TimeSpan.parse(patience);
  }

  /** Forms the cluster, and waits until it serves. The caller ends its {@link Formation}. */
  void build(Restore restore, ClusterConfig config) {
    Path folder = target.folder;
    if (folder != null) {
      LocalCluster.forRestore(folder, config)
          .telling(ClusterCommand::tell)
          .restore(operator -> form(restore, operator));
    }
    try (Operator operator = new Operator(target.file(), ClusterCommand::tell)) {
      if (folder == null) {
        form(restore, operator);
      }
      restore.awaitCopies(operator, limit());
    }
  }

  /** A rerun keeps the first try's file, with any edits, unless it asks for other nodes. */
  ClusterConfig config() {
    ParseResult given = requireNonNull(spec).commandLine().getParseResult();
    boolean isShaped = given.hasMatchedOption("--port") || given.hasMatchedOption("--nodes");
    if (target.folder == null) {
      if (isShaped) {
        throw SqlState.INVALID_PARAMETER.error(
            "--port and --nodes go with --dir; with --config, cluster.yaml names the nodes");
      }
      return target.file().read();
    }
    ClusterConfig asked = ClusterConfig.local(shape.port, shape.counts);
    if (!LocalCluster.existsIn(target.folder)) {
      return asked;
    }
    ClusterConfig earlier = target.file().read();
    return !isShaped || addresses(asked).equals(addresses(earlier))
        ? earlier
        : earlier.withNodes(asked.nodes());
  }

  private static Map<String, Address> addresses(ClusterConfig config) {
    return config.nodes().stream()
        .collect(Collectors.toMap(NodeConfig::name, node -> node.rpc().address()));
  }

  /** Each would clear the files that the other has delivered. */
  FolderLock excludeOtherRestores() {
    Path folder = target.file().folder();
    return FolderLock.tryOn(folder.resolve("restore-lock"))
        .orElseThrow(
            () -> SqlState.OBJECT_IN_USE.error("another restore into " + folder + " is running"));
  }

  private static void form(Restore restore, Operator operator) {
    UUID cluster = restore.form(operator);
    if (!cluster.equals(restore.clusterId())) {
      System.out.println("an earlier run has formed it already, as cluster " + cluster);
    }
  }
}
