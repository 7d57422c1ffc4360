package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Elements;
import java.util.stream.IntStream;

/** An array of one dimension, as in <code>{1,NULL,"a b"}</code>. */
record ArrayText(DataType type, ValueFormat element) implements ValueFormat {
  private static final String SPACES = " \t\n\r\f\013";
  private static final String SIGNS = "{},\"\\";

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    int at = skipSpaces(source, from, to);
    if (at < to && source[at] == '[') {
      throw unsupported();
    }
    if (at == to || source[at] != '{') {
      throw malformed();
    }
    Vector values = type.element().newVector(0);
    at = skipSpaces(source, at + 1, to);
    boolean more = at == to || source[at] != '}';
    while (more) {
      at = readElement(source, skipSpaces(source, at, to), to, values);
      more = source[at] == ',';
      at += more ? 1 : 0;
    }
    if (skipSpaces(source, at + 1, to) != to) {
      throw malformed();
    }
    ((BytesVector) out).append(Elements.pack(values));
  }

  /** Returns the place of the comma or brace after the element. */
  private int readElement(byte[] source, int from, int to, Vector values) {
    if (from < to && source[from] == '{') {
      throw unsupported();
    }
    boolean quoted = from < to && source[from] == '"';
    boolean escaped = false;
    String ends = quoted ? "\"" : "{},\"";
    ByteSink text = new ByteSink();
    int length = 0;
    int at = quoted ? from + 1 : from;
    for (; at < to && ends.indexOf(source[at]) < 0; at++) {
      boolean escapes = source[at] == '\\' && at + 1 < to;
      escaped |= escapes;
      at += escapes ? 1 : 0;
      text.writeByte(source[at]);
      length = quoted || escapes || SPACES.indexOf(source[at]) < 0 ? text.size() : length;
    }
    at = quoted ? skipSpaces(source, at + 1, to) : at;
    if (at >= to || source[at] != ',' && source[at] != '}' || !quoted && length == 0) {
      throw malformed();
    }
    if (!quoted && !escaped && spellsNull(text.array(), length)) {
      values.appendNull();
    } else {
      element.parse(text.array(), 0, length, values);
    }
    return at;
  }

  @Override
  public boolean mayWriteSlowly() {
    return element.mayWriteSlowly();
  }

  @Override
  public long writingCost(Vector vector, int row) {
    return element.writingCost(Elements.unpack(type, vector, row));
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    Vector values = Elements.unpack(type, vector, row);
    ByteSink text = new ByteSink();
    out.writeByte('{');
    for (int i = 0; i < values.size(); i++) {
      if (i > 0) {
        out.writeByte(',');
      }
      if (values.isNull(i)) {
        out.write("NULL".getBytes(UTF_8));
      } else {
        text.truncate(0);
        element.write(values, i, text);
        writeElement(text.toArray(), out);
      }
    }
    out.writeByte('}');
  }

  private static void writeElement(byte[] text, ByteSink out) {
    boolean plain =
        text.length > 0
            && !spellsNull(text, text.length)
            && IntStream.range(0, text.length).allMatch(i -> (SPACES + SIGNS).indexOf(text[i]) < 0);
    if (plain) {
      out.write(text);
      return;
    }
    out.writeByte('"');
    for (byte next : text) {
      if (next == '"' || next == '\\') {
        out.writeByte('\\');
      }
      out.writeByte(next);
    }
    out.writeByte('"');
  }

  private static boolean spellsNull(byte[] text, int length) {
    return length == 4 && new String(text, 0, length, UTF_8).equalsIgnoreCase("null");
  }

  private static int skipSpaces(byte[] source, int from, int to) {
    int at = from;
    while (at < to && SPACES.indexOf(source[at]) >= 0) {
      at++;
    }
    return at;
  }

  private static IsochronException malformed() {
    return SqlState.INVALID_TEXT.error("malformed array literal; write it as {a,\"b c\",NULL}");
  }

  static IsochronException unsupported() {
    return SqlState.NOT_SUPPORTED.error("an array must have one dimension, which counts from 1");
  }
}
