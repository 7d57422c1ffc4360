package io.isochron.pgvalues;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.util.Set;

/**
 * Four 16-bit numbers (how many digits, the weight of the first, the sign, the scale), then the
 * digits in base 10,000, without leading or trailing zeros.
 */
final class DecimalBinary implements ValueFormat, PlainNumbers {
  private static final int HEADER_BYTES = 8;
  private static final int GROUP = 4;
  private static final int NEGATIVE = 0x4000;
  private static final Set<Integer> NOT_FINITE = Set.of(0xC000, 0xD000, 0xF000);

  private final DataType type;

  /** Both directions pass through the text form, so rounding and limits are decided once. */
  private final DecimalText text;

  DecimalBinary(DataType type) {
    this.type = type;
    this.text = new DecimalText(type, false);
  }

  @Override
  public void parse(byte[] source, int from, int to, Vector out) {
    int count = to - from < HEADER_BYTES ? 0 : unsigned(source, from);
    BigEndian.requireLength(type, HEADER_BYTES + Short.BYTES * count, to - from);
    int weight = (short) unsigned(source, from + 2);
    int sign = unsigned(source, from + 4);
    int scale = unsigned(source, from + 6);
    if (sign != 0 && sign != NEGATIVE) {
      throw NOT_FINITE.contains(sign) ? DecimalText.notFinite() : invalid("sign");
    }
    if (scale > DecimalText.MAX_SCALE) {
      throw invalid("scale");
    }
    for (int i = 0; i < count; i++) {
      if (digit(source, from, count, i) > 9999) {
        throw invalid("digit");
      }
    }
    ByteSink written = new ByteSink();
    if (sign == NEGATIVE) {
      written.writeByte('-');
    }
    Ascii.writeNumber(digit(source, from, count, Math.min(0, weight)), 1, written);
    for (int i = 1; i <= weight; i++) {
      Ascii.writeNumber(digit(source, from, count, i), GROUP, written);
    }
    written.writeByte('.');
    int end = written.size() + scale;
    for (int i = weight + 1; written.size() < end; i++) {
      Ascii.writeNumber(digit(source, from, count, i), GROUP, written);
    }
    text.parse(written.array(), 0, end, out);
  }

  /** Takes up to four digits whose value fits the type without rounding. */
  @Override
  public long parsePlain(byte[] source, int from, int to) {
    long header = BigEndian.read(source, from, Long.BYTES);
    int count = (int) (header >>> 48);
    int shown = (int) header & 0xFFFF;
    int sign = (int) (header >>> 16) & 0xFFFF;
    if (count > GROUP
        || to - from != HEADER_BYTES + Short.BYTES * count
        || (sign & ~NEGATIVE) != 0
        || shown > type.scale()) {
      return NOT_PLAIN;
    }
    // With zeros after the last digit, there are always four.
    long digits = Bytes.prefix(source, from + HEADER_BYTES, to);
    long value = 0;
    long wrong = 0;
    for (int shift = 48; shift >= 0; shift -= Short.SIZE) {
      long digit = digits >>> shift & 0xFFFF;
      value = value * 10_000 + digit;
      wrong |= 9999 - digit;
    }
    int hidden = GROUP * (GROUP - 1 - (short) (header >>> 32)) - shown;
    if (wrong < 0 || hidden < 0 || hidden > Ascii.SAFE_DIGITS) {
      return NOT_PLAIN;
    }
    long cut = value / Ascii.powerOfTen(hidden);
    if (cut >= Ascii.powerOfTen(type.precision() - type.scale() + shown)) {
      return NOT_PLAIN;
    }
    return cut * Ascii.powerOfTen(type.scale() - shown) * (1 - sign / (NEGATIVE / 2));
  }

  private static int digit(byte[] source, int from, int count, int index) {
    return index < 0 || index >= count
        ? 0
        : unsigned(source, from + HEADER_BYTES + Short.BYTES * index);
  }

  private static int unsigned(byte[] source, int at) {
    return (int) BigEndian.read(source, at, Short.BYTES) & 0xFFFF;
  }

  private static IsochronException invalid(String part) {
    return SqlState.INVALID_BINARY.error("invalid " + part + " in external \"numeric\" value");
  }

  @Override
  public boolean mayWriteSlowly() {
    return text.mayWriteSlowly();
  }

  @Override
  public long writingCost(Vector vector, int row) {
    return text.writingCost(vector, row);
  }

  @Override
  public void write(Vector vector, int row, ByteSink out) {
    ByteSink written = new ByteSink();
    text.write(vector, row, written);
    byte[] digits = written.array();
    int start = digits[0] == '-' ? 1 : 0;
    int end = written.size();
    int point = Ascii.skipDigits(digits, start, end);
    int scale = Math.max(0, end - point - 1);
    int highest = (point - start - 1) / GROUP;
    int lowest = -Math.ceilDiv(scale, GROUP);
    while (highest >= lowest && group(digits, start, point, end, highest) == 0) {
      highest--;
    }
    while (lowest < highest && group(digits, start, point, end, lowest) == 0) {
      lowest++;
    }
    if (highest > Short.MAX_VALUE || scale > DecimalText.MAX_SCALE) {
      throw DecimalText.tooLarge();
    }
    BigEndian.write(highest - lowest + 1, Short.BYTES, out);
    BigEndian.write(highest < lowest ? 0 : highest, Short.BYTES, out);
    BigEndian.write(start == 0 ? 0 : NEGATIVE, Short.BYTES, out);
    BigEndian.write(scale, Short.BYTES, out);
    for (int weight = highest; weight >= lowest; weight--) {
      BigEndian.write(group(digits, start, point, end, weight), Short.BYTES, out);
    }
  }

  /** The four decimal digits that count 10,000 to the power of {@code weight}. */
  private static int group(byte[] digits, int start, int point, int end, int weight) {
    int first = point - GROUP * (weight + 1) + (weight < 0 ? 1 : 0);
    int value = 0;
    for (int at = first; at < first + GROUP; at++) {
      value = value * 10 + (at >= start && at < end ? digits[at] - '0' : 0);
    }
    return value;
  }

  @Override
  public boolean hasPlainValues() {
    return !type.holdsBytes();
  }
}
