package io.isochron.executor.function;

import static io.isochron.core.schema.DataType.Kind.BIGINT;
import static io.isochron.core.schema.DataType.Kind.BOOLEAN;
import static io.isochron.core.schema.DataType.Kind.BYTEA;
import static io.isochron.core.schema.DataType.Kind.INTEGER;
import static io.isochron.core.schema.DataType.Kind.TEXT;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.DataType.Kind;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Types;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.PrimitiveIterator;

/** String functions under the C collation, in which only ASCII letters have a case. */
final class TextFunctions {
  private static final List<Kind> ONE = List.of(TEXT);
  private static final List<Kind> TWO = List.of(TEXT, TEXT);
  private static final List<Kind> THREE = List.of(TEXT, TEXT, TEXT);
  private static final List<Kind> COUNTED = List.of(TEXT, INTEGER);

  private static final int BASE64_LINE = 76;

  private TextFunctions() {}

  static void addTo(Overloads table) {
    for (Kind kind : List.of(TEXT, BYTEA)) {
      table.add("||", List.of(kind, kind), kind, TextFunctions::join);
      table.add("substring substr", List.of(kind, INTEGER), kind, TextFunctions::substring);
      table.add(
          "substring substr", List.of(kind, INTEGER, INTEGER), kind, TextFunctions::substring);
      table.add("octet_length", List.of(kind), INTEGER, in -> in.toLongs(in.bytes(0)::length));
      table.add(
          "md5",
          List.of(kind),
          TEXT,
          in -> in.toTexts(row -> HexFormat.of().formatHex(digest("MD5", in, row))));
    }
    table.add("sha256", List.of(BYTEA), BYTEA, in -> in.toBytes(row -> digest("SHA-256", in, row)));
    table.add("length", List.of(BYTEA), INTEGER, in -> in.toLongs(in.bytes(0)::length));
    table.add(
        "length char_length character_length",
        ONE,
        INTEGER,
        in -> in.toLongs(row -> length(in, row)));
    table.add(
        "upper", ONE, TEXT, in -> in.toBytes(row -> recased(in.bytes(0).get(row), true, true)));
    table.add(
        "lower", ONE, TEXT, in -> in.toBytes(row -> recased(in.bytes(0).get(row), false, false)));
    table.add(
        "initcap", ONE, TEXT, in -> in.toBytes(row -> recased(in.bytes(0).get(row), true, false)));
    table.add("quote_literal", ONE, TEXT, in -> in.toTexts(row -> quoteLiteral(in.text(0, row))));
    table.add("overlay", List.of(TEXT, TEXT, INTEGER), TEXT, TextFunctions::overlay);
    table.add("overlay", List.of(TEXT, TEXT, INTEGER, INTEGER), TEXT, TextFunctions::overlay);
    table.add(
        "encode",
        List.of(BYTEA, TEXT),
        TEXT,
        in -> in.toTexts(row -> encode(in.bytes(0).get(row), in.text(1, row))));
    table.add(
        "to_hex",
        List.of(INTEGER),
        TEXT,
        in -> in.toTexts(row -> Integer.toHexString((int) in.integer(0, row))));
    table.add(
        "to_hex",
        List.of(BIGINT),
        TEXT,
        in -> in.toTexts(row -> Long.toHexString(in.integer(0, row))));
    table.add("left", COUNTED, TEXT, in -> edge(in, true));
    table.add("right", COUNTED, TEXT, in -> edge(in, false));
    table.add(
        "strpos",
        TWO,
        INTEGER,
        in -> in.toLongs(row -> position(in, in.text(0, row), in.text(1, row))));
    table.add(
        "starts_with",
        TWO,
        BOOLEAN,
        in -> in.toBooleans(row -> in.text(0, row).startsWith(in.text(1, row))));
    for (List<Kind> parameters : List.of(ONE, TWO)) {
      table.add("btrim", parameters, TEXT, in -> trim(in, true, true));
      table.add("ltrim", parameters, TEXT, in -> trim(in, true, false));
      table.add("rtrim", parameters, TEXT, in -> trim(in, false, true));
    }
    for (List<Kind> parameters : List.of(COUNTED, List.of(TEXT, INTEGER, TEXT))) {
      table.add("lpad", parameters, TEXT, in -> pad(in, true));
      table.add("rpad", parameters, TEXT, in -> pad(in, false));
    }
    table.add(
        "replace",
        THREE,
        TEXT,
        in -> in.toTexts(row -> replace(in, in.text(0, row), in.text(1, row), in.text(2, row))));
    table.add(
        "translate",
        THREE,
        TEXT,
        in -> in.toTexts(row -> translate(in, in.text(0, row), in.text(1, row), in.text(2, row))));
    table.add(
        "split_part",
        List.of(TEXT, TEXT, INTEGER),
        TEXT,
        in -> in.toTexts(row -> part(in, in.text(0, row), in.text(1, row), in.integer(2, row))));
    table.add(
        "repeat",
        COUNTED,
        TEXT,
        in -> in.toTexts(row -> repeat(in, in.text(0, row), in.integer(1, row))));
    table.add(
        "reverse",
        ONE,
        TEXT,
        in -> in.toTexts(row -> new StringBuilder(in.text(0, row)).reverse().toString()));
    table.add(
        "ascii",
        ONE,
        INTEGER,
        in -> in.toLongs(row -> in.text(0, row).codePoints().findFirst().orElse(0)));
    table.add(
        "chr", List.of(INTEGER), TEXT, in -> in.toTexts(row -> character(in.integer(0, row))));
  }

