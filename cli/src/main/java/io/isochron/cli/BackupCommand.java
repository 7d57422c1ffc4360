package io.isochron.cli;

import io.isochron.cli.backup.Backup;
import io.isochron.cli.backup.Contents;
import io.isochron.cli.backup.Place;
import io.isochron.cli.backup.Restore;
import io.isochron.cli.client.ConnectionSettings;
import io.isochron.cli.config.ConfigFile;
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
      description = "A new or empty folder, or s3://BUCKET/PATH.")
  String to = "";

  @ArgGroup ClusterCommand.@Nullable Place cluster;

  @Override
  public void run() {
    Place place = Place.of(to, System.getenv());
    Backup.take(cluster != null ? cluster.file() : sourced(), place);
    Contents readBack = Restore.verify(place);
    System.out.println("backed up " + readBack.describe());
    System.out.println("delta " + readBack.state().lastDelta());
  }

  private static ConfigFile sourced() {
    String folder = System.getenv(ConnectionSettings.FOLDER);
    if (folder == null) {
      throw SqlState.BAD_CONFIGURATION.error(
          "a backup needs the cluster's secret; give --dir or --config, or source its env");
    }
    return ConfigFile.in(Path.of(folder));
  }
}
