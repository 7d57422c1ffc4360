package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.loader.input.Dialect.DecimalMark;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Watches a piece that is sent unread for cells that COPY would take, but that have two readings: a
 * number such as 1.250, quotes that may have swallowed rows, and a Ctrl-Z at the end. A column is
 * watched only until one of its values shows the decimal point, which in most files is the first.
 * {@link RoundedNumbers} are judged only on request, since that takes a look at every cell.
 */
final class CellWatch {
  /** A longer cell that has a point is left to the second reading. */
  private static final int LONGEST = 100;

  private final List<@Nullable Field> fields;
  private final byte delimiter;
  private final boolean watchesQuotes;
  private final Set<String> shown;
  private final boolean[] watched;
  private final boolean[] doubtful;
  private final byte[] window = new byte[4096];
  private final byte[] cell = new byte[LONGEST];
  private final @Nullable RoundedNumbers rounded;
  private int watchedColumns;
  private int column;
  private int length;
  private boolean hasPoint;
  private boolean quoted;
  private boolean hasBreak;
  private int quotedDelimiters;
  private boolean maySwallow;
  private boolean endsAsInDos;

  /**
   * @param shown the columns in which any piece of the load has seen a decimal point; thread-safe
   */
  CellWatch(CsvFile file, Set<String> shown, boolean judgesRounding) {
    rounded = judgesRounding ? new RoundedNumbers(file.source, file.layout.fields()) : null;
    this.shown = shown;
    fields = file.layout.fields();
    delimiter = (byte) file.layout.delimiter();
    watchesQuotes = file.quotesMayBeText();
    watched = new boolean[fields.size()];
    doubtful = new boolean[fields.size()];
    boolean isSettled = file.dialect.decimal() != null || file.dialect.asWritten();
    for (int i = 0; i < watched.length && !isSettled; i++) {
      Field field = fields.get(i);
      watched[i] =
          field != null && Numbers.mayHoldThousands(field) && !shown.contains(field.name());
      watchedColumns += watched[i] ? 1 : 0;
    }
  }

  /** Takes the next bytes, without moving their position. The first are those of a row. */
  void take(ByteBuffer bytes) {
    for (int at = bytes.limit() - 1; at >= bytes.position(); at--) {
      if (bytes.get(at) != '\n' && bytes.get(at) != '\r') {
        endsAsInDos = bytes.get(at) == Cells.DOS_END;
        break;
      }
    }
    for (int at = bytes.position();
        at < bytes.limit() && (readsCells() || watchesQuotes);
        at += window.length) {
      int count = Math.min(window.length, bytes.limit() - at);
      bytes.get(at, window, 0, count);
      if (readsCells() || quoted || new String(window, 0, count, ISO_8859_1).contains("\"")) {
        scan(count);
      }
    }
  }

  private boolean readsCells() {
    return watchedColumns > 0 || rounded != null;
  }

  private boolean mayBeRounded() {
    return rounded != null && rounded.follows(column);
  }

  private void scan(int count) {
    byte[] bytes = window;
    byte end = delimiter;
    for (int at = 0; at < count; at++) {
      if ((column >= watched.length || !watched[column])
          && (length > 0 && cell[0] > '9' || !mayBeRounded())) {
        while (at < count - 1 && bytes[at] > '"' && bytes[at] != end) {
          at++;
        }
      }
      take(bytes[at]);
    }
  }

  private void take(byte next) {
    boolean isBreak = next == '\n' || next == '\r';
    if (next == '"') {
      quoted = !quoted;
    } else if (next != delimiter && !isBreak) {
      hasPoint |= next == '.';
      if (length < LONGEST) {
        cell[length++] = next;
      }
    } else if (quoted) {
      hasBreak |= isBreak;
      quotedDelimiters += isBreak ? 0 : 1;
      maySwallow |= watchesQuotes && hasBreak && quotedDelimiters >= fields.size() - 1;
    } else {
      endCell();
      column = isBreak ? 0 : column + 1;
    }
  }

  private void endCell() {
    if (rounded != null
        && length > RoundedNumbers.KEPT_DIGITS
        && cell[0] <= '9'
        && mayBeRounded()) {
      rounded.take(column, new String(cell, 0, length, UTF_8), 0);
    }
    Field field =
        hasPoint && column < watched.length && watched[column] ? fields.get(column) : null;
    if (field != null) {
      doubtful[column] |= length == LONGEST;
      String value = new String(cell, 0, length, ISO_8859_1).strip();
      var _ =
          switch (field.type().kind()) {
            case INTERVAL -> Intervals.map(field, value, this::judge);
            case ARRAY -> doubt(value);
            default -> judge(value, field);
          };
    }
    length = 0;
    hasPoint = false;
    hasBreak = false;
    quotedDelimiters = 0;
  }

  /** Returns the number. */
  private String judge(String number, Field field) {
    if (Numbers.markShown(number) != DecimalMark.POINT) {
      return doubt(number);
    }
    if (watched[column]) {
      shown.add(field.name());
      watched[column] = false;
      watchedColumns--;
    }
    return number;
  }

  private String doubt(String value) {
    doubtful[column] = true;
    return value;
  }

  /** Whether the piece, which has ended, must be read cell by cell to be sure. */
  boolean isSuspect() {
    endCell();
    for (int i = 0; i < doubtful.length; i++) {
      Field field = fields.get(i);
      if (doubtful[i] && field != null && !shown.contains(field.name())) {
        return true;
      }
    }
    return maySwallow || endsAsInDos || rounded != null && rounded.areSuspected();
  }
}
