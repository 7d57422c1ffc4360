package io.isochron.catalog.history;

import io.isochron.catalog.state.EventRecord;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
    long low = 0;
    for (long high = all.size(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (all.after(middle, 1).getFirst().event < event) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    for (; low < all.size(); low += READ_AT_ONCE) {
      for (DefinitionPiece piece : all.after(low, READ_AT_ONCE)) {
        if (piece.event != event) {
          return whole.toByteArray();
        }
        whole.writeBytes(piece.bytes);
      }
    }
    return whole.toByteArray();
  }
}
