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

  /** In a sweep of the latest delta, where it notes what it finds; otherwise null. */
  private final @Nullable Overridden findings;

  private final SeenKeys seen = new SeenKeys();

  private Sweep(List<Part> parts, Scan scan, boolean oldestOnly, @Nullable Overridden findings) {
    this.scan = scan;
    this.findings = findings;
    for (int part = parts.size() - 1; part >= 0; part--) {
      readers.add(new PartReader(part, parts.get(part), scan.keys()));
    }
    only = oldestOnly ? readers.getLast() : null;
    readers.removeIf(PartReader::hasEnded);
  }

  /** The current rows of all a copy's parts, in no order. When a row ended does not matter then. */
  static Sweep ofLatest(List<Part> parts, Scan scan, Overridden findings) {
    return new Sweep(parts, scan, false, findings);
  }

  /** The rows of all these parts, in no order. */
  static Sweep ofAll(List<Part> parts, Scan scan) {
    return new Sweep(parts, scan, false, null);
  }

  /** The rows of the first of these parts, in order. */
  static Sweep ofOldest(List<Part> parts, Scan scan) {
    return new Sweep(parts, scan, true, null);
  }

  @Override
  public @Nullable Batch next() {
    while (only == null ? !readers.isEmpty() : !only.hasEnded()) {
      PartReader done = firstDone();
      if (done == null) {
        matchWindow();
        continue;
      }
      Batch batch = only == null || only == done ? read(done) : null;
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

  private @Nullable PartReader firstDone() {
    for (PartReader reader : readers) {
      if (reader.isChunkDone()) {
        return reader;
      }
    }
    return null;
  }

  private @Nullable Batch read(PartReader done) {
    if (findings == null) {
      return done.read(scan);
    }
    long[] ended = done.ended();
    findings.note(done.number, done.index(), ended);
    return Versions.mayMatter(done.chunk(), scan)
        ? Versions.readExcept(done.chunk(), scan, ended)
        : null;
  }

  private void matchWindow() {
    byte[] lastKey =
        readers.stream()
            .map(reader -> reader.chunk().summary().lastKey())
            .min(Arrays::compareUnsigned)
            .orElseThrow();
    readers.forEach(reader -> reader.advanceTo(lastKey));
    List<PartReader> present = readers.stream().filter(it -> it.from < it.to).toList();
    if (present.size() < 2 || findings != null && seen.markOverridden(present)) {
      return;
    }
    if (only == null || Versions.mayMatter(only.chunk(), scan)) {
      newer.match(present);
    }
  }
}
