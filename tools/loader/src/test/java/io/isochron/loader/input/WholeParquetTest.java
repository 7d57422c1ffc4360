package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.OutputFile;
import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.ParquetFileWriter;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every byte of a Parquet file is accounted for, and its footer agrees with its pages. */
class WholeParquetTest {
  @TempDir Path folder;

  /** A file of the column id. */
  static byte[] file(long... ids) throws IOException {
    return file(
        FileSchema.builder("t").addColumn("id", PhysicalType.INT64, RepetitionType.REQUIRED),
        ids.length == 0 ? List.of() : List.of(batch -> batch.longs(0, ids)));
  }

  private static byte[] file(FileSchema.Builder schema, List<Consumer<ColumnBatch>> batches)
      throws IOException {
    try (Scratch scratch = new Scratch()) {
      Path path = scratch.newFile();
      try (ParquetFileWriter file = ParquetFileWriter.create(OutputFile.of(path), schema.build())) {
        for (Consumer<ColumnBatch> batch : batches) {
          file.columnWriter().writeBatch(batch);
        }
      }
      return Files.readAllBytes(path);
    }
  }

  private String load(byte[] file, String... columns) throws IOException, SQLException {
    Path path = Files.write(Files.createTempFile(folder, "", ""), file);
    Dialect dialect = Dialect.of(true, List.of(columns));
    String rows = Reading.of(path, dialect).rows();
    assertThat(Reading.of(path, dialect, true).rows()).isEqualTo(rows);
    return rows;
  }

  /** With further bytes before its footer, and other row groups in that. */
  private static byte[] changed(
      byte[] file, byte[] further, long rows, UnaryOperator<List<RowGroup>> change) {
    ByteBuffer bytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    int length = bytes.getInt(file.length - 8);
    int start = file.length - 8 - length;
    FileMetaData old = FileMetaDataReader.read(new ThriftCompactReader(bytes.slice(start, length)));
    ThriftCompactWriter footer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        footer,
        new FileMetaData(
            old.version(),
            old.schema(),
            rows,
            change.apply(old.rowGroups()),
            old.keyValueMetadata(),
            old.createdBy(),
            old.columnOrders()));
    return ByteBuffer.allocate(start + further.length + footer.size() + 8)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(file, 0, start)
        .put(further)
        .put(footer.toByteArray())
        .putInt(footer.size())
        .put("PAR1".getBytes(UTF_8))
        .array();
  }

  /** Says that its only chunk has so many rows, and is shorter by so many bytes. */
  private static UnaryOperator<List<RowGroup>> claiming(long rows, int missing) {
    return groups -> {
      ColumnChunk chunk = groups.getFirst().columns().getFirst();
      ColumnMetaData old = chunk.metaData();
      ColumnMetaData column =
          new ColumnMetaData(
              old.type(),
              old.encodings(),
              old.pathInSchema(),
              old.codec(),
              rows,
              old.totalUncompressedSize(),
              old.totalCompressedSize() - missing,
              old.keyValueMetadata(),
              old.dataPageOffset(),
              old.dictionaryPageOffset(),
              null,
              null,
              null,
              null,
              List.of(),
              null);
      ColumnChunk claimed =
          new ColumnChunk(
              column,
              chunk.offsetIndexOffset(),
              chunk.offsetIndexLength(),
              chunk.columnIndexOffset(),
              chunk.columnIndexLength(),
              "");
      return List.of(new RowGroup(List.of(claimed), 0, rows));
    };
  }

  @Test
  void joinedFilesAreRefused() throws IOException {
    for (byte[] second : List.of(file(3, 4), file(3), file(3, 4, 5), file())) {
      for (List<byte[]> order : List.of(List.of(file(1, 2), second), List.of(second, file(1, 2)))) {
        ByteSink joined = new ByteSink();
        order.forEach(joined::write);
        assertThatThrownBy(() -> load(joined.toArray())).hasMessageContaining("joined");
      }
    }
  }

  @Test
  void onlyFillerMayLieOutsideWhatTheFooterNames() throws Exception {
    byte[] file = file(1, 2);
    assertThat(load(changed(file, new byte[99], 2, claiming(2, 0)))).isEqualTo("1\n2\n");
    for (byte[] further : List.of("3,4\n".getBytes(UTF_8), Arrays.copyOfRange(file, 4, 30))) {
      assertThatThrownBy(() -> load(changed(file, further, 2, it -> it)))
          .hasMessageContaining("does not account for");
    }
    assertThatThrownBy(() -> load(changed(file, new byte[0], 0, _ -> List.of())))
        .hasMessageContaining("does not account for");
  }

  @Test
  void aFooterThatDisagreesWithThePagesIsRefused() throws IOException {
    byte[] file = file(1, 2, 3);
    byte[] none = {};
    for (byte[] damaged :
        List.of(
            changed(file, none, 3, claiming(3, 1)),
            changed(file, none, 3, claiming(3, 15)),
            changed(file, none, 3, claiming(3, -9999)),
            changed(file, none, 2, claiming(2, 0)),
            changed(file, none, 4, claiming(4, 0)),
            changed(file, none, 4, it -> it),
            changed(file, none, 6, it -> List.of(it.getFirst(), it.getFirst())))) {
      assertThatThrownBy(() -> load(damaged)).hasMessageEndingWith("write it again");
    }
  }

  @Test
  void aNestedColumnMayBeLeftOut() throws Exception {
    FileSchema.Builder schema =
        FileSchema.builder("t")
            .struct(
                "place",
                RepetitionType.REQUIRED,
                it ->
                    it.addColumn("id", PhysicalType.INT64, RepetitionType.REQUIRED)
                        .addColumn("x", PhysicalType.INT64, RepetitionType.REQUIRED))
            .addColumn("id", PhysicalType.INT64, RepetitionType.REQUIRED);
    byte[] file =
        file(
            schema,
            List.of(
                batch ->
                    batch
                        .longs(0, new long[] {7})
                        .longs(1, new long[] {8})
                        .longs(2, new long[] {1})));
    assertThat(load(file, "-", "id")).isEqualTo("1\n");
    assertThatThrownBy(() -> load(file, "note", "id"))
        .hasMessageContainingAll("column place", "--columns");
  }

  @Test
  void aStringThatMayBeInThousandsNeedsEvidenceToo() throws Exception {
    FileSchema.Builder schema =
        FileSchema.builder("t")
            .addColumn("net_price", PhysicalType.BYTE_ARRAY, RepetitionType.REQUIRED);
    byte[][] amounts = {"1.250".getBytes(UTF_8), "950".getBytes(UTF_8)};
    Path path = Files.write(folder.resolve("a"), file(schema, List.of(it -> it.bytes(0, amounts))));
    TableColumns table =
        new TableColumns("t", List.of(new Field("net_price", DataType.decimal(9, 2))));
    assertThatThrownBy(() -> Reading.of(table, List.of(path), Dialect.of(true)))
        .hasMessageContainingAll("row 1", "--decimal");
    amounts[1] = "9.5".getBytes(UTF_8);
    Path clear =
        Files.write(folder.resolve("b"), file(schema, List.of(it -> it.bytes(0, amounts))));
    assertThat(Reading.of(table, List.of(clear), Dialect.of(true)).rows())
        .isEqualTo("1.25\n9.50\n");
  }
}
