package io.isochron.backup;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.catalog.state.TableHistory;
import io.isochron.core.bytes.Since;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * All that a backup holds, as its file {@code contents} says.
 *
 * @param state the catalog's at the backup's delta
 * @param deltas the files of {@code sys.deltas}, in order
 * @param events those of {@code sys.events}
 * @param serial the index of the entry that began this backup and no other; 0 before version 4
 */
public record Contents(
    CatalogState state,
    List<Blob> deltas,
    Map<Integer, Versions> tables,
    @Since(2) List<Blob> events,
    @Since(4) long serial) {
  /** A file that holds one value. */
  record Blob(String name, int bytes, long digest) {}

  /**
   * One table's files, under the backup's names for them.
   *
   * @param hot every version that is not cold, by shard
   */
  record Versions(TableHistory history, List<List<ColdFile>> hot) {}

  Versions table(int id) {
    return requireNonNull(tables.get(id));
  }

  /** All but the listings' files. */
  Stream<ColdFile> parquetFiles() {
    return tables.values().stream()
        .flatMap(
            it -> Stream.concat(it.history().files(), it.hot().stream().flatMap(List::stream)));
  }

  Stream<ColdListing> listings() {
    return tables.values().stream().flatMap(it -> it.history().listings());
  }

  Stream<Blob> blobs() {
    return Stream.concat(deltas.stream(), events.stream());
  }

  public String describe() {
    return "%d tables as of delta %d, in %,d bytes"
        .formatted(
            tables.size(),
            state.lastDelta(),
            parquetFiles().mapToLong(ColdFile::bytes).sum()
                + listings().mapToLong(it -> it.bytes() + it.fileBytes()).sum()
                + blobs().mapToLong(Blob::bytes).sum());
  }
}
