package io.isochron.executor.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Decimals;
import io.isochron.core.schema.Elements;
import io.isochron.core.schema.Interval;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.Moments;
import io.isochron.pgvalues.Json;
import io.isochron.pgvalues.Utf8;
import java.math.BigDecimal;
import java.util.List;

/**
 * Writes the values of one type as bytes that sort as they do, and are equal only if they are. No
 * value's bytes are the start of another's.
 */
@FunctionalInterface
public interface SortBytes {
  /** The value is not NULL. */
  void write(Vector values, int row, ByteSink out);

  static SortBytes of(DataType type) {
    if (type.kind() == DataType.Kind.DOUBLE) {
      return (values, row, out) -> encode(Doubles.sortable(((LongVector) values).get(row)), out);
    } else if (!type.holdsBytes()) {
      return (values, row, out) -> encode(((LongVector) values).get(row), out);
    } else if (type.kind() == DataType.Kind.BYTEA) {
      return (values, row, out) -> KeyCodec.encodeEscaped((BytesVector) values, row, out);
    } else if (ValueOrder.sortsAsStored(type)) {
      // Text holds no zero byte, no element begins with one, and the other types are of one length.
      return (values, row, out) -> {
        BytesVector strings = (BytesVector) values;
        out.write(strings.data(), strings.start(row), strings.length(row));
        out.writeByte(0);
      };
    }
    return switch (type.kind()) {
      case INTERVAL ->
          (values, row, out) -> {
            Interval span = Interval.get(values, row);
            encode(span.wholeDays(), out);
            encode(Moments.timeOfDay(span.micros()), out);
          };
      case JSONB -> SortBytes::writeJsonb;
      case CHAR ->
          (values, row, out) -> {
            out.write(Utf8.withoutPadding(((BytesVector) values).get(row)));
            out.writeByte(0);
          };
      case ENUM -> {
        EnumOrder order = new EnumOrder(type);
        yield (values, row, out) -> out.writeInt(Integer.reverseBytes(order.rank(values, row)));
      }
      case ARRAY -> ofArray(type);
      default -> (values, row, out) -> encode(Decimals.get(type, values, row), out);
    };
  }

  private static SortBytes ofArray(DataType type) {
    SortBytes element = of(type.element());
    return (arrays, row, out) -> {
      Vector values = Elements.unpack(type, arrays, row);
      for (int i = 0; i < values.size(); i++) {
        out.writeByte(values.isNull(i) ? 2 : 1);
        if (!values.isNull(i)) {
          element.write(values, i, out);
        }
      }
      out.writeByte(0);
    };
  }

  /** In PostgreSQL an empty array comes before all else, though only at the top. */
  private static void writeJsonb(Vector values, int row, ByteSink out) {
    Json value = Json.at(values, row);
    out.writeByte(value.kind() == Json.Kind.ARRAY && value.byteSize() == "[]".length() ? 0 : 1);
    encode(value, out);
  }

  @SuppressWarnings("EnumOrdinal") // The kinds are declared in their order.
  private static void encode(Json value, ByteSink out) {
    out.writeByte(value.kind().ordinal());
    switch (value.kind()) {
      case NULL, BOOLEAN -> out.writeByte(value.isTrue() ? 1 : 0);
      case STRING -> {
        out.write(value.asText());
        out.writeByte(0);
      }
      case NUMBER -> encode(value.number(), out);
      case ARRAY -> {
        List<Json> elements = value.elements();
        encode(elements.size(), out);
        elements.forEach(it -> encode(it, out));
      }
      case OBJECT -> {
        List<Json.Member> members = value.members();
        encode(members.size(), out);
        for (Json.Member member : members) {
          encode(member.key(), out);
          encode(member.value(), out);
        }
      }
    }
  }

  private static void encode(long value, ByteSink out) {
    int at = out.extend(Long.BYTES);
    Bytes.setBigEndian(out.array(), at, value ^ Long.MIN_VALUE);
  }

  /** The sign, the place of the first digit, then the digits without trailing zeros. */
  private static void encode(BigDecimal value, ByteSink out) {
    out.writeByte(value.signum() + 1);
    if (value.signum() != 0) {
      int start = out.size();
      byte[] digits = value.unscaledValue().abs().toString().getBytes(UTF_8);
      encode((long) digits.length - value.scale(), out);
      int length = digits.length;
      while (digits[length - 1] == '0') {
        length--;
      }
      out.write(digits, 0, length);
      out.writeByte(0);
      if (value.signum() < 0) {
        invert(out, start);
      }
    }
  }

  /** Turns round the order of what was written from a place on. */
  static void invert(ByteSink out, int from) {
    byte[] bytes = out.array();
    for (int at = from; at < out.size(); at++) {
      bytes[at] ^= (byte) 0xFF;
    }
  }
}
