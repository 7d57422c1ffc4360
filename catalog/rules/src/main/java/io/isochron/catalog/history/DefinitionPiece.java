package io.isochron.catalog.history;

import io.isochron.catalog.state.EventRecord;
import io.isochron.core.bytes.Bytes;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Part of the stored form of a {@code Redefinition}. No piece is larger than an event may be, so
 * their files and messages have the same bounds.
 *
 * @param event the first event of the entry that made it
 */
public record DefinitionPiece(long event, Instant happenedAt, byte[] bytes) {
  private static final int MOST_BYTES = 4000;
  private static final int READ_AT_ONCE = 16;

  static List<DefinitionPiece> cut(EventRecord first, byte[] whole) {
    List<DefinitionPiece> pieces = new ArrayList<>();
    for (int from = 0; from < whole.length; from += MOST_BYTES) {
      byte[] part = Arrays.copyOfRange(whole, from, Math.min(whole.length, from + MOST_BYTES));
      pieces.add(new DefinitionPiece(first.number(), first.happenedAt(), part));
    }
    return pieces;
  }

  /** The pieces of an event put together; empty if it has none. */
  static byte[] join(SegmentedLog<DefinitionPiece> all, long event) {
    return join(all, event, event, 1).getOrDefault(event, Bytes.EMPTY);
  }

  /** The same for the first so many events of a range that have any. */
  static SortedMap<Long, byte[]> join(
      SegmentedLog<DefinitionPiece> all, long first, long last, int limit) {
    long low = 0;
    for (long high = all.size(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (all.after(middle, 1).getFirst().event < first) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    SortedMap<Long, byte[]> joined = new TreeMap<>();
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    long event = first;
    for (; low < all.size(); low += READ_AT_ONCE) {
      for (DefinitionPiece piece : all.after(low, READ_AT_ONCE)) {
        if (piece.event != event && whole.size() > 0) {
          joined.put(event, whole.toByteArray());
          whole.reset();
        }
        if (piece.event > last || joined.size() == limit) {
          return joined;
        }
        event = piece.event;
        whole.writeBytes(piece.bytes);
      }
    }
    if (whole.size() > 0) {
      joined.put(event, whole.toByteArray());
    }
    return joined;
  }
}
