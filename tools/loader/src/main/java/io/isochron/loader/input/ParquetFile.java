package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Parquet file whose footer is sound, and whose columns are matched with the table's. */
final class ParquetFile {
  /** It warns of what the format lets a reader pass over. A logger that is not held is reset. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.OFF);
  }

  /** A column of the file, and the table's that it is loaded into. */
  record Column(ColumnSchema stored, Field field) {}

  final Source source;
  final Dialect dialect;
  final ParquetOrigin origin;
  final List<Column> columns = new ArrayList<>();
  private final List<String> names;
  private final List<RowGroup> groups;
  private final FolderColumns folders;

  ParquetFile(Source source, TableColumns table, Dialect dialect, Consumer<String> notes) {
    this.source = source;
    this.dialect = dialect;
    try (ParquetFileReader file = open(source)) {
      FileMetaData footer = file.getFileMetaData();
      groups = footer.rowGroups();
      origin = new ParquetOrigin(footer);
      FileSchema schema = file.getFileSchema();
      names = schema.getRootNode().children().stream().map(SchemaNode::name).toList();
      List<@Nullable Field> fields = fields(table);
      for (int i = 0; i < fields.size(); i++) {
        Field field = fields.get(i);
        if (field != null) {
          columns.add(new Column(flat(schema, i), field));
        }
      }
      ArrowTypes.requireNoDuration(source, footer, fields, dialect.asWritten());
      ParquetExtents.requireWhole(
          source, footer, columns.stream().map(it -> it.stored.columnIndex()).toList());
      requireCodecs();
      folders = new FolderColumns(source, table, TableColumns.names(fields), dialect, notes);
    } catch (IOException | RuntimeException e) {
      throw failure(source, e);
    }
  }

  /** The library reports a damaged file, or a codec that it lacks, by unchecked exceptions too. */
  static ParquetFileReader open(Source source) {
    try {
      return ParquetFileReader.open(InputFile.of(source.path()));
    } catch (IOException | RuntimeException e) {
      throw source.unreadable(e);
    }
  }

  static IsochronException failure(Source source, Exception cause) {
    return cause instanceof IsochronException own ? own : source.unreadable(cause);
  }

  private List<@Nullable Field> fields(TableColumns table) {
    if (!dialect.columns().isEmpty() && dialect.columns().size() != names.size()) {
      throw SqlState.BAD_COPY_FORMAT.error(
          source.name() + " has the columns " + names + "; --columns must name as many");
    }
    return table.resolve(
        dialect.columns().isEmpty() ? names : dialect.columns(),
        (name, problem) -> SqlState.BAD_COPY_FORMAT.error(source.at("schema", name, problem)));
  }

  private ColumnSchema flat(FileSchema schema, int place) {
    if (schema.getRootNode().children().get(place) instanceof SchemaNode.PrimitiveNode leaf
        && leaf.maxRepetitionLevel() == 0) {
      return schema.getColumn(leaf.columnIndex());
    }
    throw SqlState.NOT_SUPPORTED.error(
        source.at(
            "schema",
            names.get(place),
            "lists, maps and structs are not read; write it as text, such as {1,2} for an array, or as JSON, or leave it out with - in --columns"));
  }

  private void requireCodecs() {
    for (RowGroup group : groups) {
      for (Column column : columns) {
        CompressionCodec codec =
            group.columns().get(column.stored.columnIndex()).metaData().codec();
        if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
          throw SqlState.NOT_SUPPORTED.error(
              "%s is compressed with %s; write it with zstd, Snappy, LZ4 or gzip"
                  .formatted(source.name(), codec));
        }
      }
    }
  }

  ColumnProjection projection(List<Column> wanted) {
    return wanted.size() == names.size()
        ? ColumnProjection.all()
        : ColumnProjection.columns(
            wanted.stream().map(it -> it.stored.name()).toArray(String[]::new));
  }

  /** Up to about {@code wanted} pieces, and at least one. If {@code tidy}, all go row by row. */
  List<Piece> pieces(Notation notation, boolean tidy, int wanted) {
    List<FolderColumns.Column> added = folders.packed();
    List<ParquetPiece.Column> direct = tidy || !lieInOrder() ? null : directColumns();
    List<Piece> pieces = new ArrayList<>();
    int count = Math.clamp(groups.size(), 1, wanted);
    long first = 0;
    for (int i = 0; i < count; i++) {
      int from = groups.size() * i / count;
      int to = groups.size() * (i + 1) / count;
      long rows = groups.subList(from, to).stream().mapToLong(RowGroup::numRows).sum();
      ParquetRows.Range range = new ParquetRows.Range(first, rows, source.size() / count);
      if (rows > 0 && direct != null && added != null) {
        RowGroupPredicate within =
            RowGroupPredicate.byteRange(
                startOf(from), to == groups.size() ? source.size() : startOf(to));
        Piece.Form form = Piece.Form.packed(folders.columns());
        pieces.add(
            new ParquetPiece(source, form, direct, added, within, rows, range.bytes(), first == 0));
      } else if (rows > 0 || first == 0 && i == count - 1) {
        pieces.add(folders.piece(progress -> new ParquetRows(this, notation, range, progress)));
      }
      first += rows;
    }
    return pieces;
  }

  /** Null unless each column that is loaded can be read whole. */
  private @Nullable List<ParquetPiece.Column> directColumns() {
    if (names.stream().distinct().count() < names.size()) {
      return null;
    }
    List<ParquetPiece.Column> direct = new ArrayList<>();
    for (Column column : columns) {
      ParquetVectors vectors = ParquetVectors.of(column.stored, origin, column.field, dialect);
      if (vectors == null) {
        return null;
      }
      direct.add(new ParquetPiece.Column(column.stored.name(), column.field.type(), vectors));
    }
    return direct;
  }

  /** The library picks row groups by where they lie. */
  private boolean lieInOrder() {
    return IntStream.range(1, groups.size()).allMatch(i -> startOf(i - 1) < startOf(i));
  }

  private long startOf(int group) {
    return groups.get(group).columns().getFirst().chunkStartOffset();
  }

  /** Makes a pass over the strings that are loaded as numbers or intervals. */
  void survey(Notation.Cell sink) {
    List<Column> strings =
        columns.stream()
            .filter(it -> it.stored.type() == PhysicalType.BYTE_ARRAY)
            .filter(it -> !ParquetColumn.isDecimal(it.stored))
            .filter(
                it ->
                    TableColumns.isNumber(it.field)
                        || it.field.type().scalar().kind() == DataType.Kind.INTERVAL)
            .toList();
    if (strings.isEmpty()) {
      return;
    }
    try (ParquetFileReader file = open(source);
        RowReader rows = file.buildRowReader().projection(projection(strings)).build()) {
      for (long row = 1; rows.hasNext(); row++) {
        rows.next();
        long place = row;
        for (int i = 0; i < strings.size(); i++) {
          Field field = strings.get(i).field;
          if (!rows.isNull(i)) {
            sink.accept(
                field,
                Cells.strip(new String(rows.getBinary(i), UTF_8)),
                () -> source.at("row " + place, field.name()));
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      throw failure(source, e);
    }
  }
}
