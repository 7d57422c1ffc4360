package io.isochron.loader.input;

import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import io.isochron.client.wire.ServerError;
import io.isochron.client.wire.WireConnection.Sink;
import io.isochron.core.batch.Vector;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PackedCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Row groups of a Parquet file that are read a column at a time and sent packed. At anything
 * unusual, an error included, the load starts over with {@link ParquetRows}.
 *
 * @param added follow the file's own columns
 * @param groups picks the row groups, which have {@code rows} rows in about {@code bytes}
 * @param isFirst whether it answers for the whole file's digest
 */
record ParquetPiece(
    Source source,
    Form form,
    List<Column> columns,
    List<FolderColumns.Column> added,
    RowGroupPredicate groups,
    long rows,
    long bytes,
    boolean isFirst)
    implements Piece {
  static final int MOST_BLOCK_BYTES = 8 << 20;

  /** A block has about so much of the file, and at most so many values. */
  private static final int BLOCK_BYTES = 256 << 10;

  private static final int BLOCK_VALUES = 128 << 10;

  /** A column that is loaded, with its name in the file. */
  record Column(String name, DataType type, ParquetVectors vectors) {}

  @Override
  public long send(Sink sink, LongConsumer progress) throws SQLException {
    sink.write(ByteBuffer.wrap(PackedCopy.header(types())));
    String[] names = columns.stream().map(Column::name).toArray(String[]::new);
    int blockRows =
        Math.clamp(
            BLOCK_BYTES * rows / Math.max(1, bytes), 1, BLOCK_VALUES / form.columns().size());

    try (ParquetFileReader file = ParquetFile.open(source);
        ColumnReaders readers =
            file.buildColumnReaders(ColumnProjection.columns(names))
                .filter(groups)
                .batchSize(blockRows)
                .build()) {
      sendBlocks(readers, sink, progress);
    } catch (IOException | RuntimeException e) {
      // The library reports a damaged file by unchecked exceptions too.
      throw new NotPlain(source.name(), new ServerError(source.unreadable(e)));
    }
    return isFirst ? source.digest() : 0;
  }

  private List<DataType> types() {
    return Stream.concat(
            columns.stream().map(Column::type), added.stream().map(it -> it.field().type()))
        .toList();
  }

  private void sendBlocks(ColumnReaders readers, Sink sink, LongConsumer progress)
      throws IOException, SQLException {
    PackedCopy writer = new PackedCopy();
    Vector[] vectors = types().stream().map(it -> it.newVector(0)).toArray(Vector[]::new);
    long read = 0;
    for (long reported = 0; readers.nextBatch(); ) {
      int count = readers.getRecordCount();
      long size = 0;
      for (int i = 0; i < columns.size(); i++) {
        Column column = columns.get(i);
        if (!column.vectors.read(readers.getColumnReader(column.name), count, vectors[i])) {
          throw new NotPlain(source.name());
        }
        size += vectors[i].byteSize();
      }
      for (int i = 0; i < added.size(); i++) {
        Vector vector = vectors[columns.size() + i];
        vector.truncate(0);
        vector.appendRows(added.get(i).value(), new int[count], 0, count);
        size += vector.byteSize();
      }
      if (size > MOST_BLOCK_BYTES) {
        throw new NotPlain(source.name());
      }
      sink.write(ByteBuffer.wrap(writer.block(vectors)));

      read += count;
      long due = (long) ((double) bytes * read / rows);
      progress.accept(due - reported);
      reported = due;
    }
    if (read != rows) {
      throw new NotPlain(source.name());
    }
  }

  @Override
  public SQLException explain(ServerError refusal, long line) {
    return new NotPlain(source.name(), refusal);
  }
}
