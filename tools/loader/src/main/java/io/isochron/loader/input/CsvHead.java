package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works out a CSV file's layout from its first records, by what fits the table. */
final class CsvHead {
  static final String DELIMITERS = ",;\t|";
  private static final int MOST_TITLE_RECORDS = 50;
  private static final int SAMPLE_ROWS = 5;
  private static final String VALUE =
      "(?is)[-+(\\p{Sc}\\h.,]*\\d.*|.*\\d{4}.*|.*\\d[-/:.]\\d.*|\\\\x.*|[-{}\\p{XDigit}]{32,}|nan|[-+]?inf(?:inity)?|epoch";

  /**
   * The first records under one delimiter.
   *
   * @param start the header, or the first row of a file that has none
   * @param fit greater for the likelier delimiter; 0 if this one cannot be right
   */
  private record Reading(
      char delimiter,
      List<Cells> records,
      int start,
      int fit,
      @Nullable IsochronException failure) {}

  private final Source source;
  private final TableColumns table;
  private final Dialect dialect;
  private final Consumer<String> notes;
  private final boolean namesInFile;

  CsvHead(Source source, TableColumns table, Dialect dialect, Consumer<String> notes) {
    this.source = source;
    this.table = table;
    this.dialect = dialect;
    this.notes = notes;
    namesInFile = dialect.header() && dialect.columns().isEmpty();
  }

  /** Null if the file has nothing but blank lines. */
  @Nullable CsvLayout layout() {
    String delimiters = dialect.delimiter() == null ? DELIMITERS : dialect.delimiter().toString();
    Reading best = read(delimiters.charAt(0));
    for (int i = 1; i < delimiters.length() && !isPerfect(best); i++) {
      Reading other = read(delimiters.charAt(i));
      best = other.fit > best.fit ? other : best;
    }
    if (best.fit == 0 && best.failure != null) {
      throw best.failure;
    }
    if (best.fit > 0 && !namesInFile && width() > 1) {
      best = onlyOneThatFits(best, delimiters.substring(delimiters.indexOf(best.delimiter) + 1));
    }
    return best.records.isEmpty() ? null : layout(best);
  }

  /** Without names to go by, the first line may have the right width under several delimiters. */
  private Reading onlyOneThatFits(Reading first, String others) {
    List<Reading> fitting = new ArrayList<>(List.of(first));
    for (int next = 0; next < others.length(); next++) {
      char delimiter = others.charAt(next);
      if (String.join("", first.records.getFirst().values()).indexOf(delimiter) >= 0) {
        Reading other = read(delimiter);
        if (other.fit > 0) {
          fitting.add(other);
        }
      }
    }
    if (fitting.size() == 1) {
      return first;
    }
    DelimiterTrial trial =
        new DelimiterTrial(
            dialect.columns().isEmpty()
                ? new ArrayList<>(table.fields())
                : namedFields(first.records.getFirst()));
    List<Reading> passing = fitting.stream().filter(it -> trial.passes(rows(it))).toList();
    if (passing.size() != 1) {
      throw error(
          first.records.getFirst(),
          "",
          "its cells may end at %s; say which with --delimiter"
              .formatted(
                  fitting.stream()
                      .map(it -> it.delimiter == '\t' ? "a tab" : "'" + it.delimiter + "'")
                      .collect(Collectors.joining(" or "))));
    }
    return passing.getFirst();
  }

  private List<Cells> rows(Reading reading) {
    return reading.records.subList(
        reading.start + (dialect.header() ? 1 : 0), reading.records.size());
  }

  private List<@Nullable Field> namedFields(Cells first) {
    return table.resolve(dialect.columns(), (name, problem) -> error(first, name, problem));
  }

  private boolean isPerfect(Reading reading) {
    return namesInFile
        ? reading.fit > 1 && reading.fit == reading.records.get(reading.start).filled()
        : reading.fit > 0;
  }

