package io.isochron.engine.analytic;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyMerge;
import io.isochron.engine.Scan;
import io.isochron.engine.columns.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A scan of parts that has one chunk of each open. It goes through the keys in windows, each ending
 * where some part's chunk ends, and matches the keys of a window from the newest part to the
 * oldest. A chunk whose keys have all been matched is then read like any chunk with known lives. An
 * ordered sweep cannot wait for that, and merges the wanted rows of each window.
 */
final class Sweep implements BatchCursor {
  private final Scan scan;
  private final List<PartReader> readers = new ArrayList<>();
  private final NewerKeys newer = new NewerKeys();

  /** In a sweep of the latest delta, where it notes what it finds; otherwise null. */
  private final @Nullable Overridden findings;

  private final SeenKeys seen = new SeenKeys();

  /** In an ordered sweep, what is left of the last window's rows. */
  private BatchCursor window = () -> null;

  private Sweep(
      List<Part> parts, int first, Scan scan, @Nullable Overridden findings, LongConsumer memory) {
    this.scan = scan;
    this.findings = findings;
    for (int part = parts.size() - 1; part >= first; part--) {
      readers.add(new PartReader(part, parts.get(part), scan.keys(), memory));
    }
    readers.removeIf(PartReader::hasEnded);
  }

  /** The current rows of a copy's parts from one on, in no order, whenever the others ended. */
  static Sweep ofLatest(
      List<Part> parts, int first, Scan scan, Overridden findings, LongConsumer memory) {
    return new Sweep(parts, first, scan, findings, memory);
  }

  /** The rows of all these parts, in order if the scan is. */
  static Sweep ofAll(List<Part> parts, Scan scan, LongConsumer memory) {
    return new Sweep(parts, 0, scan, null, memory);
  }

  @Override
  public @Nullable Batch next() {
    return scan.ordered() ? nextOfWindows() : nextOfChunks();
  }

  private @Nullable Batch nextOfChunks() {
    while (!readers.isEmpty()) {
      PartReader done = firstDone();
      if (done == null) {
        match(nextWindow());
        continue;
      }
      Batch batch = read(done);
      passChunk(done);
      if (batch != null && batch.rows() > 0) {
        return batch;
      }
    }
    return null;
  }

  private @Nullable Batch nextOfWindows() {
    Batch batch = window.next();
    while (batch == null && !readers.isEmpty()) {
      PartReader done = firstDone();
      if (done == null) {
        window = readWindow(nextWindow());
        batch = window.next();
      } else {
        passChunk(done);
      }
    }
    return batch;
  }

  private BatchCursor readWindow(List<PartReader> present) {
    List<PartReader> wanted =
        present.stream().filter(reader -> Versions.mayMatter(reader.chunk(), scan)).toList();
    if (!wanted.isEmpty()) {
      // An older part ends no row of a newer one.
      match(present.subList(0, present.indexOf(wanted.getLast()) + 1));
    }
    return KeyMerge.versions(
        wanted.stream()
            .map(reader -> reader.readWindow(scan))
            .filter(Objects::nonNull)
            .map(rows -> BatchCursor.of(List.of(rows)))
            .toList());
  }

  private void passChunk(PartReader done) {
    done.nextChunk();
    if (done.hasEnded()) {
      readers.remove(done);
    }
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

  /** Moves on by a window, and returns the readers that have rows in it, newest first. */
  private List<PartReader> nextWindow() {
    byte[] lastKey =
        readers.stream()
            .map(reader -> reader.chunk().summary().lastKey())
            .min(Arrays::compareUnsigned)
            .orElseThrow();
    readers.forEach(reader -> reader.advanceTo(lastKey));
    return readers.stream().filter(it -> it.from < it.to).toList();
  }

  private void match(List<PartReader> present) {
    if (present.size() > 1 && (findings == null || !seen.markOverridden(present))) {
      newer.match(present);
    }
    present.forEach(PartReader::countMemory);
  }
}
