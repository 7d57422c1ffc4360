package io.isochron.loader.input;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some row groups of a Parquet file. Its columns are matched with the table's by name. */
final class ParquetRows implements Rows {
  /** Rows from {@code first}, counted from 0, which take about {@code bytes} in the file. */
  private record Range(long first, long rows, long bytes) {}

  private final Source source;
  private final Range range;
  private final LongConsumer progress;
  private final ParquetFileReader file;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final ColumnProjection projection;
  private final @Nullable String[] values;
  private @Nullable RowReader reader;
  private long read;
  private long reported;

  private ParquetRows(
      Source source,
      Dialect dialect,
      Notation notation,
      List<@Nullable Field> fields,
      Range range,
      LongConsumer progress) {
    this.source = source;
    this.range = range;
    this.progress = progress;
    values = new String[TableColumns.names(fields).size()];
    file = open(source);
    ParquetOrigin origin = new ParquetOrigin(file.getFileMetaData());
    List<String> names = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      if (field != null) {
        ColumnSchema stored = file.getFileSchema().getColumns().get(i);
        columns.add(
            new ParquetColumn(
                stored, origin, field, dialect, notation, () -> source.at(place(), field.name())));
        names.add(stored.name());
      }
    }
    projection =
        names.size() == fields.size()
            ? ColumnProjection.all()
            : ColumnProjection.columns(names.toArray(String[]::new));
  }

  /** The library reports a damaged file, or a codec that it lacks, by unchecked exceptions too. */
  private static ParquetFileReader open(Source source) {
    try {
      return ParquetFileReader.open(InputFile.of(source.path()));
    } catch (IOException | RuntimeException e) {
      throw source.unreadable(e);
    }
  }

  /** Up to about {@code wanted} pieces, and at least one. If {@code tidy}, all go row by row. */
  static List<Piece> pieces(
      Source source,
      TableColumns table,
      Dialect dialect,
      Notation notation,
      boolean tidy,
      int wanted) {
    List<@Nullable Field> fields;
    List<RowGroup> groups;
    List<ParquetPiece.Column> direct;
    try (ParquetFileReader file = open(source)) {
      fields = fields(source, file, table, dialect);
      groups = file.getFileMetaData().rowGroups();
      direct = tidy || !lieInOrder(groups) ? null : directColumns(file, fields, dialect);
      ArrowTypes.requireNoDuration(source, file.getFileMetaData(), fields, dialect.asWritten());
    } catch (IOException | RuntimeException e) {
      throw failure(source, e);
    }
    requireCodecs(source, groups);
    List<Piece> pieces = new ArrayList<>();
    int count = Math.clamp(groups.size(), 1, wanted);
    long first = 0;
    for (int i = 0; i < count; i++) {
      int from = groups.size() * i / count;
      int to = groups.size() * (i + 1) / count;
      long rows = groups.subList(from, to).stream().mapToLong(RowGroup::numRows).sum();
      Range range = new Range(first, rows, source.size() / count);
      if (rows > 0 && direct != null) {
        RowGroupPredicate within =
            RowGroupPredicate.byteRange(
                startOf(groups.get(from)),
                to == groups.size() ? source.size() : startOf(groups.get(to)));
        Piece.Form form = Piece.Form.packed(TableColumns.names(fields));
        pieces.add(new ParquetPiece(source, form, direct, within, rows, range.bytes, first == 0));
      } else if (rows > 0 || first == 0 && i == count - 1) {
        pieces.add(
            new RowPiece(
                source,
                Piece.Form.text(TableColumns.names(fields)),
                progress -> new ParquetRows(source, dialect, notation, fields, range, progress)));
      }
      first += rows;
    }
    return pieces;
  }

  /** Null unless each column that is loaded can be read whole. */
  private static @Nullable List<ParquetPiece.Column> directColumns(
      ParquetFileReader file, List<@Nullable Field> fields, Dialect dialect) {
    ParquetOrigin origin = new ParquetOrigin(file.getFileMetaData());
    List<ColumnSchema> stored = file.getFileSchema().getColumns();
    if (stored.stream().map(ColumnSchema::name).distinct().count() < stored.size()) {
      return null;
    }

    List<ParquetPiece.Column> columns = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      if (field != null) {
        ParquetVectors vectors = ParquetVectors.of(stored.get(i), origin, field, dialect);
        if (vectors == null) {
          return null;
        }
        columns.add(new ParquetPiece.Column(stored.get(i).name(), field.type(), vectors));
      }
    }
    return columns;
  }

  /** The library picks row groups by where they lie. */
  private static boolean lieInOrder(List<RowGroup> groups) {
    return IntStream.range(1, groups.size())
        .allMatch(i -> startOf(groups.get(i - 1)) < startOf(groups.get(i)));
  }

  private static long startOf(RowGroup group) {
    ColumnMetaData first = group.columns().getFirst().metaData();
    Long dictionary = first.dictionaryPageOffset();
    return dictionary == null || dictionary <= 0
        ? first.dataPageOffset()
        : Math.min(dictionary, first.dataPageOffset());
  }

  private static void requireCodecs(Source source, List<RowGroup> groups) {
    for (RowGroup group : groups) {
      for (ColumnChunk chunk : group.columns()) {
        CompressionCodec codec = chunk.metaData().codec();
        if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
          throw SqlState.NOT_SUPPORTED.error(
              "%s is compressed with %s; write it with zstd, Snappy, LZ4 or gzip"
                  .formatted(source.name(), codec));
        }
      }
    }
  }

  private static List<@Nullable Field> fields(
      Source source, ParquetFileReader file, TableColumns table, Dialect dialect) {
    if (!file.getFileSchema().isFlatSchema()) {
      throw SqlState.NOT_SUPPORTED.error(
          source.name()
              + " has lists, maps or structs; write each as text, such as {1,2} for an array, or as JSON");
    }
    List<String> names =
        file.getFileSchema().getColumns().stream().map(ColumnSchema::name).toList();
    if (!dialect.columns().isEmpty() && dialect.columns().size() != names.size()) {
      throw SqlState.BAD_COPY_FORMAT.error(
          source.name() + " has the columns " + names + "; --columns must name as many");
    }
    return table.resolve(
        dialect.columns().isEmpty() ? names : dialect.columns(),
        (name, problem) -> SqlState.BAD_COPY_FORMAT.error(source.at("schema", name, problem)));
  }

  @Override
  public @Nullable String @Nullable [] next() {
    try {
      RowReader row = advance();
      for (int i = 0; row != null && i < values.length; i++) {
        values[i] = row.isNull(i) ? null : value(row, i, columns.get(i));
      }
      return row == null ? null : values;
    } catch (IOException | RuntimeException e) {
      throw failure(source, e);
    }
  }

  @Override
  public boolean writeNext(ByteSink out) {
    try {
      RowReader row = advance();
      for (int i = 0; row != null && i < values.length; i++) {
        if (row.isNull(i)) {
          RowPiece.write(null, out);
        } else if (!columns.get(i).writeIfUsual(row, i, out)) {
          RowPiece.write(value(row, i, columns.get(i)), out);
        }
        out.writeByte(i == values.length - 1 ? '\n' : '\t');
      }
      return row != null;
    } catch (IOException | RuntimeException e) {
      throw failure(source, e);
    }
  }

  private static IsochronException failure(Source source, Exception cause) {
    return cause instanceof IsochronException own ? own : source.unreadable(cause);
  }

  /** The reader at the next row, or null after the last. */
  private @Nullable RowReader advance() throws IOException {
    if (read == range.rows) {
      return null;
    }
    if (reader == null) {
      reader =
          file.buildRowReader().projection(projection).skip(range.first).head(range.rows).build();
    }
    if (!reader.hasNext()) {
      throw new IOException("it has fewer rows than its footer says");
    }
    reader.next();
    read++;
    if (read % 4096 == 0 || read == range.rows) {
      long due = (long) ((double) range.bytes * read / range.rows);
      progress.accept(due - reported);
      reported = due;
    }
    return reader;
  }

  private @Nullable String value(RowReader row, int index, ParquetColumn column) {
    try {
      return column.text(row, index);
    } catch (IsochronException e) {
      if (e.state() == SqlState.BAD_COPY_FORMAT) {
        throw e; // From the notation, and so with its own place.
      }
      throw e.state().error(source.at(place(), column.name(), e.getMessage()), e);
    }
  }

  @Override
  public String place() {
    return "row " + (range.first + read);
  }

  @Override
  public long digest() {
    return range.first == 0 ? source.digest() : 0;
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }
}
