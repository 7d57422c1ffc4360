package io.isochron.cli;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The JVM decodes arguments by the locale, and silently puts U+FFFD for a byte that does not fit.
 */
final class Arguments {
  private Arguments() {}

  static void requireIntact(String[] arguments) {
    for (String argument : arguments) {
      if (argument.indexOf('\uFFFD') >= 0 && !wereDecodedWhole()) {
        throw SqlState.INVALID_UTF8.error(
            "the argument %s is not text in this locale's encoding, %s; write it in UTF-8, and set LC_ALL to a UTF-8 locale that is installed"
                .formatted(argument, encoding()));
      }
    }
  }

  private static String encoding() {
    return System.getProperty("native.encoding");
  }

  /** The character may have been meant, as in a query that looks for it. */
  private static boolean wereDecodedWhole() {
    try {
      byte[] given = Files.readAllBytes(Path.of("/proc/self/cmdline"));
      Charset.forName(encoding()).newDecoder().decode(ByteBuffer.wrap(given));
      return true;
    } catch (IOException damagedOrUnknown) {
      return false;
    }
  }
}
