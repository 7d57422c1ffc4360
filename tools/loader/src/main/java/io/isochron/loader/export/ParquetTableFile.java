package io.isochron.loader.export;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.ColumnWriter;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Moments;
import io.isochron.loader.input.LocalCopy;
import io.isochron.pgvalues.CopyRows;
import io.isochron.pgvalues.PortableText;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Parquet, with each column under its nearest logical type. */
final class ParquetTableFile implements TableFile {
  /** Small enough that a load of the file has groups to share out. */
  private static final long GROUP_BYTES = 32 << 20;

  private static final int WIDE_BYTES = 16;

  private final List<Field> fields;
  private final ParquetFileWriter file;
  private final ColumnWriter writer;

  ParquetTableFile(OutputStream out, List<Field> fields) throws IOException {
    this.fields = fields;
    FileSchema.Builder schema = FileSchema.builder("table");
    fields.forEach(field -> declare(schema, field.name(), field.type()));
    file =
        ParquetFileWriter.create(
            new Output(out),
            schema.build(),
            WriterConfig.builder()
                .codec(CompressionCodec.ZSTD)
                .rowGroupBufferTargetBytes(GROUP_BYTES)
                .build());
    writer = file.columnWriter();
  }

  private static DataType.Kind kindOf(DataType type) {
    return PortableText.isNeeded(type) ? DataType.Kind.TEXT : type.kind();
  }

  private static PhysicalType physical(DataType type) {
    return switch (kindOf(type)) {
      case BOOLEAN -> PhysicalType.BOOLEAN;
      case SMALLINT, INTEGER, DATE -> PhysicalType.INT32;
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ -> PhysicalType.INT64;
      case DOUBLE -> type.equals(DataType.REAL) ? PhysicalType.FLOAT : PhysicalType.DOUBLE;
      case DECIMAL, UUID ->
          type.holdsBytes() ? PhysicalType.FIXED_LEN_BYTE_ARRAY : PhysicalType.INT64;
      case VARCHAR, TEXT, CHAR, BYTEA, JSON, JSONB, ENUM, INTERVAL, ARRAY ->
          PhysicalType.BYTE_ARRAY;
    };
  }

  private static void declare(FileSchema.Builder schema, String name, DataType type) {
    LogicalType logical =
        switch (kindOf(type)) {
          case SMALLINT -> LogicalType.intType(Short.SIZE, true);
          case DECIMAL -> LogicalType.decimal(type.precision(), type.scale());
          case VARCHAR, TEXT, CHAR -> LogicalType.string();
          case JSON, JSONB -> LogicalType.json();
          case TIME -> LogicalType.time(false, LogicalType.TimeUnit.MICROS);
          case DATE -> LogicalType.date();
          case TIMESTAMP, TIMESTAMPTZ ->
              LogicalType.timestamp(
                  type.kind() == DataType.Kind.TIMESTAMPTZ, LogicalType.TimeUnit.MICROS);
          case UUID -> LogicalType.uuid();
          default -> null;
        };
    if (physical(type) == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      schema.addColumn(name, physical(type), RepetitionType.OPTIONAL, WIDE_BYTES, logical);
    } else {
      schema.addColumn(name, physical(type), RepetitionType.OPTIONAL, logical);
    }
  }

  @Override
  public String copyFormat() {
    return "binary";
  }

  @Override
  public Part newPart() {
    LocalCopy copy =
        new LocalCopy(
            "export", fields, Map.of("format", copyFormat()), ZoneOffset.UTC, this::write);
    return new Part() {
      @Override
      public void write(ByteBuffer bytes) throws SQLException {
        copy.write(bytes);
      }

      @Override
      public void finish() throws SQLException {
        copy.finish();
      }
    };
  }

  private void write(CopyRows rows) {
    List<Consumer<ColumnBatch>> columns =
        IntStream.range(0, fields.size())
            .mapToObj(index -> column(index, rows.columns()[index]))
            .toList();
    try {
      synchronized (this) {
        writer.writeBatch(batch -> columns.forEach(column -> column.accept(batch)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Converts a vector now, so that little is left to do under the lock. */
  private Consumer<ColumnBatch> column(int index, Vector vector) {
    DataType type = fields.get(index).type();
    boolean[] nulls = new boolean[vector.size()];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = vector.isNull(row);
    }
    if (vector instanceof BytesVector strings) {
      byte[][] values = new byte[nulls.length][];
      Arrays.setAll(
          values, (PortableText.isNeeded(type) ? PortableText.print(type, strings) : strings)::get);
      for (int row = 0; kindOf(type) == DataType.Kind.DECIMAL && row < nulls.length; row++) {
        if (!nulls[row]) {
          values[row][0] ^= (byte) 0x80; // A vector has the sign bit flipped, so that it sorts.
        }
      }
      return physical(type) == PhysicalType.BYTE_ARRAY
          ? batch -> batch.bytes(index, values, nulls)
          : batch -> batch.fixed(index, values, nulls);
    }
    long[] longs = Arrays.copyOf(((LongVector) vector).values(), nulls.length);
    if (type.kind() == DataType.Kind.TIME
        && Arrays.stream(longs).anyMatch(it -> it == Moments.DAY)) {
      throw SqlState.DATETIME_OUT_OF_RANGE.error(
          "Parquet has no time 24:00:00, which column \"%s\" holds; export as CSV"
              .formatted(fields.get(index).name()));
    }
    return switch (physical(type)) {
      case BOOLEAN -> {
        boolean[] values = new boolean[longs.length];
        IntStream.range(0, longs.length).forEach(row -> values[row] = longs[row] != 0);
        yield batch -> batch.booleans(index, values, nulls);
      }
      case INT32 -> {
        int[] values = Arrays.stream(longs).mapToInt(Math::toIntExact).toArray();
        yield batch -> batch.ints(index, values, nulls);
      }
      case FLOAT -> {
        float[] values = new float[longs.length];
        IntStream.range(0, longs.length)
            .forEach(row -> values[row] = (float) Double.longBitsToDouble(longs[row]));
        yield batch -> batch.floats(index, values, nulls);
      }
      case DOUBLE -> {
        double[] values = Arrays.stream(longs).mapToDouble(Double::longBitsToDouble).toArray();
        yield batch -> batch.doubles(index, values, nulls);
      }
      default -> batch -> batch.longs(index, longs, nulls);
    };
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Lets the library write to a stream, which stays the caller's. */
  private static final class Output implements OutputFile {
    private final OutputStream out;
    private long position;

    Output(OutputStream out) {
      this.out = out;
    }

    @Override
    public void write(ByteBuffer bytes) throws IOException {
      byte[] copy = new byte[bytes.remaining()];
      bytes.get(copy);
      out.write(copy);
      position += copy.length;
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public void close() throws IOException {
      out.flush();
    }

    @Override
    public void create() {}

    @Override
    public void discard() {}
  }
}
