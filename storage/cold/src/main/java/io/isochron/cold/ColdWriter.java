package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.store.FileSink;
import io.isochron.core.batch.Batch;
import io.isochron.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes one shard's ended versions as files of bounded size. One thread at a time. */
public final class ColdWriter {
  /** A file is built in memory and stored in one request, and ends once it is this large. */
  public static final int FILE_BYTES = 12 << 20;

  private final FileSink store;
  private final Schema schema;
  private final int[] liveIds;
  private final int shard;
  private final Supplier<String> names;
  private final int fileBytes;
  private final List<ColdFile> files = new ArrayList<>();
  private final List<Batch> waiting = new ArrayList<>();
  private int waitingRows;
  private long waitingBytes;
  private @Nullable FileBuilder file;

  /**
   * A writer of files that leave out each dropped column in which they have no value.
   *
   * @param schema every column that the versions may have, each under a name of its own
   * @param liveIds the columns that have not been dropped
   */
  public ColdWriter(
      FileSink store,
      Schema schema,
      int[] liveIds,
      int shard,
      Supplier<String> names,
      int fileBytes) {
    this.liveIds = liveIds.clone();
    this.store = store;
    this.schema = schema;
    this.shard = shard;
    this.names = names;
    this.fileBytes = fileBytes;
  }

  /** Takes the next versions, by key and then by SYS_FROM. */
  public void add(Batch versions) {
    for (int from = 0; from < versions.rows(); ) {
      Batch part = versions.slice(from, Math.min(versions.rows(), from + Batch.ROWS - waitingRows));
      from += part.rows();
      waiting.add(part);
      waitingRows += part.rows();
      waitingBytes += part.byteSize();
      if (waitingRows == Batch.ROWS || waitingBytes >= Batch.BYTES) {
        endGroup();
      }
    }
  }

  /** The size so far of the file that is being built, but for its last group. */
  public int unstoredBytes() {
    return file == null ? 0 : file.bytes();
  }

  /** Stores what remains, and returns every file in order; none if there were no versions. */
  public List<ColdFile> finish() {
    if (waitingRows > 0) {
      endGroup();
    }
    endFile();
    return files;
  }

  private void endGroup() {
    if (file == null) {
      file = new FileBuilder(schema, liveIds);
    }
    file.addGroup(Batch.concat(waiting));
    waiting.clear();
    waitingRows = 0;
    waitingBytes = 0;
    if (file.bytes() >= fileBytes) {
      endFile();
    }
  }

  private void endFile() {
    if (file != null) {
      files.add(file.finish(store, names.get(), shard));
      file = null;
    }
  }
}
