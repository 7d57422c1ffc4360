package io.isochron.loader.input;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Inflates some blocks from the middle of a deflate stream (RFC 1951), before the window of content
 * that they may copy from is known. One thread at a time.
 *
 * <p>They are inflated twice, after two made-up windows. A byte that comes out the same is content.
 * Any other was copied from the window, and its two values say from where.
 */
final class DeflateRange {
  static final int WINDOW_BYTES = 32 << 10;

  /** Stands for the end of the stream, in place of the bit at which a block begins. */
  static final int TO_THE_END = -1;

  private static final int MOST_CONTENT_BYTES = 32 << 20;
  private static final int STEP_BYTES = 256 << 10;

  /** More than the header of any block. */
  private static final int TRIAL_BYTES = 1024;

  private static final int MARKER_BYTES = 16;
  private static final int FIXED_BLOCK = 0b010;
  private static final int DYNAMIC_BLOCK = 0b100;

  private static final byte[] FIRST_WINDOW = new byte[WINDOW_BYTES];
  private static final byte[] SECOND_WINDOW = new byte[WINDOW_BYTES];

  static {
    for (int at = 0; at < WINDOW_BYTES; at++) {
      FIRST_WINDOW[at] = (byte) at;
      SECOND_WINDOW[at] = (byte) (at ^ (WINDOW_BYTES / 256 - at / 256));
    }
  }

  private final ByteSink first = new ByteSink();
  private final ByteSink second = new ByteSink();
  private int unread;

  /**
   * The first bit at which a block with codes of its own seems to begin, or -1. Only {@link
   * #inflate} up to there can tell for sure.
   */
  static int findBlock(byte[] stored) {
    byte[] content = new byte[TRIAL_BYTES];
    for (int bit = 0; bit / Byte.SIZE < stored.length - TRIAL_BYTES; bit++) {
      if (hasPlausibleHeader(stored, bit)) {
        try (Inflater inflater = startAt(stored, bit, FIRST_WINDOW)) {
          inflater.setInput(stored, bit / Byte.SIZE + 1, TRIAL_BYTES - 1);
          inflater.inflate(content);
          return bit;
        } catch (DataFormatException e) {
          // No block begins here.
        }
      }
    }
    return -1;
  }

  /** Whether the counts are in range, and the lengths of the first code leave no word unused. */
  private static boolean hasPlausibleHeader(byte[] stored, int bit) {
    long header = bitsAt(stored, bit);
    if ((header & 7) != DYNAMIC_BLOCK || (header >> 3 & 31) > 29 || (header >> 8 & 31) > 29) {
      return false;
    }
    long lengths = bitsAt(stored, bit + 17);
    int used = 0;
    for (long left = 4 + (header >> 13 & 15); left > 0; left--, lengths >>= 3) {
      used += 128 >> (lengths & 7) & 127;
    }
    return used == 128;
  }

  private static long bitsAt(byte[] stored, int bit) {
    return Bytes.getLong(stored, bit / Byte.SIZE) >>> bit % Byte.SIZE;
  }

  /**
   * An inflater that has taken the byte in which a block begins. It takes only whole bytes, so the
   * bits before the block are replaced by the end of some blocks that add nothing to the window.
   */
  private static Inflater startAt(byte[] stored, int bit, byte[] window)
      throws DataFormatException {
    int odd = bit % 2;
    long preface = 0;
    int length = 0;
    if (odd == 1) {
      // An empty block has 10 bits. This one holds the window's last byte, whose code has 9.
      int code = 0x100 | (window[WINDOW_BYTES - 1] & 0xFF);
      preface = FIXED_BLOCK | (Integer.reverse(code) >>> (Integer.SIZE - 9)) << 3;
      length = 19;
    }
    for (; length % Byte.SIZE != bit % Byte.SIZE; length += 10) {
      preface |= (long) FIXED_BLOCK << length;
    }
    preface |= (stored[bit / Byte.SIZE] & 0xFFL) >> bit % Byte.SIZE << length;
    byte[] bytes = new byte[Long.BYTES];
    Bytes.setLong(bytes, 0, preface);
    Inflater inflater = new Inflater(true);
    inflater.setDictionary(window, 0, WINDOW_BYTES - odd);
    inflater.setInput(bytes, 0, length / Byte.SIZE + 1);
    inflater.inflate(new byte[2]);
    return inflater;
  }