  /** The operands of {@code ||}: text joins with the text form of any other type. */
  static List<Expr> joinable(List<Expr> operands) {
    boolean asText =
        operands.stream().anyMatch(it -> Types.isText(it.type().kind()))
            && !operands.stream()
                .allMatch(
                    it ->
                        it instanceof Expr.Untyped
                            || it.type().kind() == BYTEA
                            || it.type().equals(DataType.JSONB));
    return asText ? ExprTrees.map(operands, it -> Exprs.cast(it, DataType.TEXT)) : operands;
  }

  private static Vector join(Arguments in) {
    BytesVector left = in.bytes(0);
    BytesVector right = in.bytes(1);
    return in.build(
        (row, out) -> {
          in.grow(out.byteSize() + left.length(row) + right.length(row));
          int at = ((BytesVector) out).appendRoom(left.length(row) + right.length(row));
          byte[] data = ((BytesVector) out).data();
          System.arraycopy(left.data(), left.start(row), data, at, left.length(row));
          System.arraycopy(
              right.data(), right.start(row), data, at + left.length(row), right.length(row));
        });
  }

  private static byte[] digest(String algorithm, Arguments in, int row) {
    return Digests.named(algorithm).digest(in.bytes(0).get(row));
  }

  private static int length(Arguments in, int row) {
    BytesVector strings = in.bytes(0);
    return Characters.count(strings.data(), strings.start(row), strings.end(row));
  }

  /** Sets the case of the first letter of each word, and of the others, in place. */
  static byte[] recased(byte[] text, boolean upperFirst, boolean upperRest) {
    boolean inWord = false;
    for (int i = 0; i < text.length; i++) {
      int lower = text[i] | 0x20;
      boolean letter = lower >= 'a' && lower <= 'z';
      if (letter) {
        text[i] = (byte) ((inWord ? upperRest : upperFirst) ? lower ^ 0x20 : lower);
      }
      inWord = letter || text[i] >= '0' && text[i] <= '9';
    }
    return text;
  }

  private static Vector substring(Arguments in) {
    return in.build(
        (row, out) -> {
          long from = in.integer(1, row) - 1;
          long count = in.arity() == 2 ? 1L << Integer.SIZE : in.integer(2, row);
          if (count < 0) {
            throw negativeLength();
          }
          BytesVector values = in.bytes(0);
          if (in.result().kind() == BYTEA) {
            int start = Math.clamp(from, 0, values.length(row));
            int end = Math.clamp(from + count, start, values.length(row));
            ((BytesVector) out).append(values.data(), values.start(row) + start, end - start);
          } else {
            Characters.appendRange(values, row, from, from + count, out);
          }
        });
  }

  private static Vector overlay(Arguments in) {
    return in.toTexts(
        row -> {
          String text = in.text(0, row);
          String patch = in.text(1, row);
          long from = in.integer(2, row) - 1;
          if (from < 0) {
            throw negativeLength();
          }
          long count =
              in.arity() == 4 ? in.integer(3, row) : patch.codePointCount(0, patch.length());
          int length = length(in, row);
          int kept = first(text, Math.clamp(from + count, 0, length)).length();
          return first(text, Math.clamp(from, 0, length)) + patch + text.substring(kept);
        });
  }

  private static IsochronException negativeLength() {
    return SqlState.SUBSTRING_ERROR.error("negative substring length not allowed");
  }

