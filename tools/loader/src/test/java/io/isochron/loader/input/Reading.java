package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/** What a table would get from a file: its rows as COPY text, in the table's column order. */
record Reading(String rows, long digest, int pieces, boolean tidied) {
  static final TableColumns TABLE =
      new TableColumns(
          "t",
          List.of(
              new Field("id", DataType.BIGINT),
              new Field("net_price", DataType.decimal(12, 3)),
              new Field("due", DataType.DATE),
              new Field("seen", DataType.TIMESTAMP),
              new Field("note", DataType.TEXT)));

  /** As a load does: unread if that works, and else cell by cell. */
  static Reading of(TableColumns table, List<Path> files, Dialect dialect) throws SQLException {
    try {
      return of(table, files, dialect, false);
    } catch (Piece.NotPlain e) {
      return of(table, files, dialect, true);
    }
  }

  static Reading of(Path file, Dialect dialect) throws SQLException {
    return of(TABLE, List.of(file), dialect);
  }

  static Reading of(Path file, Dialect dialect, boolean tidy) throws SQLException {
    return of(TABLE, List.of(file), dialect, tidy);
  }

  static Reading of(TableColumns table, List<Path> files, Dialect dialect, boolean tidy)
      throws SQLException {
    List<Source> sources = files.stream().map(file -> Source.of(file, new Scratch())).toList();
    List<Piece> pieces =
        new Inputs(sources, true, 8)
            .pieces(table, dialect, tidy, _ -> {}).stream().flatMap(List::stream).toList();
    ByteSink out = new ByteSink();
    long digest = 0;
    for (Piece piece : pieces) {
      List<String> names = piece.form().columns();
      List<Field> shown = table.fields().stream().filter(it -> names.contains(it.name())).toList();
      CopyWriter writer =
          new CopyWriter(
              CopyOptions.of(Map.of()),
              TableColumns.names(shown),
              shown.stream().map(Field::type).toList(),
              ZoneOffset.UTC);
      LocalCopy copy =
          new LocalCopy(
              "t",
              names.stream().map(name -> requireNonNull(table.find(name))).toList(),
              piece.form().options(),
              dialect.zone(),
              rows -> {
                Vector[] columns =
                    shown.stream()
                        .map(it -> rows.columns()[names.indexOf(it.name())])
                        .toArray(Vector[]::new);
                for (int row = 0; row < rows.rows(); row++) {
                  if (!table.takesNullRows() && columns.length > 0 && columns[0].isNull(row)) {
                    throw rows.locate(SqlState.NOT_NULL_VIOLATION.error("no key"), row, "id");
                  }
                  writer.row(columns, row, out);
                }
              });
      try {
        digest += piece.send(copy, _ -> {});
        copy.finish();
      } catch (ServerError e) {
        throw piece.explain(e, e.line("t"));
      }
    }
    return new Reading(
        new String(out.toArray(), UTF_8),
        digest,
        pieces.size(),
        pieces.stream().anyMatch(RowPiece.class::isInstance));
  }
}
