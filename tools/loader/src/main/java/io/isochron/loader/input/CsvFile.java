package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.loader.input.Dialect.DecimalMark;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A CSV file whose layout is known. */
final class CsvFile {
  final Source source;
  final Dialect dialect;
  final CsvLayout layout;
  private final FolderColumns folders;

  CsvFile(Source source, Dialect dialect, CsvLayout layout, FolderColumns folders) {
    this.folders = folders;
    this.source = source;
    this.dialect = dialect;
    this.layout = layout;
  }

  /** The file as one piece, which is read cell by cell. */
  Piece tidied(Notation notation) {
    return folders.piece(progress -> new CsvRows(this, notation, progress));
  }

  /**
   * Up to {@code wanted} pieces, which are sent as they are.
   *
   * @param shown as for {@link CellWatch}
   */
  List<Piece> unread(int wanted, Set<String> shown) {
    Map<String, String> options = new TreeMap<>();
    options.put("format", "csv");
    options.put("delimiter", String.valueOf(layout.delimiter()));
    options.put("end_marker", "false");
    options.put("strict", "true");
    if (dialect.emptyIsNull() == null ? layout.quotesAll() : dialect.emptyIsNull()) {
      options.put("quoted_empty", "false");
    }
    Field first = requireNonNull(layout.fields().getFirst());
    if (!layout.hasNullRows() && !TableColumns.isText(first)) {
      // Its lines are not watched, and the label of a total may follow an empty cell.
      options.put("force_not_null", first.name());
    }
    Piece.Form form = new Piece.Form(TableColumns.names(layout.fields()), options);
    return PlainPiece.cut(this, shown, form, wanted);
  }

  /** Whether a strict COPY reads each row as {@link CsvRows} would, or else refuses it. */
  boolean mayBePlain() {
    return dialect.encoding().equals(UTF_8)
        && dialect.nullText() == null
        && (dialect.quotes() == null || dialect.quotes() == Dialect.Quotes.DOUBLED)
        && folders.isEmpty()
        && !layout.trim()
        && !layout.fields().contains(null)
        && pointIsUsual()
        && (dialect.asWritten() || LineStarts.canWatch(layout));
  }

  /** Many programs that write tabs or bars quote nothing, so a quote may be an inch or a ditto. */
  boolean quotesMayBeText() {
    return dialect.quotes() == null
        && (layout.delimiter() == '\t' || layout.delimiter() == '|')
        && layout.fields().size() > 1;
  }

  /** Where cells end in semicolons, that is often because numbers have commas. */
  boolean pointIsUsual() {
    return dialect.decimal() == null
        ? layout.delimiter() != ';'
        : dialect.decimal() == DecimalMark.POINT;
  }

  CsvRecords records(Chunks chunks) {
    return new CsvRecords(
        source,
        chunks.asStream(),
        dialect,
        layout.delimiter(),
        layout.firstLine() - 1,
        layout.emptyLineIsRow());
  }

  /** Makes a pass over the values that are not text. */
  void survey(Notation.Cell sink) {
    try (Chunks chunks = new Chunks(source, 0, _ -> {})) {
      CsvRecords records = records(chunks);
      for (Cells row = records.next(); row != null; row = records.next()) {
        long line = row.line();
        for (int i = 0; i < Math.min(row.size(), layout.fields().size()); i++) {
          Field field = layout.fields().get(i);
          if (field != null && !TableColumns.isText(field)) {
            sink.accept(
                field, Cells.strip(row.get(i)), () -> source.at("line " + line, field.name()));
          }
        }
      }
    }
  }
}
