package io.isochron.catalog.raft;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.SqlState;
import java.io.File;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** The folder in which Ratis looks for snapshots, to send them and to install them. */
final class SnapshotFolder implements StateMachineStorage {
  private static final FileKind KIND = new FileKind("CSNP");

  private final Path path;
  private final Disk disk;
  private volatile @Nullable SnapshotInfo latest;

  SnapshotFolder(Path groupFolder, UUID clusterId) {
    path = groupFolder.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
    disk = new LocalDisk(path, clusterId);
  }

  /** Reads the newest snapshot and offers it to Ratis, or throws {@code DAMAGED}. */
  Snapshot load() {
    Snapshot snapshot =
        names()
            .max(
                Comparator.comparing(
                    name -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(new File(name))))
            .flatMap(name -> file(name).read())
            .orElseThrow(() -> SqlState.DAMAGED.error(path + " holds no snapshot"));
    offer(snapshot.position());
    return snapshot;
  }

  /** Reads back a snapshot, or throws {@code DAMAGED} if it is bad or gone. */
  void verify(Position position) {
    var _ =
        file(name(position))
            .read()
            .orElseThrow(() -> SqlState.DAMAGED.error(path + " has lost " + name(position)));
  }

  /** Ratis does not sync a snapshot that it has received. */
  void syncInstalled() {
    names()
        .forEach(
            name -> {
              try (Disk.Input file = disk.open(name)) {
                file.sync();
              }
            });
    disk.sync();
    new LocalDisk(requireNonNull(path.getParent()), disk.clusterId()).sync();
  }

  /** Writes a snapshot durably, and then deletes the older ones. */
  void save(Snapshot snapshot) {
    String name = name(snapshot.position());
    file(name).write(snapshot);
    offer(snapshot.position());
    disk.list().stream().filter(other -> !other.equals(name)).forEach(disk::delete);
  }

  void offer(Position position) {
    latest =
        new SingleFileSnapshotInfo(
            new FileInfo(path.resolve(name(position)), null), position.toTermIndex());
  }

  private Stream<String> names() {
    return disk.list().stream().filter(SimpleStateMachineStorage.SNAPSHOT_REGEX.asMatchPredicate());
  }

  private static String name(Position position) {
    return SimpleStateMachineStorage.getSnapshotFileName(position.term(), position.index());
  }

  private SmallFile<Snapshot> file(String name) {
    return new SmallFile<>(disk, name, KIND, Codec.of(Snapshot.class));
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
