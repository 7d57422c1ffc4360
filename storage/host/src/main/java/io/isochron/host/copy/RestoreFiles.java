package io.isochron.host.copy;

import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.ColdReader;
import io.isochron.cold.store.ColdStore;
import io.isochron.cold.store.FolderStore;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.Codec;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.engine.CopyId;
import io.isochron.engine.Snapshot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files from which this node builds its copies in a cluster that is restored from a backup.
 * They are put here before the cluster is formed, and each copy's go once it is built. Thread-safe.
 */
public final class RestoreFiles {
  private static final String FOLDER = "seeds";
  private static final String INDEX = "index";
  private static final FileKind KIND = new FileKind("SEED");

  /**
   * One shard's hot versions.
   *
   * @param delta the shard's last change. A later SYS_TO stands for a current version, and a later
   *     version is left out.
   */
  public record Seed(long delta, List<ColdFile> files) {}

  private final Disk host;

  /** Takes the host's folder. */
  public RestoreFiles(Disk host) {
    this.host = host;
  }

  /** Forgets what an unfinished restore left. */
  public void clear() {
    host.delete(FOLDER);
    host.sync();
  }

  /** Where a copy's files go. */
  public ColdStore store(CopyId id) {
    return new FolderStore(() -> folder(id));
  }

  /** Says that a copy's files are all there. */
  public void seal(CopyId id, Seed seed) {
    index(id).write(seed);
  }

  /**
   * The versions for a rebuild, or null if there is no seed or the shard has moved on from it.
   * Files that are bad, or of another cluster, fail with {@code DAMAGED} or {@code
   * BAD_CONFIGURATION}.
   */
  @Nullable BatchCursor versions(CopyId id, Snapshot snapshot) {
    Seed seed = exists(id) ? index(id).read().orElse(null) : null;
    if (seed == null || seed.delta() != snapshot.delta()) {
      return null;
    }
    return new ColdReader(store(id)).readBack(seed.files()).map(batch -> retained(batch, snapshot));
  }

  private static Batch retained(Batch batch, Snapshot snapshot) {
    LongVector stored = batch.longs(ColumnIds.SYS_TO);
    LongVector from = batch.longs(ColumnIds.SYS_FROM);
    long[] to = new long[batch.rows()];
    Arrays.setAll(
        to, row -> stored.get(row) > snapshot.delta() ? ColumnIds.CURRENT : stored.get(row));
    return batch
        .with(ColumnIds.SYS_TO, new LongVector(to, to.length))
        .filter(row -> to[row] > snapshot.historyFloor() && from.get(row) <= snapshot.delta());
  }

  /** Deletes a copy's seed, and says whether it had one. */
  boolean discard(CopyId id) {
    boolean existed = exists(id);
    if (existed) {
      host.folder(FOLDER).delete(id.toString());
      host.folder(FOLDER).sync();
    }
    return existed;
  }

  boolean exists(CopyId id) {
    return host.list().contains(FOLDER) && host.folder(FOLDER).list().contains(id.toString());
  }

  private Disk folder(CopyId id) {
    return host.folder(FOLDER).folder(id.toString());
  }

  private SmallFile<Seed> index(CopyId id) {
    return new SmallFile<>(folder(id), INDEX, KIND, Codec.of(Seed.class));
  }
}
