package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scan of parts that moves no values. It goes through the keys in windows, each ending where some
 * part's chunk ends, and matches the keys of a window from the newest part to the oldest. A chunk
 * whose keys have all been matched is then read like any chunk with known lives.
 */
final class Sweep implements BatchCursor {
  private final Scan scan;
  private final List<PartReader> readers = new ArrayList<>();
  private final NewerKeys newer = new NewerKeys();

  /** The one part whose rows are wanted, or null for all. */
  private final @Nullable PartReader only;

  private Sweep(List<Part> parts, Scan scan, boolean oldestOnly) {
    this.scan = scan;
    parts.reversed().forEach(part -> readers.add(new PartReader(part, scan.keys())));
    only = oldestOnly ? readers.getLast() : null;
    readers.removeIf(PartReader::hasEnded);
  }

  /** The rows of all these parts, in no order. */
  static Sweep ofAll(List<Part> parts, Scan scan) {
    return new Sweep(parts, scan, false);
  }

  /** The rows of the first of these parts, in order. */
  static Sweep ofOldest(List<Part> parts, Scan scan) {
    return new Sweep(parts, scan, true);
  }

  @Override
  public @Nullable Batch next() {
    while (only == null ? !readers.isEmpty() : !only.hasEnded()) {
      PartReader done = readers.stream().filter(PartReader::isChunkDone).findFirst().orElse(null);
      if (done == null) {
        matchWindow();
        continue;
      }
      Batch batch = only == null || only == done ? done.read(scan) : null;
      done.nextChunk();
      if (done.hasEnded()) {
        readers.remove(done);
      }
      if (batch != null && batch.rows() > 0) {
        return batch;
      }
    }
    return null;
  }

  private void matchWindow() {
    byte[] lastKey =
        readers.stream()
            .map(reader -> reader.chunk().summary().lastKey())
            .min(Arrays::compareUnsigned)
            .orElseThrow();
    readers.forEach(reader -> reader.advanceTo(lastKey));
    List<PartReader> present = readers.stream().filter(it -> it.from < it.to).toList();
    if (present.size() > 1 && (only == null || Versions.mayMatter(only.chunk(), scan))) {
      newer.match(present);
    }
  }
}
