package io.isochron.loader.input;

import java.io.IOException;
import java.io.Reader;

/**
 * Respells quoted cells that have {@code \"} and {@code \\}, as Spark and MySQL write them, with
 * doubled quotes. Outside quotes a backslash is text. Lines stay as they are.
 */
final class BackslashQuotes extends Reader {
  /** Stands for a backslash that escapes anything else. Text has no surrogate on its own. */
  static final char UNKNOWN_ESCAPE = '\uDC81';

  private enum State {
    BEFORE_CELL,
    UNQUOTED,
    QUOTED,
    ESCAPED,
    /** An escaped quote has been given out once. */
    DOUBLING
  }

  private final Reader text;
  private final char delimiter;
  private final char[] window = new char[8192];
  private int next;
  private int end;
  private State state = State.BEFORE_CELL;

  BackslashQuotes(Reader text, char delimiter) {
    this.text = text;
    this.delimiter = delimiter;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = 0;
    while (count < length) {
      if (state == State.DOUBLING) {
        into[offset + count++] = '"';
        state = State.QUOTED;
      } else if (next < end) {
        into[offset + count] = respell(window[next++]);
        count += state == State.ESCAPED ? 0 : 1;
      } else {
        next = 0;
        end = text.read(window);
        if (end < 0) {
          return count == 0 ? -1 : count;
        }
      }
    }
    return count;
  }

  private char respell(char given) {
    boolean isBreak = given == '\n' || given == '\r';
    boolean isUnknown = state == State.ESCAPED && given != '"' && given != '\\' && !isBreak;
    state =
        switch (state) {
          case ESCAPED, DOUBLING -> given == '"' ? State.DOUBLING : State.QUOTED;
          case QUOTED ->
              given == '\\' ? State.ESCAPED : given == '"' ? State.BEFORE_CELL : State.QUOTED;
          case BEFORE_CELL ->
              given == '"'
                  ? State.QUOTED
                  : given <= ' ' || given == delimiter ? State.BEFORE_CELL : State.UNQUOTED;
          case UNQUOTED -> isBreak || given == delimiter ? State.BEFORE_CELL : State.UNQUOTED;
        };
    return isUnknown ? UNKNOWN_ESCAPE : given;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
