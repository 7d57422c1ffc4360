package io.isochron.pgvalues;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/** COPY TO: {@link #begin}, each {@link #row}, then {@link #end}. One thread at a time. */
public final class CopyWriter {
  private static final byte[] END_MARKER = {'\\', '.'};

  private final CopyOptions options;
  private final List<String> names;
  private final ValueFormat[] formats;
  private final boolean[] forceQuote;
  private final byte[] nullText;

  /** Numbers and times have no tab, backslash or line end. */
  private final boolean[] isNeverEscaped;

  /** The bytes that a value cannot hold bare. */
  private final boolean[] reserved = new boolean[256];

  private final ByteSink value = ByteSink.forPrinting(64);

  public CopyWriter(CopyOptions options, List<String> names, List<DataType> types, ZoneId zone) {
    CopyOptions.refuse(
        !options.forceNull().isEmpty() || !options.forceNotNull().isEmpty(),
        SqlState.NOT_SUPPORTED,
        "COPY force null and force not null only available using COPY FROM");
    CopyOptions.refuse(
        options.header() == CopyOptions.Header.MATCH,
        SqlState.NOT_SUPPORTED,
        "cannot use \"match\" with HEADER in COPY TO");
    CopyOptions.refuse(
        options.defaultText() != null,
        SqlState.NOT_SUPPORTED,
        "COPY DEFAULT cannot be used with COPY TO");
    CopyOptions.refuse(
        options.rejectLimit() > 0,
        SqlState.INVALID_PARAMETER,
        "COPY ON_ERROR cannot be used with COPY TO");
    CopyOptions.refuse(
        options.isPacked(), SqlState.NOT_SUPPORTED, "the packed format is only for COPY FROM");

    this.options = options;
    this.names = List.copyOf(names);
    this.formats = options.valueFormats(types, zone);
    this.forceQuote = CopyOptions.flags("FORCE_QUOTE", options.forceQuote(), names);
    this.nullText = options.nullText().getBytes(UTF_8);
    String others =
        options.isCsv() ? "\r\n" + (char) options.quote() : "\\" + LineFields.ESCAPED_CONTROLS;
    others.chars().forEach(character -> reserved[character] = true);
    reserved[options.delimiter()] = true;
    isNeverEscaped = new boolean[types.size()];
    for (int column = 0; column < types.size(); column++) {
      isNeverEscaped[column] =
          !options.isCsv() && options.delimiter() == '\t' && !types.get(column).holdsBytes();
    }
  }

  /** Writes the header, if there is one. */
  public void begin(ByteSink out) {
    if (options.isBinary()) {
      out.write(TupleCutter.SIGNATURE);
      out.writeLong(0); // No flags and no header extension.
    } else if (options.header() == CopyOptions.Header.PRESENT) {
      int line = out.size();
      for (int column = 0; column < names.size(); column++) {
        separate(column, out);
        int start = out.size();
        out.write(names.get(column).getBytes(UTF_8));
        protect(start, false, out);
      }
      out.writeByte('\n');
      options.encoding().rewrite(out, line);
    }
  }

  /** Writes one row of these vectors, one for each column. */
  public void row(Vector[] columns, int row, ByteSink out) {
    if (options.isBinary()) {
      tuple(columns, row, out);
      return;
    }
    int line = out.size();
    for (int column = 0; column < formats.length; column++) {
      separate(column, out);
      if (columns[column].isNull(row)) {
        out.write(nullText);
      } else {
        int start = out.size();
        formats[column].write(columns[column], row, out);
        if (!isNeverEscaped[column]) {
          protect(start, forceQuote[column], out);
        }
      }
    }
    out.writeByte('\n');
    options.encoding().rewrite(out, line);
  }

  /** Writes the trailer, which only the binary format has. */
  public void end(ByteSink out) {
    if (options.isBinary()) {
      BigEndian.write(TupleCutter.NONE, Short.BYTES, out);
    }
  }

  private void tuple(Vector[] columns, int row, ByteSink out) {
    BigEndian.write(formats.length, Short.BYTES, out);
    for (int column = 0; column < formats.length; column++) {
      BigEndian.write(TupleCutter.NONE, Integer.BYTES, out);
      if (!columns[column].isNull(row)) {
        int start = out.size();
        formats[column].write(columns[column], row, out);
        BigEndian.set(out.size() - start, Integer.BYTES, start - Integer.BYTES, out);
      }
    }
  }

  private void separate(int column, ByteSink out) {
    if (column > 0) {
      out.writeByte(options.delimiter());
    }
  }

  /** Quotes or escapes the value written from {@code start} on, if a reader would mistake it. */
  private void protect(int start, boolean force, ByteSink out) {
    byte[] bytes = out.array();
    boolean needed =
        force || options.isCsv() && (spells(out, start, nullText) || endsData(out, start));
    for (int at = start; !needed && at < out.size(); at++) {
      needed = reserved[bytes[at] & 0xFF];
    }
    if (needed) {
      value.truncate(0);
      value.write(bytes, start, out.size() - start);
      out.truncate(start);
      if (options.isCsv()) {
        writeQuoted(out);
      } else {
        writeEscaped(out);
      }
    }
  }

  private boolean endsData(ByteSink out, int start) {
    return formats.length == 1 && spells(out, start, END_MARKER);
  }

  private static boolean spells(ByteSink out, int start, byte[] word) {
    return Arrays.equals(out.array(), start, out.size(), word, 0, word.length);
  }

  private void writeQuoted(ByteSink out) {
    out.writeByte(options.quote());
    for (int at = 0; at < value.size(); at++) {
      byte character = value.array()[at];
      if (character == options.quote() || character == options.escape()) {
        out.writeByte(options.escape());
      }
      out.writeByte(character);
    }
    out.writeByte(options.quote());
  }

  private void writeEscaped(ByteSink out) {
    for (int at = 0; at < value.size(); at++) {
      int character = value.array()[at] & 0xFF;
      if (reserved[character]) {
        int control = LineFields.ESCAPED_CONTROLS.indexOf(character);
        out.writeByte('\\');
        out.writeByte(control < 0 ? character : LineFields.ESCAPE_LETTERS.charAt(control));
      } else {
        out.writeByte(character);
      }
    }
  }
}
