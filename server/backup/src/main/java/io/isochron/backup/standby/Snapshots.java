package io.isochron.backup.standby;

import io.isochron.backup.BackupLocation;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.config.ConfigFile;
import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The backups of a primary that lie in its standby's folder, for that to start from. */
public record Snapshots(ConfigFile file) {
  /** The one to start from. */
  public Path current() {
    return file.folder().resolve("standby-snapshot");
  }

  private Path next() {
    return file.folder().resolve("standby-snapshot.part");
  }

  private List<Path> both() {
    return List.of(current(), next());
  }

  public static BackupLocation place(Path folder) {
    return BackupLocation.of(folder.toString(), Map.of());
  }

  /** Where a backup is kept whose changes no site may have. */
  public Path superseded(StreamPosition end) {
    return file.folder().resolve("superseded-%s-%d".formatted(end.cluster(), end.delta()));
  }

  /** An empty place for a new one. A whole one goes only once that has been taken into use. */
  public Path makeRoom() {
    Path arriving = place(current()).isSealed() ? next() : current();
    TextFiles.deleteTree(arriving);
    return arriving;
  }

  public void use(Path arrived) {
    if (!arrived.equals(current())) {
      TextFiles.deleteTree(current());
      rename(arrived, current());
    }
  }

  /** The whole ones that end at a place which a site does not have. */
  public List<Path> beyond(Predicate<StreamPosition> isHeld) {
    return both().stream().filter(it -> endOf(it).filter(isHeld.negate()).isPresent()).toList();
  }

  private static Optional<StreamPosition> endOf(Path snapshot) {
    try {
      return Optional.of(place(snapshot))
          .filter(BackupLocation::isSealed)
          .map(it -> StreamPosition.of(it.contents().state()));
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Puts a whole one out of the way for good, and returns where. */
  public Path keep(Path snapshot) {
    Path usual = superseded(endOf(snapshot).orElseThrow());
    Path kept = usual;
    for (int number = 2; Files.exists(kept); number++) {
      kept = Path.of(usual + "-" + number);
    }
    rename(snapshot, kept);
    return kept;
  }

  public void delete() {
    both().forEach(TextFiles::deleteTree);
  }

  private static void rename(Path from, Path to) {
    try {
      Files.move(from, to);
    } catch (IOException e) {
      throw TextFiles.failure("rename", from, e);
    }
  }
}