  private static String encode(byte[] bytes, String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" -> {
        // Every full line ends in a newline, the last one too.
        String lines = Base64.getMimeEncoder(BASE64_LINE, new byte[] {'\n'}).encodeToString(bytes);
        yield bytes.length > 0 && bytes.length % (BASE64_LINE / 4 * 3) == 0 ? lines + "\n" : lines;
      }
      default ->
          throw SqlState.NOT_SUPPORTED.error(
              "the encoding \"" + format + "\" is not supported; use hex or base64");
    };
  }

  /** A negative count means all but so many. */
  private static Vector edge(Arguments in, boolean left) {
    return in.build(
        (row, out) -> {
          int length = length(in, row);
          long count = in.integer(1, row) + (in.integer(1, row) < 0 ? length : 0);
          long from = left ? 0 : length - count;
          Characters.appendRange(in.bytes(0), row, from, from + count, out);
        });
  }

  /** As {@link String#indexOf}, whose time is the product of the lengths, a stretch at a time. */
  private static int find(Arguments in, String text, String sought, int from) {
    int stretch = Math.max(1, Allowance.STEPS_A_CHECK / Math.max(1, sought.length()));
    for (int start = from; start <= text.length() - sought.length(); start += stretch) {
      int end = Math.min(text.length(), start + stretch + sought.length());
      int at = text.indexOf(sought, start, end);
      in.allowance()
          .spend((long) ((at < 0 ? end - sought.length() : at) - start + 1) * sought.length());
      if (at >= 0) {
        return at;
      }
    }
    return -1;
  }

  /** Where a character is among some, or -1. */
  private static int find(Arguments in, String characters, int character) {
    in.allowance().spend(characters.length());
    return characters.indexOf(character);
  }

  private static int position(Arguments in, String text, String sought) {
    int at = find(in, text, sought, 0);
    return at < 0 ? 0 : text.codePointCount(0, at) + 1;
  }

  private static Vector trim(Arguments in, boolean leading, boolean trailing) {
    return in.toTexts(
        row -> {
          String text = in.text(0, row);
          String unwanted = in.arity() == 1 ? " " : in.text(1, row);
          int from = 0;
          int to = text.length();
          while (leading && from < to && find(in, unwanted, text.codePointAt(from)) >= 0) {
            from = text.offsetByCodePoints(from, 1);
          }
          while (trailing && from < to && find(in, unwanted, text.codePointBefore(to)) >= 0) {
            to = text.offsetByCodePoints(to, -1);
          }
          return text.substring(from, to);
        });
  }

  private static Vector pad(Arguments in, boolean left) {
    return in.toTexts(
        row -> {
          String text = in.text(0, row);
          String fill = in.arity() == 2 ? " " : in.text(2, row);
          int wanted = (int) Math.max(in.integer(1, row), 0);
          int missing = wanted - length(in, row);
          if (missing <= 0) {
            return first(text, wanted);
          }
          if (fill.isEmpty()) {
            return text;
          }
          int times = Math.ceilDiv(missing, fill.codePointCount(0, fill.length()));
          String padding = first(repeat(in, fill, times), missing);
          return left ? padding + text : text + padding;
        });
  }

  private static String first(String text, int characters) {
    return text.substring(0, text.offsetByCodePoints(0, characters));
  }

  private static String repeat(Arguments in, String text, long times) {
    in.grow(times * text.length());
    return text.repeat((int) Math.max(times, 0));
  }

  private static String replace(Arguments in, String text, String sought, String replacement) {
    if (sought.isEmpty()) {
      return text;
    }
    StringBuilder out = new StringBuilder();
    int copied = 0;
    for (int at = find(in, text, sought, 0); at >= 0; at = find(in, text, sought, copied)) {
      out.append(text, copied, at).append(replacement);
      in.grow(out.length());
      copied = at + sought.length();
    }
    return out.append(text, copied, text.length()).toString();
  }

  private static String translate(Arguments in, String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    StringBuilder out = new StringBuilder();
    for (PrimitiveIterator.OfInt rest = text.codePoints().iterator(); rest.hasNext(); ) {
      int character = rest.nextInt();
      int at = find(in, from, character);
      int index = at < 0 ? -1 : from.codePointCount(0, at);
      if (index < replacements.length) {
        out.appendCodePoint(index < 0 ? character : replacements[index]);
      }
    }
    return out.toString();
  }

  /** A negative position counts from the end. */
  private static String part(Arguments in, String text, String delimiter, long position) {
    if (position == 0) {
      throw SqlState.INVALID_PARAMETER.error("field position must not be zero");
    }
    int fields = delimiter.isEmpty() ? 1 : fields(in, text, delimiter);
    long index = position > 0 ? position - 1 : fields + position;
    if (index < 0 || index >= fields) {
      return "";
    }
    int from = 0;
    for (long i = 0; i < index; i++) {
      from = find(in, text, delimiter, from) + delimiter.length();
    }
    return text.substring(
        from, index == fields - 1 ? text.length() : find(in, text, delimiter, from));
  }

  private static int fields(Arguments in, String text, String delimiter) {
    int count = 1;
    for (int at = find(in, text, delimiter, 0);
        at >= 0;
        at = find(in, text, delimiter, at + delimiter.length())) {
      count++;
    }
    return count;
  }

  private static String character(long code) {
    if (code < 0) {
      throw SqlState.INVALID_PARAMETER.error("character number must be positive");
    }
    if (code == 0
        || code > Character.MAX_CODE_POINT
        || code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE) {
      throw SqlState.LIMIT_EXCEEDED.error("requested character not valid for encoding: " + code);
    }
    return Character.toString((int) code);
  }

  private static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
