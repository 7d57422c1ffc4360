package io.isochron.pgvalues;

import static io.isochron.core.error.Invariants.invariant;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.BufferPool;
import io.isochron.core.schema.DataType;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * COPY FROM, in two steps so that one stream can be parsed on many cores: a {@link #splitter} cuts
 * the stream into segments, and {@link #parse} turns each into vectors. Thread-safe.
 */
public final class CopyReader {
  /**
   * For all streams, since one that lasts a fraction of a second would hardly use its own again.
   */
  private static final BufferPool<byte[]> SPARES =
      new BufferPool<>(Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64));

  final CopyOptions options;
  final CopyErrorContext context;
  final List<String> names;
  final boolean[] forceNull;

  /** Whether some text other than none stands for NULL or for a default. */
  final boolean hasMarkers;

  /** Tests turn this off, to show that the quick ways read what the general one does. */
  boolean takesShortcuts = true;

  private final List<DataType> types;
  private final @Nullable BlockReader blocks;
  private final ValueFormat[] formats;
  private final @Nullable PlainValues[] plainValues;
  private final boolean[] forceNotNull;
  private final byte[] nullText;
  private final byte @Nullable [] defaultText;
  private final Map<String, Vector> defaults;

  /**
   * A reader of one or more columns, in the order of the stream.
   *
   * @param table named in errors
   * @param defaults by name, one row with the default of each column that has one
   */
  public CopyReader(
      CopyOptions options,
      String table,
      List<String> names,
      List<DataType> types,
      Map<String, Vector> defaults,
      ZoneId zone) {
    invariant(!names.isEmpty() && names.size() == types.size(), "each column has a name and type");
    CopyOptions.refuse(
        !options.forceQuote().isEmpty(),
        SqlState.NOT_SUPPORTED,
        "COPY force quote only available using COPY TO");
    this.options = options;
    this.context = new CopyErrorContext(table);
    this.names = List.copyOf(names);
    this.types = List.copyOf(types);
    this.blocks = options.isPacked() ? new BlockReader(this.names, this.types, context) : null;
    this.formats = options.valueFormats(types, zone);
    this.plainValues = new PlainValues[formats.length];
    Arrays.setAll(
        plainValues,
        i -> formats[i] instanceof PlainValues plain && plain.hasPlainValues() ? plain : null);
    this.forceNull = CopyOptions.flags("FORCE_NULL", options.forceNull(), names);
    this.forceNotNull = CopyOptions.flags("FORCE_NOT_NULL", options.forceNotNull(), names);
    this.nullText = options.nullText().getBytes(UTF_8);
    this.defaultText = options.defaultText() == null ? null : options.defaultText().getBytes(UTF_8);
    this.defaults = defaults;
    this.hasMarkers = nullText.length > 0 || defaultText != null;
  }

  /** A splitter for one stream. It calls the sink in stream order, on the thread that feeds it. */
  public CopySplitter splitter(Consumer<Segment> sink) {
    return splitter(CopySplitter.SEGMENT_BYTES, sink);
  }

  CopySplitter splitter(int segmentBytes, Consumer<Segment> sink) {
    RowCutter cutter =
        options.isPacked()
            ? new BlockCutter(types, context)
            : options.isBinary()
                ? new TupleCutter(names.size(), context)
                : new LineCutter(options, this::checkHeader);
    return new CopySplitter(cutter, options, context, segmentBytes, SPARES, sink);
  }

  /**
   * Parses a segment, or throws the error of its first bad row, with the line and the column. The
   * segment cannot be used again.
   */
  public CopyRows parse(Segment segment) {
    return parse(segment, null);
  }

  /** As {@link #parse(Segment)}, but into the vectors of rows that are no longer needed, if any. */
  public CopyRows parse(Segment segment, @Nullable CopyRows spent) {
    int width = names.size();
    // Every field takes a byte, which bounds what a segment of empty lines makes us allocate.
    int capacity = Math.min(segment.lines, segment.byteSize() / width);
    Vector[] columns = new Vector[width];
    for (int column = 0; column < width; column++) {
      boolean fits =
          spent != null
              && spent.columns().length == width
              && (spent.columns()[column] instanceof BytesVector) == types.get(column).holdsBytes();
      columns[column] =
          fits ? requireNonNull(spent).columns()[column] : types.get(column).newVector(capacity);
      columns[column].truncate(0);
    }
    if (blocks != null) {
      return blocks.read(segment, columns);
    }

    int[] lines = new int[capacity];
    BitSet bad = new BitSet(0);
    Fields fields =
        options.isBinary() ? new TupleFields(segment, width) : new LineFields(segment, this);
    Cells cells = new Cells(fields);
    for (int done = 0; fields.position < segment.to; ) {
      int rows = beforeStrayMarker(fields, fields.next());
      for (int column = 0; column < width; column++) {
        rows = convert(fields, cells, rows, column, columns[column], bad);
      }
      if (fields.failure != null) {
        options.requireFewSkipped(bad.get(0, done + rows).cardinality());
        throw fields.failure;
      }
      System.arraycopy(fields.lines, 0, lines, done, rows);
      done += rows;
    }
    if (segment.bytes.length == CopySplitter.USUAL_BUFFER_BYTES) {
      SPARES.give(segment.bytes, segment.bytes.length);
    }
    CopyRows all = new CopyRows(columns, segment.firstLine(), lines, context, bad.cardinality());
    return bad.isEmpty()
        ? all
        : all.select(IntStream.range(0, all.rows()).filter(row -> !bad.get(row)).toArray());
  }

  /**
   * Returns how many rows were good, or have been marked as bad. Later columns stop there, so the
   * earliest error wins.
   */
  private int convert(Fields fields, Cells cells, int rows, int column, Vector out, BitSet bad) {
    boolean hasNullText = !options.isBinary() && !forceNotNull[column];
    // The text format's usual marker has a backslash, so it was met in decoding.
    if (hasNullText && nullText.length > 0 && (options.isCsv() || nullText[0] != '\\')) {
      markNulls(fields, rows, column);
    }
    cells.begin(column, rows, hasNullText && nullText.length == 0);
    PlainValues plain = takesShortcuts && defaultText == null ? plainValues[column] : null;
    int first = out.size();
    for (int cell = 0; cell < cells.count; cell++) {
      if (plain != null) {
        cell = plain.parsePlain(cells, cell, cells.count, out);
        if (cell == cells.count) {
          break;
        }
      }

      int row = cells.row(cell);
      int field = row * fields.columns + column;
      if (cells.isNull(fields.starts[field], fields.ends[field])) {
        out.appendNull();
        cells.addNull(first + cell);
        continue;
      }
      try {
        convert(fields, field, column, out);
      } catch (IsochronException error) {
        if (!skips(error)) {
          long line = fields.segment.firstLine() + fields.lines[row];
          String value = options.isBinary() ? null : fields.read(field, Utf8::excerpt);
          fields.failure = context.atColumn(error, line, names.get(column), value);
          return row;
        }
        out.truncate(first + cell);
        out.appendNull();
        bad.set(first + row);
      }
    }
    cells.finish(out, first);

    return rows;
  }

  private void convert(Fields fields, int field, int column, Vector out) {
    int from = fields.starts[field];
    if (isDefault(fields, field)) {
      out.append(requireNonNull(defaults.get(names.get(column))), 0);
    } else if (from >= 0) {
      if (options.strict()) {
        requireUnpadded(fields.segment.bytes, from, fields.ends[field], types.get(column));
      }
      formats[column].parse(fields.segment.bytes, from, fields.ends[field], out);
    } else {
      formats[column].parse(fields.decoded.array(), ~from, fields.ends[field], out);
    }
  }

  /** Blanks around such a value suggest that those around the file's text are padding too. */
  private static void requireUnpadded(byte[] bytes, int from, int to, DataType type) {
    boolean keepsBlanks =
        switch (type.kind()) {
          case TEXT, VARCHAR, CHAR, JSON, JSONB -> true;
          default -> false;
        };
    if (!keepsBlanks && from < to && (Ascii.isSpace(bytes[from]) || Ascii.isSpace(bytes[to - 1]))) {
      throw SqlState.INVALID_TEXT.error(
          Ascii.quoted(bytes, from, to) + " has blanks around it, which STRICT refuses");
    }
  }

  private void markNulls(Fields fields, int rows, int column) {
    for (int field = column; field < rows * fields.columns; field += fields.columns) {
      int from = fields.starts[field];
      if (from >= 0 && isNull(fields.segment.bytes, from, fields.ends[field])) {
        fields.setNull(field);
      }
    }
  }

  boolean isDefault(byte[] bytes, int from, int to) {
    return defaultText != null
        && Arrays.equals(bytes, from, to, defaultText, 0, defaultText.length);
  }

  private boolean isDefault(Fields fields, int field) {
    int from = fields.starts[field];
    return from >= 0
        ? isDefault(fields.segment.bytes, from, fields.ends[field])
        : from == Fields.DEFAULT;
  }

  /**
   * The rows before the first that asks for a default which is not there. PostgreSQL checks that
   * ahead of a row's values.
   */
  private int beforeStrayMarker(Fields fields, int rows) {
    for (int field = 0; defaultText != null && field < rows * fields.columns; field++) {
      String name = names.get(field % fields.columns);
      if (isDefault(fields, field) && !defaults.containsKey(name)) {
        int row = field / fields.columns;
        fields.failure =
            context.atLine(
                SqlState.BAD_COPY_FORMAT
                    .error("unexpected default marker in COPY data")
                    .with(
                        IsochronException.Field.DETAIL,
                        "Column \"" + name + "\" has no default value."),
                fields.segment.firstLine() + fields.lines[row]);
        return row;
      }
    }
    return rows;
  }

  /** As in PostgreSQL, only a value that does not fit its type lets a row be skipped. */
  private boolean skips(IsochronException error) {
    return options.rejectLimit() > 0 && error.state() != SqlState.INVALID_UTF8;
  }

  boolean isNull(byte[] bytes, int from, int to) {
    return to - from == nullText.length
        && Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
  }

  private void checkHeader(Segment header) {
    if (options.header() != CopyOptions.Header.MATCH) {
      return;
    }
    String text = Utf8.excerpt(header.bytes, header.from, header.to - header.ending.length);
    Fields fields = new LineFields(header, this);
    fields.next();
    if (fields.failure != null) {
      throw context.atLine(
          SqlState.BAD_COPY_FORMAT.error(
              "header line does not have the " + names.size() + " expected fields", fields.failure),
          header.firstLine(),
          text);
    }
    for (int column = 0; column < names.size(); column++) {
      String name = fields.read(column, Utf8::decode);
      if (!name.equals(names.get(column))) {
        throw context.atLine(
            SqlState.BAD_COPY_FORMAT.error(
                "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                    .formatted(column + 1, fields.read(column, Utf8::excerpt), names.get(column))),
            header.firstLine(),
            text);
      }
    }
  }
}
