package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A value within valid JSON text, which is read where it lies. It has no blanks around it. */
public final class Json {
  /** In the order in which JSONB sorts them. */
  public enum Kind {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT
  }

  /** A key, which is a string, and its value. */
  public record Member(Json key, Json value) {}

  private static final String ESCAPED = "\"\\\b\f\n\r\t/";
  private static final String ESCAPE_LETTERS = "\"\\bfnrt/";

  private final byte[] text;
  private final int from;
  private final int to;

  private Json(byte[] text, int from, int to) {
    this.text = text;
    this.from = from;
    this.to = to;
  }

  /** The value in one row of a vector of JSON or JSONB. */
  public static Json at(Vector values, int row) {
    BytesVector texts = (BytesVector) values;
    int start = Ascii.trimStart(texts.data(), texts.start(row), texts.end(row));
    return new Json(texts.data(), start, Ascii.trimEnd(texts.data(), start, texts.end(row)));
  }

  private static Json of(ByteSink text) {
    return new Json(text.array(), 0, text.size());
  }

  public static Json string(byte[] content) {
    ByteSink out = new ByteSink();
    quote(content, out);
    return of(out);
  }

  /** An array, spelt as JSONB is. */
  public static Json array(List<Json> elements) {
    ByteSink out = new ByteSink();
    out.writeByte('[');
    for (Json element : elements) {
      separate(1, out);
      element.writeTo(out);
    }
    out.writeByte(']');
    return of(out);
  }

  /** An object, spelt as JSONB is. Of members with one key, the last counts. */
  public static Json object(List<Member> members) {
    Map<byte[], Member> sorted = new TreeMap<>(Json::compareKeys);
    members.forEach(member -> sorted.put(member.key.asText(), member));
    ByteSink out = new ByteSink();
    out.writeByte('{');
    for (Member member : sorted.values()) {
      separate(1, out);
      member.key.writeTo(out);
      Ascii.write(": ", out);
      member.value.writeTo(out);
    }
    out.writeByte('}');
    return of(out);
  }

  /** The order of a JSONB object's keys: the shorter first. */
  static int compareKeys(byte[] one, byte[] other) {
    return one.length != other.length
        ? one.length - other.length
        : Arrays.compareUnsigned(one, other);
  }

  public Kind kind() {
    return switch (text[from]) {
      case '{' -> Kind.OBJECT;
      case '[' -> Kind.ARRAY;
      case '"' -> Kind.STRING;
      case 't', 'f' -> Kind.BOOLEAN;
      case 'n' -> Kind.NULL;
      default -> Kind.NUMBER;
    };
  }

  public boolean isScalar() {
    return kind() != Kind.OBJECT && kind() != Kind.ARRAY;
  }

  public int byteSize() {
    return to - from;
  }

  public void writeTo(ByteSink out) {
    out.write(text, from, to - from);
  }

  public void appendTo(Vector out) {
    ((BytesVector) out).append(text, from, to - from);
  }

  public boolean isSpeltAs(Json other) {
    return Arrays.equals(text, from, to, other.text, other.from, other.to);
  }

  /**
   * Equal JSONB values differ only in zeros at the ends of fractions, so most others fail at once.
   */
  public boolean mayEqual(Json other) {
    int place = Arrays.mismatch(text, from, to, other.text, other.from, other.to);
    return place < 0 || isPointOrZero(place) || other.isPointOrZero(place);
  }

  private boolean isPointOrZero(int place) {
    return from + place < to && (text[from + place] == '.' || text[from + place] == '0');
  }

  public boolean isTrue() {
    return text[from] == 't';
  }

  public BigDecimal number() {
    return new BigDecimal(toString());
  }

  /** A string's content, or else the value as it is written. */
  public byte[] asText() {
    if (kind() != Kind.STRING) {
      return Arrays.copyOfRange(text, from, to);
    }
    return hasEscape(from, to) ? unescaped() : Arrays.copyOfRange(text, from + 1, to - 1);
  }

  private boolean hasEscape(int start, int end) {
    for (int at = start; at < end; at++) {
      if (text[at] == '\\') {
        return true;
      }
    }
    return false;
  }

  private byte[] unescaped() {
    String quoted = toString();
    StringBuilder content = new StringBuilder();
    int at = 1;
    while (at < quoted.length() - 1) {
      char next = quoted.charAt(at++);
      if (next != '\\') {
        content.append(next);
      } else if (quoted.charAt(at) == 'u') {
        content.append((char) HexFormat.fromHexDigits(quoted, at + 1, at + 5));
        at += 5;
      } else {
        content.append(ESCAPED.charAt(ESCAPE_LETTERS.indexOf(quoted.charAt(at++))));
      }
    }
    return utf8(content.toString());
  }