  /**
   * Inflates the blocks between two bits. Throws unless they end just there, or if their content is
   * too large to hold.
   */
  void inflate(byte[] stored, int fromBit, int toBit) throws DataFormatException {
    inflate(stored, fromBit, toBit, FIRST_WINDOW, first);
    inflate(stored, fromBit, toBit, SECOND_WINDOW, second);
  }

  private void inflate(byte[] stored, int fromBit, int toBit, byte[] window, ByteSink out)
      throws DataFormatException {
    out.truncate(0);
    try (Inflater inflater = startAt(stored, fromBit, window)) {
      int from = fromBit / Byte.SIZE + 1;
      inflater.setInput(
          stored, from, (toBit == TO_THE_END ? stored.length : toBit / Byte.SIZE) - from);
      drain(inflater, out);
      unread = inflater.getRemaining();
      if (toBit == TO_THE_END ? !inflater.finished() : !endsAt(inflater, stored, toBit, out)) {
        throw new DataFormatException("no block ends where it was expected to");
      }
    }
  }

  /** Puts a last block at that bit, whose random content comes out only if a block was due. */
  private static boolean endsAt(Inflater inflater, byte[] stored, int bit, ByteSink out)
      throws DataFormatException {
    int kept = bit % Byte.SIZE;
    int head = Math.ceilDiv(kept + 3, Byte.SIZE);
    byte[] block = new byte[head + Integer.BYTES + MARKER_BYTES];
    ThreadLocalRandom.current().nextBytes(block);
    Bytes.setInt(block, 0, (stored[bit / Byte.SIZE] & (1 << kept) - 1) | 1 << kept);
    Bytes.setInt(block, head, MARKER_BYTES | ~MARKER_BYTES << Short.SIZE);
    inflater.setInput(block);
    drain(inflater, out);
    int end = out.size();
    out.truncate(Math.max(0, end - MARKER_BYTES));
    return inflater.finished()
        && Arrays.equals(
            out.array(), out.size(), end, block, block.length - MARKER_BYTES, block.length);
  }

  private static void drain(Inflater inflater, ByteSink out) throws DataFormatException {
    for (int count = STEP_BYTES; count == STEP_BYTES; ) {
      if (out.size() >= MOST_CONTENT_BYTES) {
        throw new DataFormatException("the content is too large");
      }
      int at = out.extend(STEP_BYTES);
      count = inflater.inflate(out.array(), at, STEP_BYTES);
      out.truncate(at + count);
    }
  }

  /** How many of the stored bytes followed the end of the stream. */
  int unread() {
    return unread;
  }

  /** The window after these blocks, given the one before them. This is quick. */
  byte[] windowAfter(byte[] before) {
    int count = Math.min(WINDOW_BYTES, first.size());
    byte[] after = Arrays.copyOfRange(before, count, count + WINDOW_BYTES);
    resolve(before, first.size() - count, after, WINDOW_BYTES - count);
    return after;
  }

  /** The content, given the window before it. It is valid until the next inflating. */
  ByteBuffer content(byte[] before) {
    resolve(before, 0, first.array(), 0);
    return ByteBuffer.wrap(first.array(), 0, first.size());
  }

  private void resolve(byte[] window, int from, byte[] out, int at) {
    byte[] meanings = new byte[1 << Short.SIZE];
    for (int value = 0; value < 256; value++) {
      meanings[value] = (byte) value;
    }
    for (int place = 0; place < WINDOW_BYTES; place++) {
      meanings[pair(FIRST_WINDOW[place], SECOND_WINDOW[place])] = window[place];
    }
    byte[] ones = first.array();
    byte[] others = second.array();
    for (int i = from, end = first.size(); i < end; i++) {
      out[at - from + i] = meanings[pair(ones[i], others[i])];
    }
  }

  private static int pair(byte one, byte other) {
    return ((one ^ other) & 0xFF) << Byte.SIZE | (one & 0xFF);
  }
}
