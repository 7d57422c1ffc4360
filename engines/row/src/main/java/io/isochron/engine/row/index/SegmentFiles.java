package io.isochron.engine.row.index;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.KeySort;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.schema.IndexKey;
import io.isochron.engine.files.FileSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The files of one copy's indexes. Thread-safe, with one {@link #commit} at a time. */
final class SegmentFiles {
  private static final FileKind MANIFEST = new FileKind("INDM");
  private static final FileKind SEGMENT = new FileKind("INDS");

  /**
   * One index as of a checkpoint.
   *
   * @param through it lists every version that began up to this delta
   * @param builtEntries how many it had when it was last built whole
   * @param builtFloor the copy's history floor at that time
   */
  record Stored(
      IndexKey key, long through, long builtEntries, long builtFloor, List<Long> segments) {}

  private record Manifest(List<Stored> indexes) {}

  final IndexMemory memory;
  private final FileSet<Manifest> files;
  private volatile List<Stored> committed;

  SegmentFiles(Disk folder, IndexMemory memory) {
    this.memory = memory;
    files = new FileSet<>(folder, MANIFEST, SEGMENT, Manifest.class);
    committed = files.found().map(Manifest::indexes).orElse(List.of());
  }

  List<Stored> committed() {
    return committed;
  }

  Optional<Stored> committed(IndexKey key) {
    return committed.stream().filter(it -> it.key.equals(key)).findFirst();
  }

  Segment open(long number) {
    return new Segment(number, files.open(number), memory.filterRoom);
  }

  /** Writes entries that are in any order. */
  Segment sort(BytesVector entries) {
    int[] order = new int[entries.size()];
    int count = new KeySort().lastOfEachKey(entries, order);
    BytesVector slice = new BytesVector(0);
    BatchCursor sorted =
        new BatchCursor() {
          private int from;

          @Override
          public @Nullable Batch next() {
            int to = Math.min(count, from + Batch.ROWS);
            slice.truncate(0);
            slice.appendRows(entries, order, from, to);
            from = to;
            return slice.size() == 0 ? null : Entries.batch(slice);
          }
        };
    return open(files.write(file -> Segment.write(sorted, count, file)));
  }

  Segment merge(List<Segment> inputs) {
    BatchCursor all = KeyMerge.lastOfEachKey(inputs.stream().map(Segment::read).toList());
    long hashes = inputs.stream().mapToLong(Segment::hashes).sum();
    return open(files.write(file -> Segment.write(all, hashes, file)));
  }

  /** Closes a segment that no later commit will name. */
  void discard(Segment segment) {
    segment.close();
    files.retire(segment.number);
  }

  void retire(Stored unwanted) {
    unwanted.segments.forEach(files::retire);
  }

  void commit(List<Stored> indexes) {
    if (!indexes.equals(committed)) {
      files.commit(
          new Manifest(indexes), indexes.stream().flatMap(it -> it.segments.stream()).toList());
      committed = indexes;
    }
  }

  void verify() {
    files.verify();
  }
}
