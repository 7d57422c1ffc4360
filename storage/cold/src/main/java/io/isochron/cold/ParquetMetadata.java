package io.isochron.cold;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.LongVector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PortableText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.UUID;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.JsonType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.UUIDType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The page headers and the footer of one file, which make it Parquet to other programs. No other
 * class uses Parquet's library, so a node loads that only when it first writes a cold file.
 */
final class ParquetMetadata {
  static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

  private final List<Field> fields;
  private final List<RowGroup> groups = new ArrayList<>();
  private List<ColumnChunk> chunks = new ArrayList<>();

  ParquetMetadata(List<Field> fields) {
    this.fields = fields;
  }

  /** Writes the header of the next field's page, whose body the caller writes after it. */
  void beginPage(
      int rows,
      int plainBytes,
      int packedBytes,
      int crc,
      @Nullable LongSummaryStatistics span,
      ByteSink file) {
    Field field = fields.get(chunks.size());
    PageHeader header =
        new PageHeader(PageType.DATA_PAGE, plainBytes, packedBytes)
            .setCrc(crc)
            .setData_page_header(
                new DataPageHeader(rows, Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
    int at = file.size();
    file.write(thrift(out -> Util.writePageHeader(header, out)));
    long headerBytes = (long) file.size() - at;
    ColumnMetaData column =
        new ColumnMetaData(
            physical(field),
            List.of(Encoding.PLAIN, Encoding.RLE),
            List.of(field.name()),
            CompressionCodec.ZSTD,
            rows,
            headerBytes + plainBytes,
            headerBytes + packedBytes,
            at);
    if (field.form() != Field.Form.BITS && span != null) {
      column.setStatistics(statistics(field, span));
    }
    chunks.add(new ColumnChunk(0).setMeta_data(column));
    if (chunks.size() == fields.size()) {
      long bytes = chunks.stream().mapToLong(it -> it.meta_data.total_uncompressed_size).sum();
      groups.add(new RowGroup(chunks, bytes, rows));
      chunks = new ArrayList<>();
    }
  }

  void writeFooter(ByteSink file) {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("versions").setNum_children(fields.size()));
    fields.forEach(field -> schema.add(element(field)));
    FileMetaData footer =
        new FileMetaData(1, schema, groups.stream().mapToLong(it -> it.num_rows).sum(), groups)
            .setCreated_by("isochron version 1")
            .setColumn_orders(
                Collections.nCopies(fields.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    byte[] bytes = thrift(out -> Util.writeFileMetaData(footer, out));
    file.write(bytes);
    file.writeInt(bytes.length);
    file.write(MAGIC);
  }

  private static Statistics statistics(Field field, LongSummaryStatistics span) {
    return new Statistics()
        .setNull_count(0)
        .setMin_value(plain(field, span.getMin()))
        .setMax_value(plain(field, span.getMax()));
  }

  private static byte[] plain(Field field, long value) {
    ByteSink out = new ByteSink();
    PlainPages.write(field, LongVector.filled(value, 1), out);
    return out.toArray();
  }

  private static Type physical(Field field) {
    return switch (field.form()) {
      case BITS -> Type.BOOLEAN;
      case FOUR_BYTES -> Type.INT32;
      case EIGHT_BYTES -> field.type().kind() == DataType.Kind.DOUBLE ? Type.DOUBLE : Type.INT64;
      case SIXTEEN_BYTES -> Type.FIXED_LEN_BYTE_ARRAY;
      case SIZED -> Type.BYTE_ARRAY;
    };
  }

  /** Parquet asks writers for the older converted type beside the logical one. */
  private static SchemaElement element(Field field) {
    DataType type = field.type();
    SchemaElement element =
        new SchemaElement(field.name())
            .setField_id(field.id())
            .setType(physical(field))
            .setRepetition_type(
                field.required() ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
    if (field.form() == Field.Form.SIXTEEN_BYTES) {
      element.setType_length(16);
    }
    return switch (PortableText.isNeeded(type) ? DataType.Kind.TEXT : type.kind()) {
      case SMALLINT ->
          element
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Short.SIZE, true)))
              .setConverted_type(ConvertedType.INT_16);
      case DECIMAL ->
          element
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())))
              .setConverted_type(ConvertedType.DECIMAL)
              .setScale(type.scale())
              .setPrecision(type.precision());
      case JSON, JSONB ->
          element
              .setLogicalType(LogicalType.JSON(new JsonType()))
              .setConverted_type(ConvertedType.JSON);
      case TIME ->
          element
              .setLogicalType(
                  LogicalType.TIME(new TimeType(false, TimeUnit.MICROS(new MicroSeconds()))))
              .setConverted_type(ConvertedType.TIME_MICROS);
      case VARCHAR, TEXT, CHAR, ENUM ->
          element
              .setLogicalType(LogicalType.STRING(new StringType()))
              .setConverted_type(ConvertedType.UTF8);
      case DATE ->
          element
              .setLogicalType(LogicalType.DATE(new DateType()))
              .setConverted_type(ConvertedType.DATE);
      case TIMESTAMP, TIMESTAMPTZ ->
          element
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(
                          type.kind() == DataType.Kind.TIMESTAMPTZ,
                          TimeUnit.MICROS(new MicroSeconds()))))
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS);
      case UUID -> element.setLogicalType(LogicalType.UUID(new UUIDType()));
      case BOOLEAN, INTEGER, BIGINT, DOUBLE, BYTEA, INTERVAL, ARRAY -> element;
    };
  }

  private interface Struct {
    void writeTo(ByteArrayOutputStream out) throws IOException;
  }

  private static byte[] thrift(Struct struct) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      struct.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException("Parquet's metadata is incomplete", e);
    }
    return out.toByteArray();
  }
}
