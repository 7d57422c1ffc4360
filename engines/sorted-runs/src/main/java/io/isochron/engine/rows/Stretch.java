package io.isochron.engine.rows;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockRef;
import io.isochron.engine.rows.packing.Frame;
import io.isochron.engine.rows.packing.PackedRows;
import io.isochron.engine.rows.packing.RowPacker;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Some neighbouring pages of one frame, read into buffers that are reused. */
final class Stretch {
  /**
   * Stands in for a row that is not read: alone in its group, it has only constants in its head.
   */
  private static final byte[] UNREAD = new byte[2 * Frame.SLACK];

  int rows;

  /** Holds at least the rows' heads and keys. */
  byte[] heads = Bytes.EMPTY;

  int[] starts = {};
  private @Nullable Frame frame;
  private byte[] buffer = Bytes.EMPTY;
  private final ByteSink keyBuffer = new ByteSink();

  /** Reads a large row, which is put off so that a merge of many runs holds one at a time. */
  private @Nullable Supplier<byte[]> large;

  void load(Run run, Section section, int fromPage, int toPage) {
    BlockIndex pages = section.pages();
    BlockRef first = pages.block(fromPage);
    BlockRef last = pages.block(toPage - 1);
    large = null;
    if (section.frames().isEmpty()) {
      byte[] page = read(run, first, first, Bytes.EMPTY);
      PackedRows packed =
          FormatOnePage.repack(page, Run.LEAD_BYTES, first.length(), pages.deltas()[fromPage]);
      frame = packed.frame();
      heads = packed.data();
      starts = packed.starts();
      rows = packed.size();
      return;
    }
    Frame shared = section.frames().get(section.frameOf(fromPage));
    frame = shared;
    int most = shared.mostRowsIn((int) (last.end() - first.position()));
    if (starts.length < most) {
      starts = new int[most];
    }
    if (shared.rows() == 1 && first.length() > RowPacker.LARGE_ROW_BYTES) {
      large = () -> read(run, first, first, Bytes.EMPTY);
      heads = UNREAD;
      starts[0] = Run.LEAD_BYTES;
      rows = 1;
      return;
    }
    buffer = read(run, first, last, buffer);
    heads = buffer;
    rows = 0;
    for (int page = fromPage; page < toPage; page++) {
      int start = Run.LEAD_BYTES + (int) (pages.positions()[page] - first.position());
      rows = shared.findRows(heads, start, start + pages.lengths()[page], starts, rows);
    }
  }

  private static byte[] read(Run run, BlockRef first, BlockRef last, byte[] spare) {
    int size = Math.toIntExact(last.end() - first.position()) + Frame.SLACK;
    byte[] into =
        spare.length >= size ? spare : new byte[spare.length == 0 ? size : size + size / 8];
    run.read(first, last, into);
    return into;
  }

  Frame frame() {
    return requireNonNull(frame);
  }

  /** The whole rows. */
  byte[] data() {
    return large == null ? heads : large.get();
  }

  byte[] key(int row) {
    int begin = frame().writeKey(heads, starts[row], keyBuffer);
    return Arrays.copyOfRange(keyBuffer.array(), begin, keyBuffer.size());
  }

  long sysFrom(int row) {
    return frame().sysFrom(heads, starts[row]);
  }

  /** The first of some rows that is not before this key and delta, or else {@code to}. */
  int lowerBound(byte[] key, long delta, int from, int to) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = frame().compareKey(heads, starts[middle], key, keyBuffer);
      if (order < 0 || order == 0 && sysFrom(middle) < delta) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The key's last entry at or before a delta, if the first row is not after that. */
  Run.@Nullable Entry find(byte[] key, long delta) {
    int start = starts[lowerBound(key, delta + 1, 1, rows) - 1];
    return frame().compareKey(heads, start, key, keyBuffer) == 0
        ? Run.Entry.at(frame(), data(), start)
        : null;
  }
}
