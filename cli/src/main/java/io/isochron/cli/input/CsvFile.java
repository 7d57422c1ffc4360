package io.isochron.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.cli.input.Dialect.DateOrder;
import io.isochron.cli.input.Dialect.DecimalMark;
import io.isochron.cli.wire.WireConnection.Field;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A CSV file whose layout is known. One thread at a time. */
final class CsvFile {
  final Source source;
  final Dialect dialect;
  final CsvLayout layout;
  private final Consumer<String> notes;

  // What the values that can be read in only one way have shown, once the file has been surveyed.
  private final Set<DecimalMark> marks = new HashSet<>();
  private final Map<Field, Set<DateOrder>> orders = new HashMap<>();
  private boolean surveyed;

  CsvFile(Source source, Dialect dialect, CsvLayout layout, Consumer<String> notes) {
    this.source = source;
    this.dialect = dialect;
    this.layout = layout;
    this.notes = notes;
  }

  /**
   * Up to {@code wanted} pieces. Unless told to tidy, it sends as it is a file that may be plain.
   */
  List<Piece> pieces(int wanted, boolean tidy) {
    List<String> columns = TableColumns.names(layout.fields());
    if (tidy || !mayBePlain()) {
      return List.of(
          new RowPiece(source, Piece.Form.text(columns), progress -> new CsvRows(this, progress)));
    }
    Map<String, String> options = new TreeMap<>();
    options.put("format", "csv");
    options.put("delimiter", String.valueOf(layout.delimiter()));
    options.put("end_marker", "false");
    options.put("strict", "true");
    if (dialect.emptyIsNull() == null ? layout.quotesAll() : dialect.emptyIsNull()) {
      options.put("quoted_empty", "false");
    }
    return PlainPiece.cut(source, layout, new Piece.Form(columns, options), wanted);
  }

  /** Whether a strict COPY reads each row as {@link CsvRows} would, or else refuses it. */
  private boolean mayBePlain() {
    return dialect.encoding().equals(UTF_8)
        && dialect.nullText() == null
        && !layout.trim()
        && !layout.fields().contains(null)
        && usualMark() == DecimalMark.POINT;
  }

  /** Where cells end in semicolons, that is often because numbers have commas. */
  private @Nullable DecimalMark usualMark() {
    return dialect.decimal() != null
        ? dialect.decimal()
        : layout.delimiter() == ';' ? null : DecimalMark.POINT;
  }

  /** The mark for a number such as 1,234 or 1.234, or null if nothing settles it. */
  @Nullable DecimalMark markFor(String number) {
    survey();
    if (marks.isEmpty() && number.indexOf('.') >= 0) {
      return usualMark();
    }
    return marks.size() == 1 ? marks.iterator().next() : null;
  }

  /**
   * The order for a date such as 03/04/2027, or null if the column's other dates do not settle it.
   */
  @Nullable DateOrder orderFor(Field column) {
    survey();
    Set<DateOrder> shown = orders.getOrDefault(column, Set.of());
    return shown.size() == 1 ? shown.iterator().next() : null;
  }

  CsvRecords records(Chunks chunks) {
    return new CsvRecords(
        source, chunks.asStream(), dialect, layout.delimiter(), layout.firstLine() - 1);
  }

  private void survey() {
    if (surveyed) {
      return;
    }
    surveyed = true;
    try (Chunks chunks = new Chunks(source, 0, _ -> {})) {
      CsvRecords records = records(chunks);
      for (Cells row = records.next(); row != null; row = records.next()) {
        for (int i = 0; i < Math.min(row.size(), layout.fields().size()); i++) {
          Field field = layout.fields().get(i);
          if (field != null) {
            witness(field, Cells.strip(row.get(i)));
          }
        }
      }
    }
    if (dialect.decimal() == null && marks.equals(Set.of(DecimalMark.COMMA))) {
      notes.accept(source.name() + ": its numbers show that the decimal mark is a comma");
    }
  }

  private void witness(Field field, String value) {
    switch (field.type().kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL, DOUBLE ->
          Numbers.markShown(value).ifPresent(marks::add);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          Dates.orderShown(value)
              .ifPresent(orders.computeIfAbsent(field, _ -> new HashSet<>())::add);
      default -> {}
    }
  }
}
