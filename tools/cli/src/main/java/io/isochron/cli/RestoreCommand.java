package io.isochron.cli;

import io.isochron.backup.BackupLocation;
import io.isochron.backup.Formation;
import io.isochron.backup.Restore;
import io.isochron.backup.RestorePoint;
import io.isochron.backup.StoppedSequences;
import io.isochron.client.Operator;
import io.isochron.config.ClusterConfig;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--delta",
      paramLabel = "N",
      description = "The delta to stop at (default: the last that PLACE holds).")
  @Nullable Long delta;

  @Mixin NewCluster cluster = new NewCluster();

  @Override
  public void run() {
    var _ = cluster.limit();
    BackupLocation place = BackupLocation.of(from, System.getenv());
    ClusterConfig config = cluster.config();
    RestorePoint point =
        delta == null ? RestorePoint.latestIn(place) : RestorePoint.in(place, delta);
    Restore restore = point.restore(config);
    try (var _ = cluster.excludeOtherRestores()) {
      System.out.println("restoring " + restore.describe());
      if (point.increments() > 0) {
        System.out.printf(
            "and then %,d increments, up to delta %d%n", point.increments(), point.delta());
      }
      cluster.build(restore, config);
      try (Operator operator = new Operator(cluster.target.file(), ClusterCommand::tell)) {
        point.finish(operator, ClusterCommand::tell);

        restore.awaitCopies(operator, cluster.limit());
        StoppedSequences.warnings(operator).forEach(ClusterCommand::tell);
      }
      new Formation(cluster.target.file()).end();
    }
    System.out.println("delta " + point.delta());
  }
}
