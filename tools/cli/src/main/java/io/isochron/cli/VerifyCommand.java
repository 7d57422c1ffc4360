package io.isochron.cli;

import static java.util.Objects.requireNonNull;

import io.isochron.backup.BackupLocation;
import io.isochron.backup.OfflineCheck;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.run.SystemScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Checks a backup against the receipt of a sealed tag, with no cluster.",
    footer =
        "%nIt exits with 1 unless the backup has exactly the rows that were sealed. Increments need room for their rows in the folder for temporary files.")
final class VerifyCommand implements Callable<Integer> {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "PLACE",
      description = "The backup's folder, or s3://BUCKET/PATH.")
  String from = "";

  @Option(names = "--tag", required = true, paramLabel = "NAME", description = "The sealed tag.")
  String tag = "";

  @Option(
      names = "--digest",
      required = true,
      paramLabel = "HEX",
      description = "Its receipt, as you kept it when the tag was sealed.")
  String digest = "";

  @Option(
      names = "--from-delta",
      paramLabel = "DELTA",
      description = "Accepts that sealed history before this delta has been truncated.")
  long fromDelta;

  @Override
  public Integer call() throws IOException {
    BackupLocation place = BackupLocation.of(from, System.getenv());
    Path folder = Files.createTempDirectory("isochron-verify-");
    UUID owner = UUID.randomUUID();
    List<String> tables;
    try (SystemScheduler scheduler =
        new SystemScheduler(Runtime.getRuntime().availableProcessors(), _ -> {})) {
      tables =
          OfflineCheck.verify(
              place, tag, digest, fromDelta, scheduler, new LocalDisk(folder, owner));
    } finally {
      new LocalDisk(requireNonNull(folder.getParent()), owner)
          .delete(folder.getFileName().toString());
    }
    tables.forEach(System.out::println);
    System.out.printf("tag %s is verified%n", tag);
    return 0;
  }
}
