package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;

/** The encoding of a COPY's text: UTF-8, or one that has a byte for each character. */
public record CopyEncoding(Charset charset) {
  /** PostgreSQL's names, in lower case and without punctuation, and Java's. */
  private static final Map<String, String> NAMES =
      Map.ofEntries(
          Map.entry("utf8", "UTF-8"),
          Map.entry("unicode", "UTF-8"),
          Map.entry("latin1", "ISO-8859-1"),
          Map.entry("latin2", "ISO-8859-2"),
          Map.entry("latin3", "ISO-8859-3"),
          Map.entry("latin4", "ISO-8859-4"),
          Map.entry("latin5", "ISO-8859-9"),
          Map.entry("latin7", "ISO-8859-13"),
          Map.entry("latin9", "ISO-8859-15"),
          Map.entry("latin10", "ISO-8859-16"),
          Map.entry("koi8r", "KOI8-R"),
          Map.entry("koi8u", "KOI8-U"),
          Map.entry("win866", "IBM866"));

  static CopyEncoding named(String name) {
    String plain = name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
    String java =
        plain.matches("iso8859([1-9]|1[356])")
            ? plain.replace("iso8859", "ISO-8859-")
            : plain.matches("win(dows)?125[0-8]")
                ? plain.replaceFirst("[a-z]+", "windows-")
                : NAMES.get(plain);
    if (java == null) {
      throw SqlState.NOT_SUPPORTED.error(
          "COPY encoding \"%s\" is not supported; convert the data to UTF-8, or use isochron load --encoding"
              .formatted(name));
    }
    return new CopyEncoding(Charset.forName(java));
  }

  /** Any piece of a stream, in UTF-8. */
  ByteBuffer read(ByteBuffer bytes) {
    return convert(bytes, charset, UTF_8);
  }

  /** Puts whole characters at the end of a sink, from {@code start} on, into this encoding. */
  void rewrite(ByteSink out, int start) {
    if (!charset.equals(UTF_8)) {
      ByteBuffer bytes =
          convert(ByteBuffer.wrap(out.array(), start, out.size() - start), UTF_8, charset);
      out.truncate(start);
      out.write(bytes.array(), 0, bytes.limit());
    }
  }

  private static ByteBuffer convert(ByteBuffer bytes, Charset from, Charset to) {
    try {
      return from.equals(to) ? bytes : to.newEncoder().encode(from.newDecoder().decode(bytes));
    } catch (CharacterCodingException e) {
      throw SqlState.UNTRANSLATABLE.error(
          "a character in encoding \"%s\" has no equivalent in encoding \"%s\"".formatted(from, to),
          e);
    }
  }
}
