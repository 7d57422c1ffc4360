package io.isochron.loader.input;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Watches a file that is sent unread for a line that begins as one of the {@link Lookalikes} would,
 * or is blank. It looks at first words only, so it may be wrong, which costs a second reading.
 */
final class LineStarts {
  private static final long ONES = 0x0101010101010101L;
  private static final int BYTE_ORDER_MARK = 0xEFBBBF;

  private final int[] words;
  private final byte delimiter;

  /** The hash of the line's first word so far, as {@link String#hashCode} has it. */
  private int word;

  /** The last bytes that were looked at. */
  private int recent;

  private boolean inRest;

  /** Whether the line has begun, and has had only blanks, quotes and delimiters. */
  private boolean isBlank;

  private boolean isFilled;

  LineStarts(CsvLayout layout) {
    List<String> all = new ArrayList<>(Lookalikes.TOTAL_WORDS);
    for (String name : layout.headerWords()) {
      all.add(Lookalikes.firstWord(name));
    }
    words = new int[all.size()];
    for (int i = 0; i < words.length; i++) {
      words[i] = all.get(i).hashCode();
    }
    Arrays.sort(words);
    delimiter = (byte) layout.delimiter();
  }

  /** False where a header could pass for a row, and does not begin with a letter of ASCII. */
  static boolean canWatch(CsvLayout layout) {
    List<String> names = layout.headerWords();
    return names.isEmpty() || !Lookalikes.firstWord(names.getFirst()).isEmpty();
  }

  /** Takes the next bytes, without moving their position, and tells whether a line is suspect. */
  boolean suspects(ByteBuffer given) {
    ByteBuffer bytes = given.slice().order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; at < bytes.limit(); at++) {
      if (inRest) {
        at = lineEnd(bytes, at);
        inRest = at == bytes.limit();
        recent = inRest ? 0 : bytes.get(at);
        continue;
      }
      byte next = bytes.get(at);
      recent = recent << 8 | next & 0xFF;
      if ((recent & 0xFFFFFF) == BYTE_ORDER_MARK || next == Cells.DOS_END) {
        return true;
      }
      if (next == '\n' || next == '\r') {
        if (!isFilled && (recent & 0xFFFF) != ('\r' << 8 | '\n')) {
          return true;
        }
        isFilled = false;
      } else {
        isFilled |= (next & 0xFF) > ' ' && next != '"' && next != delimiter;
        isBlank = !isFilled;
      }
      int letter = next | 0x20;
      if (letter >= 'a' && letter <= 'z') {
        word = 31 * word + letter;
      } else if (word != 0 || next > '"' && next != delimiter) {
        if (isSuspect()) {
          return true;
        }
        word = 0;
        inRest = next != '\n' && next != '\r';
        isFilled = false;
      }
    }
    return false;
  }

  /** Whether the word or line that has just ended is suspect, as at the end of a file. */
  boolean isSuspect() {
    return isBlank || word != 0 && Arrays.binarySearch(words, word) >= 0;
  }

  /** Where the next line feed or carriage return is, or the limit. */
  private static int lineEnd(ByteBuffer bytes, int from) {
    int at = from;
    while (at + Long.BYTES <= bytes.limit() && !hasLineEnd(bytes.getLong(at))) {
      at += Long.BYTES;
    }
    while (at < bytes.limit() && bytes.get(at) != '\n' && bytes.get(at) != '\r') {
      at++;
    }
    return at;
  }

  private static boolean hasLineEnd(long eight) {
    long feeds = eight ^ ONES * '\n';
    long returns = eight ^ ONES * '\r';
    return (((feeds - ONES) & ~feeds | (returns - ONES) & ~returns) & ONES << 7) != 0;
  }
}
