package io.isochron.loader.input;

import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Some row groups of a Parquet file. */
final class ParquetRows implements Rows {
  /** Rows from {@code first}, counted from 0, which take about {@code bytes} in the file. */
  record Range(long first, long rows, long bytes) {}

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

  ParquetRows(ParquetFile parquet, Notation notation, Range range, LongConsumer progress) {
    source = parquet.source;
    this.range = range;
    this.progress = progress;
    values = new String[parquet.columns.size()];
    for (ParquetFile.Column column : parquet.columns) {
      Field field = column.field();
      columns.add(
          new ParquetColumn(
              column.stored(),
              parquet.origin,
              field,
              parquet.dialect,
              notation,
              () -> source.at(place(), field.name())));
    }
    projection = parquet.projection(parquet.columns);
    file = ParquetFile.open(source);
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
      throw ParquetFile.failure(source, e);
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
      throw ParquetFile.failure(source, e);
    }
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
