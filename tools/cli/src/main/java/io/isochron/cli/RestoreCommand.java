package io.isochron.cli;

import io.isochron.backup.BackupLocation;
import io.isochron.backup.Restore;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.Operator;
import io.isochron.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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

  @Override
  public void run() {
    Duration limit = TimeSpan.parse(patience);
    BackupLocation place = BackupLocation.of(from, System.getenv());
    Path folder = target.folder;
    boolean isNew = folder != null && !LocalCluster.existsIn(folder);
    ClusterConfig config =
        isNew ? ClusterConfig.local(shape.port, shape.counts) : target.file().read();
    long delta = Restore.verify(place).state().lastDelta();
    Restore restore = new Restore(place, config);
    System.out.println("restoring " + restore.describe());
    if (folder != null) {
      (isNew ? LocalCluster.create(folder, config) : LocalCluster.open(folder))
          .telling(ClusterCommand::tell)
          .restore(restore::form);
    }
    try (Operator operator = new Operator(target.file(), ClusterCommand::tell)) {
      if (folder == null) {
        restore.form(operator);
      }
      restore.awaitCopies(operator, limit);
    }
    System.out.println("delta " + delta);
  }
}
