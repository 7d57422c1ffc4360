package io.isochron.core.schema;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * Decimals in vectors. Up to 18 digits, the unscaled value is a long. Up to 38, it is sixteen
 * big-endian bytes with the sign bit flipped, which sort as the numbers do. A {@link
 * DataType#NUMERIC} is a four-byte scale, then the unscaled value in two's complement.
 */
public final class Decimals {
  public static final int WIDE_BYTES = 16;

  private Decimals() {}

  public static BigDecimal get(DataType type, Vector vector, int row) {
    if (vector instanceof LongVector longs) {
      return BigDecimal.valueOf(longs.get(row), type.scale());
    }
    byte[] bytes = ((BytesVector) vector).get(row);
    if (type.precision() == 0) {
      BigInteger unscaled = new BigInteger(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
      return new BigDecimal(unscaled, Bytes.getInt(bytes, 0));
    }
    bytes[0] ^= (byte) 0x80;
    return new BigDecimal(new BigInteger(bytes), type.scale());
  }

  /** Appends a value, rounded half away from zero to the type's scale. Overflow is an error. */
  public static void append(DataType type, BigDecimal value, Vector out) {
    if (type.precision() == 0) {
      BigDecimal plain = value.scale() < 0 ? value.setScale(0) : value;
      byte[] unscaled = plain.unscaledValue().toByteArray();
      BytesVector strings = (BytesVector) out;
      int at = strings.appendRoom(Integer.BYTES + unscaled.length);
      Bytes.setInt(strings.data(), at, plain.scale());
      System.arraycopy(unscaled, 0, strings.data(), at + Integer.BYTES, unscaled.length);
      return;
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw overflow(type);
    }
    BigInteger unscaled = rounded.unscaledValue();
    switch (out) {
      case LongVector longs -> longs.append(unscaled.longValue());
      case BytesVector strings ->
          appendWide(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue(), strings);
    }
  }

  /** Appends the 128-bit unscaled value with these halves. */
  public static void appendWide(long high, long low, BytesVector out) {
    int at = out.appendRoom(WIDE_BYTES);
    Bytes.setBigEndian(out.data(), at, high ^ Long.MIN_VALUE);
    Bytes.setBigEndian(out.data(), at + Long.BYTES, low);
  }

  public static IsochronException overflow(DataType type) {
    return SqlState.NUMBER_OUT_OF_RANGE
        .error("numeric field overflow")
        .with(
            IsochronException.Field.DETAIL,
            "A field with precision %d, scale %d must round to an absolute value less than 10^%d."
                .formatted(type.precision(), type.scale(), type.precision() - type.scale()));
  }

  /** Appends a {@link DataType#NUMERIC}. */
  public static void appendNumeric(long unscaled, int scale, BytesVector out) {
    int length = (Long.SIZE - Long.numberOfLeadingZeros(unscaled ^ unscaled >> 63)) / Byte.SIZE + 1;
    int at = out.appendRoom(Integer.BYTES + length);
    byte[] data = out.data();
    Bytes.setInt(data, at, scale);
    for (int i = 0; i < length; i++) {
      data[at + Integer.BYTES + i] = (byte) (unscaled >> Byte.SIZE * (length - 1 - i));
    }
  }
}