  private Reading read(char delimiter) {
    List<Cells> records = new ArrayList<>();
    Reading best = new Reading(delimiter, records, 0, 0, null);
    try (FileChannel file = FileChannel.open(source.path());
        InputStream content = source.decompress(file)) {
      CsvRecords reader =
          new CsvRecords(source, content, dialect, delimiter, dialect.skip(), false);
      for (Cells cells = reader.next(); cells != null; cells = reader.next()) {
        if (cells.filled() == 0
            && (namesInFile
                ? best.fit == 0
                : cells.quoted().isEmpty() && cells.size() != width())) {
          continue;
        }
        records.add(cells);
        int fit =
            isPerfect(best)
                ? 0
                : namesInFile
                    ? known(cells)
                    : records.size() == 1 && fits(cells, delimiter) ? 1 : 0;
        best =
            fit > best.fit ? new Reading(delimiter, records, records.size() - 1, fit, null) : best;
        for (int i = 0;
            best.fit == 0
                && records.size() == 1
                && i < cells.size()
                && cells.get(i).indexOf(0) >= 0;
            i++) {
          reader.requireDecoded(cells, i, String.valueOf(i + 1));
        }
        if (records.size()
            > (isPerfect(best) || !namesInFile ? best.start + SAMPLE_ROWS : MOST_TITLE_RECORDS)) {
          break;
        }
      }
      return best;
    } catch (IOException e) {
      throw source.unreadable(e);
    } catch (IsochronException e) {
      // Under the right delimiter, the pass over the rows will come upon it again.
      return new Reading(delimiter, records, best.start, best.fit, e);
    }
  }

  private int known(Cells cells) {
    Set<String> named = new HashSet<>();
    for (String name : cells.values()) {
      Field field = table.find(name);
      if (field != null) {
        named.add(field.name());
      }
    }
    return named.size();
  }

  private int width() {
    return dialect.columns().isEmpty() ? table.fields().size() : dialect.columns().size();
  }

  private boolean fits(Cells cells, char delimiter) {
    return cells.size() == width()
        || cells.size() == width() + 1 && (width() > 1 || delimiter == ',');
  }

