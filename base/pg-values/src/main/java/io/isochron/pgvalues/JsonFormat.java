package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * JSON, which is checked and kept as it is, and JSONB, which is respelt: keys come once each, the
 * shorter first, numbers have no exponent, and strings only the escapes that they need.
 *
 * @param versioned whether a byte with the version comes first, as in JSONB's binary format
 */
record JsonFormat(DataType type, boolean versioned) implements ValueFormat {
  private static final int VERSION = 1;
  private static final int MAX_DEPTH = 500;

  /** Shorter numbers are within a NUMERIC's limits, whatever their digits. */
  private static final int SHORT_NUMBER = 1000;

  private static final DecimalText NUMBERS = new DecimalText(DataType.NUMERIC, false);
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private static final Comparator<Member> KEY_ORDER =
      Comparator.comparing(Member::key, Json::compareKeys);

  /** A key, and where the member that it names has been written. */
  private record Member(byte[] key, int from, int to) {}

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    if (versioned && (from == to || source[from] != VERSION)) {
      throw SqlState.INVALID_BINARY.error("unsupported jsonb version number");
    }
    int start = versioned ? from + 1 : from;
    ByteSink respelt = type.equals(DataType.JSONB) ? new ByteSink(to - start + 16) : null;
    try (JsonParser in = PARSERS.createParser(Utf8.decode(source, start, to))) {
      if (in.nextToken() == null) {
        throw invalid(source, start, to);
      } else if (respelt == null) {
        in.skipChildren().finishToken();
      } else {
        respell(in, respelt);
      }
      if (in.nextToken() != null) {
        throw invalid(source, start, to);
      }
    } catch (StreamConstraintsException e) {
      throw SqlState.TOO_COMPLEX.error("JSON can nest at most " + MAX_DEPTH + " levels deep", e);
    } catch (IOException e) {
      throw SqlState.INVALID_TEXT.error(String.valueOf(invalid(source, start, to).getMessage()), e);
    }
    if (respelt == null) {
      ((BytesVector) out).append(source, start, to - start);
    } else {
      ((BytesVector) out).append(respelt.array(), 0, respelt.size());
    }
  }

  private static IsochronException invalid(byte[] source, int from, int to) {
    return Ascii.badSyntax(SqlState.INVALID_TEXT, DataType.JSON, source, from, to);
  }

  private static void respell(JsonParser in, ByteSink out) throws IOException {
    switch (in.currentToken()) {
      case START_OBJECT -> respellObject(in, out);
      case START_ARRAY -> {
        out.writeByte('[');
        for (int first = out.size(); in.nextToken() != JsonToken.END_ARRAY; ) {
          Json.separate(first, out);
          respell(in, out);
        }
        out.writeByte(']');
      }
      case VALUE_STRING -> Json.quote(Json.utf8(in.getText()), out);
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> respellNumber(in.getText(), out);
      default -> Ascii.write(in.getText(), out);
    }
  }

  /** Writes the members as they come, and moves them only if they came out of order. */
  private static void respellObject(JsonParser in, ByteSink out) throws IOException {
    out.writeByte('{');
    int first = out.size();
    List<Member> members = new ArrayList<>();
    boolean inOrder = true;
    while (in.nextToken() != JsonToken.END_OBJECT) {
      Json.separate(first, out);
      int from = out.size();
      byte[] key = Json.utf8(in.currentName());
      Json.quote(key, out);
      Ascii.write(": ", out);
      in.nextToken();
      respell(in, out);
      Member member = new Member(key, from, out.size());
      inOrder &= members.isEmpty() || KEY_ORDER.compare(members.getLast(), member) < 0;
      members.add(member);
    }
    if (!inOrder) {
      byte[] written = Arrays.copyOfRange(out.array(), first, out.size());
      out.truncate(first);
      members.sort(KEY_ORDER);
      for (int i = 0; i < members.size(); i++) {
        Member member = members.get(i);
        if (i + 1 == members.size() || !Arrays.equals(member.key, members.get(i + 1).key)) {
          Json.separate(first, out);
          out.write(written, member.from - first, member.to - member.from);
        }
      }
    }
    out.writeByte('}');
  }

  private static void respellNumber(String number, ByteSink out) {
    if (number.length() < SHORT_NUMBER
        && number.indexOf('e') < 0
        && number.indexOf('E') < 0
        && !number.startsWith("-0")) {
      Ascii.write(number, out);
      return;
    }
    Vector value = DataType.NUMERIC.newVector(1);
    NUMBERS.parse(number.getBytes(UTF_8), 0, number.length(), value);
    NUMBERS.write(value, 0, out);
    if (out.size()
        > Schema.MAX_ROW_BYTES) { // A few bytes with an exponent may stand for very many.
      throw SqlState.LIMIT_EXCEEDED.error(
          "with its numbers written out, this jsonb value takes over 8 MB");
    }
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    if (versioned) {
      out.writeByte(VERSION);
    }
    BytesVector texts = (BytesVector) vector;
    out.write(texts.data(), texts.start(row), texts.length(row));
  }
}
