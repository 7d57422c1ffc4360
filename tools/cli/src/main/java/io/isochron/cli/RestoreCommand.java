package io.isochron.cli;

import static java.util.Objects.requireNonNull;

import io.isochron.backup.BackupLocation;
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
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
    description = "Makes a new cluster from a backup.",
    footer =
        "%nWith --dir it starts a local cluster. With --config it takes the place of `cluster bootstrap`, once every node runs with an empty folder.")
final class RestoreCommand implements Runnable {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "PLACE",
      description = "The backup's folder, or s3://BUCKET/PATH.")
  String from = "";

  @ArgGroup(multiplicity = "1")
  ClusterCommand.Place target = new ClusterCommand.Place();

  @Mixin ClusterCommand.Shape shape = new ClusterCommand.Shape();

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      description =
          "How long the engines may take to build their copies (default: ${DEFAULT-VALUE}).")
  String patience = "12h";

  @Spec @Nullable CommandSpec spec;

  @Override
  public void run() {
    Duration limit = TimeSpan.parse(patience);
    BackupLocation place = BackupLocation.of(from, System.getenv());
    ClusterConfig config = config();
    long delta = Restore.verify(place).state().lastDelta();
    Restore restore = new Restore(place, config);
    try (var _ = excludeOtherRestores()) {
      System.out.println("restoring " + restore.describe());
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
        restore.awaitCopies(operator, limit);
      }
      new Formation(target.file()).end();
    }
    System.out.println("delta " + delta);
  }

  /** A rerun keeps the first try's file, with any edits, unless it asks for other nodes. */
  private ClusterConfig config() {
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
        : new ClusterConfig(earlier.tls(), earlier.cold(), earlier.pace(), asked.nodes());
  }

  private static Map<String, Address> addresses(ClusterConfig config) {
    return config.nodes().stream()
        .collect(Collectors.toMap(NodeConfig::name, node -> node.rpc().address()));
  }

  /** Each would clear the files that the other has delivered. */
  private FolderLock excludeOtherRestores() {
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
