package io.isochron.catalog.raft;

import static org.apache.ratis.thirdparty.com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import io.isochron.core.bytes.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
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

  private static final int LENGTH_BYTES = 5;

  // An entry is its term, its index and one body, which has a length of its own.
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
  private static final int INDEX_TAG = LogEntryProto.INDEX_FIELD_NUMBER << 3;
  private static final Set<Integer> BODY_TAGS =
      Set.of(
          LogEntryProto.STATEMACHINELOGENTRY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED,
          LogEntryProto.CONFIGURATIONENTRY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED,
          LogEntryProto.METADATAENTRY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED);

  private final byte[] bytes;

  /** Where the zeros at the end begin. */
  private final int used;

  private record Varint(long value, int end) {}

  private record Extent(int entryStart, int end) {
    static Extent of(int entryStart, long length) {
      return new Extent(entryStart, entryStart + (int) length + Integer.BYTES);
    }

    int entryEnd() {
      return end - Integer.BYTES;
    }
  }

  private LogDamage(byte[] bytes) {
    this.bytes = bytes;
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    used = end;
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
    Position reach = before;
    int intactEnd = HEADER_BYTES;
    for (int at = intactEnd; at < used; at = Math.max(at + 1, intactEnd)) {
      for (Extent extent : new Extent[] {byLength(at), byEntry(at)}) {
        Position intact = extent == null ? null : read(extent);
        if (extent != null && intact != null) {
          reach = intact;
          intactEnd = extent.end;
          break;
        }
      }
    }
    if (intactEnd >= used || isTorn(intactEnd)) {
      return reach;
    }
    int following =
        Math.max(recordsAfter(intactEnd, this::byLength), recordsAfter(intactEnd, this::byEntry));
    return new Position(reach.term(), reach.index() + 1 + following);
  }

  /**
   * Whether a record is only cut short, as by a crash, and so was never acknowledged. All that has
   * been written of it then agrees with its length.
   */
  private boolean isTorn(int start) {
    Extent extent = byLength(start);
    if (extent == null || extent.end <= used) {
      return false;
    }
    Extent own = byEntry(start);
    if (own != null && !own.equals(extent)) {
      return false;
    }
    if (extent.entryStart < used && bytes[extent.entryStart] != TERM_TAG) {
      return false;
    }
    return extent.entryEnd() >= used || hasChecksum(extent, used - extent.entryEnd());
  }

  /** How many whole records follow a damaged one, as far as their lengths still show. */
  private int recordsAfter(int start, IntFunction<@Nullable Extent> measure) {
    int count = 0;
    Extent damaged = measure.apply(start);
    Extent next = damaged == null ? null : measure.apply(damaged.end);
    for (; next != null && next.entryEnd() < used && bytes[next.entryStart] == TERM_TAG; count++) {
      next = measure.apply(next.end);
    }
    return count;
  }

  /** A record as its length has it. */
  private @Nullable Extent byLength(int start) {
    Varint length = varintAt(start);
    return length == null || length.end - start > LENGTH_BYTES || !isPossible(length.value)
        ? null
        : Extent.of(length.end, length.value);
  }

  /** A record as its entry's own fields have it, whatever has become of its length. */
  private @Nullable Extent byEntry(int start) {
    for (int entryStart = start + 1; entryStart <= start + LENGTH_BYTES; entryStart++) {
      Varint term = fieldAt(entryStart, tag -> tag == TERM_TAG);
      Varint index = term == null ? null : fieldAt(term.end, tag -> tag == INDEX_TAG);
      Varint body = index == null ? null : fieldAt(index.end, BODY_TAGS::contains);
      if (body != null && isPossible(body.value)) {
        long length = body.end - entryStart + body.value;
        if (start + encode(length).length == entryStart) {
          return Extent.of(entryStart, length);
        }
      }
    }
    return null;
  }

  private static boolean isPossible(long length) {
    return length >= 0 && length <= RatisSettings.LARGEST_APPEND.getSize();
  }

  /** A field's number or length, if that has been written whole. */
  private @Nullable Varint fieldAt(int start, IntPredicate isTag) {
    Varint value = start < used && isTag.test(bytes[start]) ? varintAt(start + 1) : null;
    return value != null && value.end <= used ? value : null;
  }

  private @Nullable Varint varintAt(int start) {
    long value = 0;
    for (int nth = 0; 7 * nth < Long.SIZE; nth++) {
      int next = start + nth < bytes.length ? bytes[start + nth] : 0;
      value |= (next & 0x7fL) << (7 * nth);
      if (next >= 0) {
        return new Varint(value, start + nth + 1);
      }
    }
    return null;
  }

  private static byte[] encode(long length) {
    ByteSink varint = new ByteSink();
    varint.writeUnsigned(length);
    return varint.toArray();
  }

  /** Whether the first so many bytes of a record's checksum are right. */
  private boolean hasChecksum(Extent extent, int written) {
    int entryEnd = extent.entryEnd();
    CRC32C sum = new CRC32C();
    sum.update(encode(entryEnd - extent.entryStart));
    sum.update(bytes, extent.entryStart, entryEnd - extent.entryStart);
    byte[] right = ByteBuffer.allocate(Integer.BYTES).putInt((int) sum.getValue()).array();
    return Arrays.equals(right, 0, written, bytes, entryEnd, entryEnd + written);
  }

  private @Nullable Position read(Extent extent) {
    if (extent.end > bytes.length
        || bytes[extent.entryStart] != TERM_TAG
        || !hasChecksum(extent, Integer.BYTES)) {
      return null;
    }
    return Position.of(
        TermIndex.valueOf(
            RaftImage.decode(Arrays.copyOfRange(bytes, extent.entryStart, extent.entryEnd()))));
  }
}
