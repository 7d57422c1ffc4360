package io.isochron.feeds.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.pgvalues.Json;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.apache.kafka.common.utils.Utils;

/** Turns the rows of a {@link TableShape}'s queries, in COPY's text format, into events. */
final class RowEvents {
  private static final int FIRST_VALUE = 2;
  private static final byte[] DELTA = bytes("{\"delta\":");
  private static final byte[] INSERT = bytes(",\"op\":\"insert\",\"before\":null");
  private static final byte[] UPDATE = bytes(",\"op\":\"update\",\"before\":");
  private static final byte[] DELETE = bytes(",\"op\":\"delete\",\"before\":");
  private static final byte[] AFTER = bytes(",\"after\":");
  private static final byte[] NULL = bytes("null");
  private static final byte[] TRUE = bytes("true");
  private static final byte[] FALSE = bytes("false");
  private static final Pattern NUMERIC =
      Pattern.compile("smallint|integer|bigint|real|double precision|numeric(\\(.*\\))?");

  private enum Spelling {
    STRING,
    NUMBER,
    BOOLEAN
  }

  /** {@code name} is its JSON with the colon; the others are places among a row's fields. */
  private record Member(byte[] name, Spelling spelling, int field, int oldField) {}

  private final boolean keyed;
  private final byte[] table;
  private final byte[] keyHead;
  private final Member[] members;
  private final Member[] keyMembers;

  /** The same under their first names. */
  private final Member[] hashedMembers;

  private final ByteSink out = new ByteSink();

  /** Where each field of the row begins, and where one more would. */
  private final int[] starts;

  private byte[] row = {};

  RowEvents(TableShape shape, boolean keyed) {
    this.keyed = keyed;
    table = bytes(",\"table\":" + quote(shape.name()));
    keyHead = bytes("{\"table\":" + quote(shape.name()) + ",\"key\":");
    members = new Member[shape.columns().size()];
    int oldField = FIRST_VALUE + members.length;
    for (int i = 0; i < members.length; i++) {
      TableShape.Column column = shape.columns().get(i);
      Spelling spelling =
          column.type().equals("boolean")
              ? Spelling.BOOLEAN
              : NUMERIC.matcher(column.type()).matches() ? Spelling.NUMBER : Spelling.STRING;
      members[i] =
          new Member(
              bytes(quote(column.name()) + ":"),
              spelling,
              FIRST_VALUE + i,
              column.isKey() ? FIRST_VALUE + i : oldField++);
    }
    keyMembers =
        Arrays.stream(members).filter(it -> it.field == it.oldField).toArray(Member[]::new);
    hashedMembers =
        Arrays.stream(keyMembers)
            .map(
                it ->
                    new Member(
                        bytes(quote(shape.columns().get(it.field - FIRST_VALUE).firstName()) + ":"),
                        it.spelling,
                        it.field,
                        it.field))
            .toArray(Member[]::new);
    starts = new int[oldField + 1];
  }

  static String quote(String text) {
    ByteSink quoted = new ByteSink();
    Json.quote(bytes(text), quoted);
    return new String(quoted.toArray(), UTF_8);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  /** The delta of the row that {@link #of} was last given. */
  long delta() {
    return Long.parseLong(new String(row, starts[0], starts[1] - 1 - starts[0], UTF_8));
  }

  Event of(ByteBuffer line) {
    split(line);
    byte op = row[starts[1]];
    out.truncate(0);
    out.write(DELTA);
    out.write(row, starts[0], starts[1] - 1 - starts[0]);
    out.write(table);
    out.write(op == 'i' ? INSERT : op == 'u' ? UPDATE : DELETE);
    if (op != 'i') {
      writeObject(members, op != 'x');
    }
    out.write(AFTER);
    if (op == 'd' || op == 'x') {
      out.write(NULL);
    } else {
      writeObject(members, false);
    }
    out.writeByte('}');
    byte[] json = out.toArray();
    if (!keyed) {
      return new Event(json, null, 0);
    }
    out.truncate(0);
    out.write(keyHead);
    writeObject(keyMembers, false);
    out.writeByte('}');
    byte[] key = out.toArray();
    out.truncate(0);
    writeObject(hashedMembers, false);
    out.writeByte('}'); // Topics have their rows' earlier events by this very hash.
    return new Event(json, key, Utils.murmur2(out.toArray()));
  }

  private void split(ByteBuffer line) {
    row = line.array();
    int end = line.arrayOffset() + line.limit();
    int field = 0;
    starts[0] = line.arrayOffset() + line.position();
    for (int at = starts[0]; at < end; at++) {
      if (row[at] == '\t') {
        starts[++field] = at + 1;
      }
    }
    starts[field + 1] = end;
  }

  private void writeObject(Member[] some, boolean old) {
    for (int i = 0; i < some.length; i++) {
      Member member = some[i];
      out.writeByte(i == 0 ? '{' : ',');
      out.write(member.name);
      int field = old ? member.oldField : member.field;
      writeValue(member.spelling, starts[field], starts[field + 1] - 1);
    }
    out.writeByte('}');
  }

  private void writeValue(Spelling spelling, int from, int to) {
    if (to - from == 2 && row[from] == '\\' && row[from + 1] == 'N') {
      out.write(NULL);
    } else if (spelling == Spelling.BOOLEAN) {
      out.write(row[from] == 't' ? TRUE : FALSE);
    } else if (spelling == Spelling.NUMBER && row[to - 1] <= '9') { // Not NaN or Infinity.
      out.write(row, from, to - from);
    } else {
      writeString(from, to);
    }
  }

  /** COPY's escapes are JSON's too, but for that of the vertical tab. */
  private void writeString(int from, int to) {
    out.writeByte('"');
    int written = from;
    for (int at = from; at < to; at++) {
      int next = row[at] & 0xFF;
      if (next < ' ' || next == '"') {
        out.write(row, written, at - written);
        out.write(bytes(next == '"' ? "\\\"" : "\\u00" + HexFormat.of().toHexDigits((byte) next)));
        written = at + 1;
      } else if (next == '\\' && row[++at] == 'v') {
        out.write(row, written, at - written);
        out.write(bytes("u000b"));
        written = at + 1;
      }
    }
    out.write(row, written, to - written);
    out.writeByte('"');
  }
}
