package io.isochron.engine.rows;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import io.isochron.core.disk.BlockRef;
import io.isochron.engine.rows.packing.Frame;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Lays out groups of rows, given in order, as pages and sections. */
public final class RunWriter {
  private static final int SECTION_ROWS = 16_000;
  private static final int SECTION_PAGES = 256;

  /** For each entry of a filter that holds no whole keys. */
  private static final int FIRST_COLUMN_BITS = 12;

  /** Where the pages and sections go. */
  public interface Sink {
    BlockRef addPage(byte[] rows, int from, int length);

    BlockRef addSection(Section section);
  }

  private final Sink sink;
  private final Paging paging;
  private final BlockIndex.Builder sections = new BlockIndex.Builder();
  private final KeySample sample = new KeySample();

  // The section in hand.
  private final BlockIndex.Builder pages = new BlockIndex.Builder();
  private final List<Frame> frames = new ArrayList<>();
  private final LongVector firstPages = new LongVector(1);
  private final LongVector hashes = new LongVector(0);
  private int sectionRows;

  private byte[] lastKey = Bytes.EMPTY;
  private long lastHash;
  private long entries;
  private long keys;
  private long bytes;
  private long minFrom = Long.MAX_VALUE;
  private long maxFrom;
  private double sumOfTos;
  private long minTo = Long.MAX_VALUE;
  private long maxTo;

  public RunWriter(Sink sink, Paging paging) {
    this.sink = sink;
    this.paging = paging;
  }

  public void add(PackedRows rows) {
    if (frames.isEmpty()) {
      sections.begin(rows, 0);
    }
    frames.add(rows.frame());
    firstPages.append(pages.size());
    int[] starts = rows.starts();
    for (int from = 0, to; from < rows.size(); from = to) {
      int found = Arrays.binarySearch(starts, from, rows.size(), starts[from] + paging.pageBytes());
      to = found >= 0 ? found : -found - 1;
      pages.begin(rows, from);
      pages.add(sink.addPage(rows.data(), starts[from], starts[to] - starts[from]));
    }
    if (paging.filterBits() > 0) {
      int first = hashes.extend(rows.size());
      System.arraycopy(rows.hashes(), 0, hashes.values(), first, rows.size());
    }
    hashFirstColumns(rows.keys(), rows.size());
    sample.add(rows);
    count(rows);
    sectionRows += rows.size();
    if (sectionRows >= SECTION_ROWS || pages.size() >= SECTION_PAGES) {
      endSection();
    }
  }

  private void hashFirstColumns(BytesVector keys, int count) {
    Integer width = paging.firstWidth();
    byte[] data = keys.data();
    long last = 0;
    for (int row = 0; width != null && row < count; row++) {
      int from = keys.start(row);
      long hash =
          Hash.of(data, from, Sharding.endOfColumn(data, from, keys.end(row), width) - from);
      if (row == 0 || hash != last) {
        hashes.append(hash);
      }
      last = hash;
    }
  }

  private void count(PackedRows rows) {
    long[] rowHashes = rows.hashes();
    int changes = entries == 0 || rowHashes[0] != lastHash ? 1 : 0;
    for (int row = 1; row < rows.size(); row++) {
      changes += rowHashes[row] != rowHashes[row - 1] ? 1 : 0;
    }
    keys += changes;
    lastHash = rowHashes[rows.size() - 1];
    lastKey = rows.keys().get(rows.size() - 1);
    entries += rows.size();
    bytes += rows.starts()[rows.size()];
    int distinctLives = rows.frame().hasOneLife() ? 1 : rows.size();
    double tos = 0;
    for (int row = 0; row < distinctLives; row++) {
      long from = rows.sysFrom(row);
      long to = rows.frame().sysTo(rows.data(), rows.starts()[row]);
      minFrom = Math.min(minFrom, from);
      maxFrom = Math.max(maxFrom, from);
      minTo = Math.min(minTo, to);
      maxTo = Math.max(maxTo, to);
      tos += (double) to;
    }
    sumOfTos += tos * rows.size() / distinctLives;
  }

  private void endSection() {
    int[] firsts = new int[frames.size()];
    Arrays.setAll(firsts, i -> (int) firstPages.get(i));
    byte[] filter =
        Section.filter(hashes, paging.filterBits() > 0 ? paging.filterBits() : FIRST_COLUMN_BITS);
    sections.add(sink.addSection(new Section(pages.take(), filter, List.copyOf(frames), firsts)));
    frames.clear();
    firstPages.truncate(0);
    hashes.truncate(0);
    sectionRows = 0;
  }

  public Footer finish() {
    if (!frames.isEmpty()) {
      endSection();
    }
    // Large deltas round. A mean below the least would have the run merged for ever, to no effect.
    double meanTo = entries == 0 ? 0 : Math.max(sumOfTos / entries, (double) minTo);
    return new Footer(
        entries,
        bytes,
        minFrom,
        maxFrom,
        meanTo,
        maxTo,
        lastKey,
        sections.take(),
        keys,
        sample.finish(entries),
        paging.firstWidth());
  }
}
