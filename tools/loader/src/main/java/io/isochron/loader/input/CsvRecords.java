package io.isochron.loader.input;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.loader.input.Dialect.Quotes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of a CSV file, as they are written. */
final class CsvRecords {
  /** Stands for bytes that the encoding does not have. Decoded text has no surrogate on its own. */
  private static final char UNDECODED = '\uDC80';

  /** For the same reason, no cell begins with this. */
  private static final char NO_QUOTE = '\uDC82';

  private static final int MOST_RECORD_CHARACTERS = 32 << 20;
  private static final int MOST_CELLS = 16_384;

  private final Source source;
  private final Dialect dialect;
  private final long skipped;
  private final Collector collector = new Collector();
  private final Iterator<Cells> records;

  /** Begins after {@code skipped} lines. The caller closes the content. */
  CsvRecords(
      Source source,
      InputStream content,
      Dialect dialect,
      char delimiter,
      long skipped,
      boolean emptyLineIsRow) {
    this.source = source;
    this.dialect = dialect;
    this.skipped = skipped;
    BufferedReader text =
        new BufferedReader(
            new InputStreamReader(
                content,
                dialect
                    .encoding()
                    .newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .onUnmappableCharacter(CodingErrorAction.REPLACE)
                    .replaceWith(String.valueOf(UNDECODED))));
    try {
      text.mark(1);
      if (text.read() != '\uFEFF') {
        text.reset();
      }
      for (long line = 0; line < skipped && text.readLine() != null; line++) {}
    } catch (IOException e) {
      throw source.unreadable(e);
    }
    records =
        CsvReader.builder()
            .skipEmptyLines(!emptyLineIsRow)
            .fieldSeparator(delimiter)
            .quoteCharacter(dialect.quotes() == Quotes.NONE ? NO_QUOTE : '"')
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .trimWhitespacesAroundQuotes(true)
            .allowUnclosedQuote(false)
            .maxBufferSize(MOST_RECORD_CHARACTERS)
            .build(
                collector,
                dialect.quotes() == Quotes.BACKSLASH ? new BackslashQuotes(text, delimiter) : text)
            .iterator();
  }

  /** The next record, or null after the last. */
  @Nullable Cells next() {
    try {
      return records.hasNext() ? beforeDosEnd(records.next()) : null;
    } catch (UncheckedIOException e) {
      throw source.unreadable(requireNonNull(e.getCause()));
    } catch (CsvParseException e) {
      throw switch (e.getCause()) {
        case IsochronException known -> known;
        case null, default ->
            collector.error(
                "the quotes do not pair up; close the cell with a quote, and double any quote inside it, or use --quotes backslash if those are written \\\", or --quotes none if no cell is quoted");
      };
    }
  }

  /** Drops the Ctrl-Z with which the file ends, and the record if it has nothing else. */
  private @Nullable Cells beforeDosEnd(Cells record) {
    int last = record.size() - 1;
    String cell = record.get(last);
    int end = cell.length();
    while (end > 0 && cell.charAt(end - 1) == Cells.DOS_END) {
      end--;
    }
    if (end == cell.length()
        || record.quoted().get(last)
        || dialect.asWritten()
        || records.hasNext()) {
      return record;
    }
    record.values().set(last, cell.substring(0, end));
    return last == 0 && end == 0 ? null : record;
  }

  private static boolean hasAlone(String value, char surrogate) {
    for (int at = value.indexOf(surrogate); at >= 0; at = value.indexOf(surrogate, at + 1)) {
      if (at == 0 || !Character.isHighSurrogate(value.charAt(at - 1))) {
        return true;
      }
    }
    return false;
  }

  /** Refuses a cell with bytes that are not of the encoding, or with an unknown escape. */
  void requireDecoded(Cells cells, int index, String column) {
    String value = cells.get(index);
    if (hasAlone(value, UNDECODED)) {
      throw undecoded(cells.line(), column);
    }
    if (dialect.quotes() == Quotes.BACKSLASH && hasAlone(value, BackslashQuotes.UNKNOWN_ESCAPE)) {
      throw SqlState.BAD_COPY_FORMAT.error(
          source.at(
              "line " + cells.line(),
              column,
              "in quotes, a backslash may only stand before a quote, a backslash or a line break; double it if it is text"));
    }
    if (value.indexOf(0) >= 0) {
      throw SqlState.INVALID_UTF8.error(
          source.at(
              "line " + cells.line(),
              column,
              "there is a zero byte, which text cannot hold; if the file is in UTF-16, use --encoding utf-16 or --encoding utf-16le"));
    }
  }

  private IsochronException undecoded(long line, String column) {
    return SqlState.INVALID_UTF8.error(
        source.at(
            "line " + line,
            column,
            "the bytes are not text in %s; name the file's encoding, such as --encoding windows-1252 or --encoding utf-16"
                .formatted(dialect.encoding())));
  }

  private final class Collector extends AbstractBaseCsvCallbackHandler<Cells> {
    private List<String> values = new ArrayList<>();
    private BitSet quotes = new BitSet();
    private long characters;

    @Override
    protected void handleBegin(long line) {
      values = new ArrayList<>(values.size());
      quotes = new BitSet();
      characters = 0;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
      characters += length;
      if (characters > MOST_RECORD_CHARACTERS || index == MOST_CELLS) {
        throw error("the row is too long; check that the file is CSV");
      }
      values.add(new String(buffer, offset, length));
      quotes.set(index, quoted);
    }

    @Override
    protected void handleEmpty() {
      values.add("");
    }

    @Override
    protected Cells buildRecord() {
      return new Cells(skipped + getStartingLineNumber(), values, quotes);
    }

    IsochronException error(String problem) {
      return SqlState.BAD_COPY_FORMAT.error(
          source.at(
              "line " + (skipped + getStartingLineNumber()),
              String.valueOf(values.size() + 1),
              problem));
    }
  }
}
