package io.isochron.pgwire;

import io.isochron.core.error.SqlState;
import java.util.Arrays;

/** Which values of a Bind are binary: no codes mean none, and one code speaks for all. */
record FormatCodes(boolean[] binary) {
  static final FormatCodes TEXT = new FormatCodes(new boolean[0]);

  static FormatCodes read(Message message) {
    int count = message.readShort();
    if (count == 0) {
      return TEXT;
    }
    boolean[] binary = new boolean[count];
    for (int i = 0; i < count; i++) {
      int code = message.readShort();
      if (code > 1) {
        throw SqlState.INVALID_PARAMETER.error("unsupported format code: " + code);
      }
      binary[i] = code == 1;
    }
    return new FormatCodes(binary);
  }

  boolean fitAny() {
    return binary.length <= 1;
  }

  boolean fit(int count) {
    return fitAny() || binary.length == count;
  }

  void requireFit(int count, String what) {
    if (!fit(count)) {
      throw SqlState.PROTOCOL_VIOLATION.error(
          "bind message has %d format codes for %d %s".formatted(binary.length, count, what));
    }
  }

  boolean isBinary(int index) {
    return binary.length > 0 && binary[binary.length == 1 ? 0 : index];
  }

  boolean isSameAs(FormatCodes other) {
    return Arrays.equals(binary, other.binary);
  }
}