  /** Refuses what escapes can say and text cannot hold. */
  static byte[] utf8(String content) {
    int at = 0;
    while (at < content.length()) {
      int point = content.codePointAt(at);
      if (point == 0) {
        throw SqlState.UNTRANSLATABLE.error(
            "unsupported Unicode escape sequence: text cannot hold the character 0");
      } else if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw SqlState.INVALID_TEXT.error(
            "invalid input syntax for type json: a Unicode surrogate must be one of a pair");
      }
      at += Character.charCount(point);
    }
    return content.getBytes(UTF_8);
  }

  /** Writes text as a JSON string. */
  public static void quote(byte[] content, ByteSink out) {
    out.writeByte('"');
    int written = 0;
    for (int at = 0; at < content.length; at++) {
      int next = content[at] & 0xFF;
      if (next < ' ' || next == '"' || next == '\\') {
        out.write(content, written, at - written);
        written = at + 1;
        int known = ESCAPED.indexOf(next);
        out.writeByte('\\');
        Ascii.write(
            known < 0 ? "u%04x".formatted(next) : ESCAPE_LETTERS.substring(known, known + 1), out);
      }
    }
    out.write(content, written, content.length - written);
    out.writeByte('"');
  }

  /** Writes what stands between items, unless the next is the first, which begins at a place. */
  static void separate(int first, ByteSink out) {
    if (out.size() > first) {
      Ascii.write(", ", out);
    }
  }

  /** An array's elements. Any other value has none. */
  public List<Json> elements() {
    return kind() == Kind.ARRAY ? items() : new ArrayList<>();
  }

  /** An object's members, as they are written. Any other value has none. */
  public List<Member> members() {
    List<Json> items = kind() == Kind.OBJECT ? items() : List.of();
    List<Member> members = new ArrayList<>(items.size() / 2);
    for (int i = 0; i < items.size(); i += 2) {
      members.add(new Member(items.get(i), items.get(i + 1)));
    }
    return members;
  }

  /** The last value of a key, or null if this is no object that has it. */
  public @Nullable Json field(byte[] name) {
    Json found = null;
    int key = kind() == Kind.OBJECT ? nextItem(from + 1) : to;
    while (key < to - 1) {
      int keyEnd = endOfString(key);
      int value = nextItem(keyEnd);
      int end = endOf(value);
      if (spells(key, keyEnd, name)) {
        found = new Json(text, value, end);
      }
      key = nextItem(end);
    }
    return found;
  }

  private boolean spells(int start, int end, byte[] name) {
    return end - start - 2 >= name.length
        && (hasEscape(start, end)
            ? Arrays.equals(new Json(text, start, end).unescaped(), name)
            : Arrays.equals(text, start + 1, end - 1, name, 0, name.length));
  }

  /** An array's element, counting from 0, or back from -1. Null if there is none. */
  public @Nullable Json element(long index) {
    List<Json> elements = elements();
    long place = index < 0 ? index + elements.size() : index;
    return place < 0 || place >= elements.size() ? null : elements.get((int) place);
  }

  private List<Json> items() {
    List<Json> items = new ArrayList<>();
    for (int at = nextItem(from + 1); at < to - 1; at = nextItem(items.getLast().to)) {
      items.add(new Json(text, at, endOf(at)));
    }
    return items;
  }

  /** Where the next key, value or closing bracket begins. */
  private int nextItem(int start) {
    int at = start;
    while (text[at] <= ' ' || text[at] == ',' || text[at] == ':') {
      at++;
    }
    return at;
  }

  /** Where the item that begins at a place ends. */
  private int endOf(int start) {
    if (text[start] == '"') {
      return endOfString(start);
    }
    int at = start;
    for (int depth = 0; ; ) {
      int next = text[at];
      boolean closes = next == '}' || next == ']';
      if (depth == 0 && (closes || next == ',' || next <= ' ')) {
        return at;
      }
      depth += next == '{' || next == '[' ? 1 : closes ? -1 : 0;
      at = next == '"' ? endOfString(at) : at + 1;
    }
  }

  private int endOfString(int start) {
    int at = start + 1;
    while (text[at] != '"') {
      at += text[at] == '\\' ? 2 : 1;
    }
    return at + 1;
  }

  @Override
  public String toString() {
    return new String(text, from, to - from, UTF_8);
  }
}