  private CsvLayout layout(Reading reading) {
    Cells first = reading.records.get(reading.start);
    List<@Nullable Field> fields = fields(reading, first);
    List<Cells> rows = rows(reading);
    boolean hasNullRows =
        dialect.asWritten() && table.takesNullRows() && fields.containsAll(table.fields());
    boolean padded = false;
    boolean quotesAll = !rows.isEmpty();
    boolean anyTyped = false;
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      boolean typed = field != null && !TableColumns.isText(field);
      anyTyped |= typed;
      boolean keepsBlanks =
          dialect.asWritten() && field != null && field.type().equals(DataType.JSON);
      padded |=
          namesInFile && field != null && first.isPadded(i) && !field.name().equals(first.get(i));
      for (Cells row : rows) {
        padded |= typed && !keepsBlanks && i < row.size() && row.isPadded(i) && row.filled() > 0;
        quotesAll &= row.quoted().get(i) || row.filled() == 0 && !hasNullRows;
      }
    }
    if (padded && dialect.trim() == null) {
      notes.accept(
          source.name()
              + ": its cells are padded, so blanks around unquoted text are dropped; --no-trim keeps them");
    }
    return new CsvLayout(
        reading.delimiter,
        dialect.header() ? lineAfter(first) : first.line(),
        fields,
        dialect.header() ? first.values() : List.of(),
        Objects.requireNonNullElse(dialect.trim(), padded),
        quotesAll && anyTyped,
        hasNullRows);
  }

  private static long lineAfter(Cells cells) {
    return cells.line() + (String.join(",", cells.values()) + ".").lines().count();
  }

  private List<@Nullable Field> fields(Reading reading, Cells first) {
    if (reading.fit == 0) {
      throw error(
          first,
          "",
          namesInFile
              ? "no line names the columns of \"%s\"; if the file has no header use --no-header, else name its columns with --columns or its separator with --delimiter"
                  .formatted(table.table())
              : "there are %d cells for %d columns; name the file's columns with --columns or its separator with --delimiter, or pass over a title with --skip"
                  .formatted(first.size(), width()));
    }
    if (namesInFile) {
      passOver(reading.records.subList(0, reading.start), first);
      return table.resolve(first.values(), (name, problem) -> error(first, name, problem));
    }
    if (!dialect.header() && first.size() > 1 && known(first) == first.size()) {
      throw error(
          first,
          "",
          "this is a header; leave out --no-header, or pass over it with --skip " + first.line());
    }
    if (!dialect.columns().isEmpty()) {
      List<@Nullable Field> named = namedFields(first);
      if (dialect.header() && !isHeader(first, named)) {
        throw error(
            first,
            "",
            "this may be a row or a header; use --no-header if it is a row, and --no-header --skip %d if not"
                .formatted(lineAfter(first) - 1));
      }
      return named;
    }
    return new ArrayList<>(table.fields());
  }

  /**
   * Under {@code --columns} a header may have any names. It shows by naming all the columns, or by
   * words where numbers or dates belong.
   */
  private boolean isHeader(Cells cells, List<@Nullable Field> fields) {
    boolean words = false;
    int named = 0;
    for (int i = 0; i < Math.min(cells.size(), fields.size()); i++) {
      Field field = fields.get(i);
      String cell = Cells.strip(cells.get(i));
      if (field != null && mayBeValue(cell, field)) {
        return false;
      }
      named += field != null && table.find(cell) != null ? 1 : 0;
      words |=
          field != null
              && !TableColumns.isText(field)
              && field.type().kind() != DataType.Kind.BYTEA
              && !cell.isEmpty()
              && !cell.equals(dialect.nullText())
              && !CsvRows.isLikeNull(cell);
    }
    return words || named == TableColumns.names(fields).size();
  }

  /** Whether a cell looks like a value of a column that is not text, even if it is a bad one. */
  private static boolean mayBeValue(String cell, Field field) {
    return switch (field.type().kind()) {
      case TEXT, VARCHAR -> false;
      case JSON, JSONB, ARRAY -> cell.matches("(?s)[-\\d{\\[\"].*|true|false|null");
      case BOOLEAN -> cell.matches("(?i)[01tfyn]|true|false|yes|no|on|off");
      default -> cell.matches(VALUE);
    };
  }

  /** What stands above the header must be too sparse to be a row, and begin with no value. */
  private void passOver(List<Cells> title, Cells header) {
    Field leading = table.find(header.get(0));
    for (Cells cells : title) {
      if (cells.filled() > 1 && 2 * cells.filled() > header.filled()
          || header.size() == 1 && !cells.get(0).startsWith("sep=")
          || cells.size() == header.size()
              && leading != null
              && TableColumns.isNumber(leading)
              && Cells.strip(cells.get(0)).matches("-?[\\d.]+")) {
        throw error(
            cells,
            "",
            "this may be a row, but it is above the header on line %d; to leave it out use --skip %d"
                .formatted(header.line(), header.line() - 1));
      }
    }
    if (!title.isEmpty()) {
      notes.accept(
          source.name()
              + ": the header is on line "
              + header.line()
              + ", and what is above it is left out");
    }
  }

  private IsochronException error(Cells cells, String column, String problem) {
    return SqlState.BAD_COPY_FORMAT.error(source.at("line " + cells.line(), column, problem));
  }

  /** Where a line of UTF-8 content begins, after any byte-order mark. Closes nothing. */
  static long offsetOfLine(InputStream content, long line) throws IOException {
    BufferedInputStream in = new BufferedInputStream(content);
    if (line == 1) {
      return Arrays.equals(in.readNBytes(3), "\uFEFF".getBytes(UTF_8)) ? 3 : 0;
    }
    long offset = 0;
    long at = 1;
    for (int previous = 0, next = in.read();
        next >= 0;
        previous = next, next = in.read(), offset++) {
      at += previous == '\n' || previous == '\r' && next != '\n' ? 1 : 0;
      if (at == line) {
        break;
      }
    }
    return offset;
  }
}
