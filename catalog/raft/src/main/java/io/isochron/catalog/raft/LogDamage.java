package io.isochron.catalog.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.jspecify.annotations.Nullable;

/**
 * Finds how far a file of the log once reached, whatever has happened to it since. Ratis stops at
 * the first bad record, and takes some damage for the end.
 *
 * <p>After its header, a file has records and then zeros. A record is a varint length, an entry,
 * and a checksum of both.
 */
final class LogDamage {
  private static final int HEADER_BYTES = SegmentedRaftLogFormat.getHeaderLength();
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  /** An entry begins with its term. */
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private final byte[] bytes;

  private record Extent(int start, int entryStart, long end) {}

  private LogDamage(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * The last entry that was written whole, if there was any. The term of one that cannot be read is
   * a lower bound.
   */
  static Optional<Position> reachOf(LogSegmentPath segment) {
    // Its name has its first index, and once it is full its last.
    List<Long> named =
        NUMBER
            .matcher(String.valueOf(segment.getPath().getFileName()))
            .results()
            .map(it -> Long.valueOf(it.group()))
            .toList();
    long first = named.getFirst();
    Position reach;
    try {
      reach = new LogDamage(Files.readAllBytes(segment.getPath())).scan(new Position(0, first - 1));
    } catch (IOException unreadable) {
      reach = new Position(0, first);
    }
    if (named.size() > 1) {
      reach = new Position(reach.term(), named.getLast());
    }
    return reach.index() < first ? Optional.empty() : Optional.of(reach);
  }

  private Position scan(Position before) {
    int used = bytes.length;
    while (used > 0 && bytes[used - 1] == 0) {
      used--;
    }
    Position reach = before;
    int intactEnd = HEADER_BYTES;
    for (int at = intactEnd; at < used; at = Math.max(at + 1, intactEnd)) {
      Extent extent = extentAt(at);
      Position intact = extent == null ? null : read(extent);
      if (extent != null && intact != null) {
        reach = intact;
        intactEnd = (int) extent.end;
      }
    }
    if (intactEnd >= used) {
      return reach;
    }
    // A crash cuts the last record short, and that one was never acknowledged.
    Extent last = extentAt(intactEnd);
    return last != null && last.end > used
        ? reach
        : new Position(reach.term(), reach.index() + 1 + recordsAfter(last, used));
  }

  /** How many whole records follow a damaged one, as far as their lengths still show. */
  private int recordsAfter(@Nullable Extent damaged, int used) {
    int count = 0;
    Extent next = damaged == null ? null : extentAt((int) damaged.end);
    for (; next != null && next.end <= used && bytes[next.entryStart] == TERM_TAG; count++) {
      next = extentAt((int) next.end);
    }
    return count;
  }

  private @Nullable Extent extentAt(int start) {
    long length = 0;
    for (int nth = 0; nth < 5; nth++) {
      int next = start + nth < bytes.length ? bytes[start + nth] : 0;
      length |= (next & 0x7fL) << (7 * nth);
      if (next >= 0) {
        int entryStart = start + nth + 1;
        return length > RatisSettings.LARGEST_APPEND.getSize()
            ? null
            : new Extent(start, entryStart, entryStart + length + Integer.BYTES);
      }
    }
    return null;
  }

  private @Nullable Position read(Extent extent) {
    if (extent.end > bytes.length || bytes[extent.entryStart] != TERM_TAG) {
      return null;
    }
    int entryEnd = (int) extent.end - Integer.BYTES;
    CRC32C sum = new CRC32C();
    sum.update(bytes, extent.start, entryEnd - extent.start);
    if ((int) sum.getValue() != ByteBuffer.wrap(bytes).getInt(entryEnd)) {
      return null;
    }
    return Position.of(
        TermIndex.valueOf(
            RaftImage.decode(Arrays.copyOfRange(bytes, extent.entryStart, entryEnd))));
  }
}
