package io.isochron.cli;

import io.isochron.backup.Backup;
import io.isochron.backup.BackupLocation;
import io.isochron.backup.Contents;
import io.isochron.backup.IncrementalBackup;
import io.isochron.cli.cluster.LocalCluster;
import io.isochron.client.ConnectionSettings;
import io.isochron.client.Operator;
import io.isochron.config.ConfigFile;
import io.isochron.core.error.SqlState;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Copies a running cluster, history included, as of its latest delta.",
    footer = "%nWithout --dir or --config, the cluster is the one whose `env` was sourced.")
final class BackupCommand implements Runnable {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      description =
          "A folder, or s3://BUCKET/PATH. It must be new or empty, unless a backup goes on there.")
  String to = "";

  @Option(
      names = "--resume",
      description =
          "Finishes the backup that was cut off in PLACE, as of the delta that it began at.")
  boolean resume;

  @Option(
      names = "--incremental",
      description = "Adds what is new since the last backup in PLACE, or makes its first.")
  boolean incremental;

  @Option(
      names = "--verify",
      negatable = true,
      description =
          "With --incremental, first reads all that it builds on, and backs up again what is damaged. That is the default; otherwise it reads only the last increment.")
  @Nullable Boolean verify;

  @ArgGroup ClusterCommand.@Nullable Place cluster;

  @Override
  public void run() {
    if (verify != null && !incremental) {
      throw SqlState.INVALID_PARAMETER.error(
          "--verify goes with --incremental; a whole backup is always read back");
    }
    BackupLocation place = BackupLocation.of(to, System.getenv());
    ConfigFile source = cluster != null ? cluster.file() : sourced();
    if (cluster != null) {
      cluster.requireOwnNodes();
    }
    if (incremental) {
      try (Operator operator = new Operator(source, ClusterCommand::tell)) {
        var result =
            new IncrementalBackup(
                    operator, place, !Boolean.FALSE.equals(verify), ClusterCommand::tell)
                .run();
        report(result.description(), result.delta());
      }
      return;
    }
    Contents taken =
        resume
            ? Backup.resume(source, place, ClusterCommand::tell)
            : Backup.take(source, place, ClusterCommand::tell);
    report(taken.describe(), taken.state().lastDelta());
  }

  private static void report(String what, long delta) {
    System.out.println("backed up " + what);
    System.out.println("delta " + delta);
  }

  private static ConfigFile sourced() {
    String folder = System.getenv(ConnectionSettings.FOLDER);
    if (folder == null) {
      throw SqlState.BAD_CONFIGURATION.error(
          "a backup needs the cluster's secret; give --dir or --config, or source its env");
    }
    LocalCluster.open(Path.of(folder)).requireOwnNodes();
    return ConfigFile.in(Path.of(folder));
  }
}
