package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormat;
import io.isochron.pgvalues.ValueFormats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A Parquet file follows the rules for CSV: no value is changed on its way in. */
class ParquetTest {
  private static final LogicalType NANOS = LogicalType.timestamp(false, LogicalType.TimeUnit.NANOS);
  private static final LogicalType INSTANTS =
      LogicalType.timestamp(true, LogicalType.TimeUnit.MICROS);

  @TempDir Path folder;
  private ZoneId zone = ZoneOffset.UTC;
  private Dialect.DecimalMark mark;
  private boolean asWritten;
  private Map<String, String> footer = Map.of();

  @ParameterizedTest
  @CsvSource({
    "12345678.9, 12345678.9, 1.2345679e+07",
    "0.0001, 0.0001, 0.0001",
    "0.00001, 1e-05, 1e-05",
    "1234567, 1234567, 1.234567e+06",
    "-0.0, -0, -0",
    "-Infinity, -Infinity, -Infinity"
  })
  void aFloatInTextIsSpeltAsByACast(double value, String asDouble, String asReal)
      throws IOException {
    assertThat(read(null, value, DataType.TEXT)).isEqualTo(asDouble);
    assertThat(read(null, (float) value, DataType.TEXT)).isEqualTo(asReal);
  }

  @Test
  void anInstantInTextIsSpeltInTheZoneOfTheLoad() throws IOException {
    long noon = micros("2027-01-25T12:00:00Z") + 500_000;
    assertThat(read(INSTANTS, noon, DataType.TEXT)).isEqualTo("2027-01-25 12:00:00.5+00");
    zone = ZoneId.of("Europe/Oslo");
    assertThat(read(INSTANTS, noon, DataType.TEXT)).isEqualTo("2027-01-25 13:00:00.5+01");
    zone = ZoneId.of("Asia/Kolkata");
    assertThat(read(INSTANTS, noon, DataType.TEXT)).isEqualTo("2027-01-25 17:30:00.5+05:30");
  }

  @Test
  void aValueIsNeverStoredAsTheBytesOfItsSpelling() throws IOException {
    LogicalType time = LogicalType.time(false, LogicalType.TimeUnit.MICROS);
    for (LogicalType type : Arrays.asList(null, time, INSTANTS, LogicalType.decimal(9, 2))) {
      assertThatThrownBy(() -> read(type, 12L, DataType.BYTEA))
          .hasMessageContaining("has no reading as bytea");
    }
    byte[] document = {5, 0, 0, 0, 0};
    assertThat(read(LogicalType.bson(), document, DataType.BYTEA)).isEqualTo("\\x0500000000");
    assertThatThrownBy(() -> read(LogicalType.bson(), document, DataType.TEXT))
        .hasMessageContaining("has no reading as text");
  }

  @Test
  void aDurationIsNotTakenForANumberOfSomeUnit() {
    // Arrow's schema for one column of durations in microseconds.
    footer =
        Map.of(
            "ARROW:schema",
            "/////3AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAEAAABjAAYACAAGAAYAAAAAAAIA");
    assertThatThrownBy(() -> read(null, 3_600_000_000L, DataType.BIGINT))
        .hasMessageContainingAll("column c", "microseconds");
    asWritten = true;
    assertThatThrownBy(() -> read(null, 3_600_000_000L, DataType.INTERVAL))
        .hasMessageContainingAll("column c", "microseconds");
    asWritten = false;
    footer = Map.of("ARROW:schema", "////");
    assertThatThrownBy(() -> read(null, 1L, DataType.BIGINT)).hasMessageContaining("cannot read");
  }

  @Test
  void jsonKeepsItsOuterBlanks() throws IOException {
    assertThat(read(LogicalType.string(), " [1] ".getBytes(UTF_8), DataType.JSON))
        .isEqualTo(" [1] ");
  }

  @Test
  void aStandInForInfinityIsNoDate() {
    assertThatThrownBy(() -> read(LogicalType.date(), Integer.MAX_VALUE, DataType.TEXT))
        .hasMessageContaining("infinity");
    assertThatThrownBy(() -> read(NANOS, Long.MIN_VALUE, DataType.TEXT))
        .hasMessageContaining("infinity");
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.spark.legacyDateTime, '', true",
    "org.apache.spark.version, 2.4.8, true",
    "org.apache.spark.version, 3.5.1, false",
    "writer.date.proleptic, false, true",
    "writer.time.zone, Europe/Oslo, true",
    "writer.date.proleptic, true, false"
  })
  void anOldDayInALegacyCalendarIsRefused(String key, String value, boolean legacy)
      throws IOException {
    footer = Map.of(key, value);
    int lastJulian = (int) LocalDate.of(1582, 10, 14).toEpochDay();
    long lastLocal = micros("1899-12-31T23:59:59Z");
    assertThat(read(LogicalType.date(), lastJulian + 1, DataType.DATE)).isEqualTo("1582-10-15");
    assertThat(read(INSTANTS, lastLocal + 1_000_000, DataType.TIMESTAMP))
        .isEqualTo("1900-01-01 00:00:00");
    for (DataType type : List.of(DataType.TIMESTAMP, DataType.TEXT)) {
      if (legacy) {
        assertThatThrownBy(() -> read(LogicalType.date(), lastJulian, type))
            .hasMessageContaining("legacy calendar");
        assertThatThrownBy(() -> read(INSTANTS, lastLocal, type))
            .hasMessageContaining("legacy calendar");
      } else {
        assertThat(read(LogicalType.date(), lastJulian, type)).isEqualTo("1582-10-14");
        assertThat(read(INSTANTS, lastLocal, type)).startsWith("1899-12-31 23:59:59");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.spark.version, 3.5.1, 1500, Europe/Oslo, false,",
    "org.apache.spark.version, 3.0.3, 1850, UTC, true, legacy calendar",
    "org.apache.spark.legacyINT96, '', 1500, UTC, true, legacy calendar",
    "writer.time.zone, Europe/Oslo, 2027, Europe/Berlin, false,",
    "writer.time.zone, Europe/Oslo, 2027, UTC, true,",
    "writer.time.zone, Europe/Oslo, 2027, UTC, false, --time-zone Europe/Oslo",
    "pandas, {}, 1500, UTC, false,",
    "pandas, {}, 2027, Europe/Oslo, true, --time-zone UTC"
  })
  void anInt96IsLoadedOnlyIfItsWriterLeavesOneReading(
      String key, String value, int year, ZoneId loads, boolean keepsInstant, String refusal) {
    List<SchemaElement> schema = List.of(SchemaElement.root("t", 0));
    ParquetOrigin origin =
        new ParquetOrigin(
            new FileMetaData(1, schema, 0, List.of(), Map.of(key, value), "", List.of()));
    Instant instant = Instant.parse(year + "-01-25T12:00:00Z");
    Throwable thrown =
        catchThrowable(
            () -> {
              origin.requireOneCalendar(instant, true);
              origin.requireOneZone(instant, loads, keepsInstant);
            });
    if (refusal == null) {
      assertThat(thrown).isNull();
    } else {
      assertThat(thrown).hasMessageContaining(refusal);
    }
  }

  @Test
  void nanosecondsAreRefusedAndNotRounded() throws IOException {
    assertThat(read(NANOS, 86_399_999_999_000L, DataType.TIMESTAMP))
        .isEqualTo("1970-01-01 23:59:59.999999");
    assertThat(read(NANOS, 1L, DataType.TEXT)).isEqualTo("1970-01-01 00:00:00.000000001");
    for (DataType type : List.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ, DataType.DATE)) {
      assertThatThrownBy(() -> read(NANOS, 86_399_999_999_999L, type))
          .hasMessageContaining("row 1, column c")
          .hasMessageContaining("nanoseconds");
    }
  }

  @Test
  void anInstantInAColumnWithoutZoneIsWhatTheClocksOfTheLoadShowed() throws IOException {
    long newYear = micros("2026-12-31T23:00:00Z");
    assertThat(read(INSTANTS, newYear, DataType.TIMESTAMP)).isEqualTo("2026-12-31 23:00:00");
    assertThatThrownBy(() -> read(INSTANTS, newYear, DataType.DATE))
        .hasMessageContaining("has a time");
    zone = ZoneId.of("Europe/Warsaw");
    assertThat(read(INSTANTS, newYear, DataType.TIMESTAMP)).isEqualTo("2027-01-01 00:00:00");
    assertThat(read(INSTANTS, newYear, DataType.DATE)).startsWith("2027-01-01");
    assertThat(read(INSTANTS, newYear, DataType.TIMESTAMPTZ)).isEqualTo("2026-12-31 23:00:00+00");
    assertThatThrownBy(() -> read(INSTANTS, micros("2026-10-25T00:30:00Z"), DataType.TIMESTAMP))
        .hasMessageContaining("twice");
  }

  @Test
  void bytesStayBytesAndTextStaysText() throws IOException {
    byte[] sixteen = "0123456789abcdef".getBytes(UTF_8);
    String hex = HexFormat.of().formatHex(sixteen);
    assertThat(read(LogicalType.uuid(), sixteen, DataType.BYTEA)).isEqualTo("\\x" + hex);
    assertThat(read(null, sixteen, DataType.UUID)).isEqualTo(hex);
    assertThat(read(LogicalType.string(), sixteen, DataType.UUID)).isEqualTo("0123456789abcdef");
    assertThat(read(LogicalType.string(), "\\x01".getBytes(UTF_8), DataType.BYTEA))
        .isEqualTo("\\x01");
  }

  @Test
  void numbersAreReadAsInACsvFile() throws IOException {
    assertThat(read(LogicalType.decimal(5, 2), 300L, DataType.INTEGER)).isEqualTo("3");
    assertThat(read(LogicalType.decimal(5, 2), 300L, DataType.TEXT)).isEqualTo("3.00");
    assertThat(read(LogicalType.string(), new byte[0], DataType.INTEGER)).isNull();
    assertThat(read(LogicalType.string(), "3.00".getBytes(UTF_8), DataType.INTEGER)).isEqualTo("3");
    assertThatThrownBy(() -> read(LogicalType.string(), "3.000".getBytes(UTF_8), DataType.INTEGER))
        .hasMessageContaining("--decimal");
    mark = Dialect.DecimalMark.COMMA;
    assertThat(read(LogicalType.string(), " 1.234".getBytes(UTF_8), DataType.DOUBLE))
        .isEqualTo("1234");
  }

  @ParameterizedTest
  @EnumSource(names = {"UNCOMPRESSED", "SNAPPY", "GZIP", "ZSTD", "LZ4_RAW"})
  void eachCodecIsReadAndAColumnThatIsLeftOutIsNot(CompressionCodec codec) throws Exception {
    Path path = folder.resolve("wide.parquet");
    FileSchema.Builder schema = FileSchema.builder("t");
    List.of("skipped", "key no.", "price")
        .forEach(name -> schema.addColumn(name, PhysicalType.INT64, RepetitionType.REQUIRED));
    WriterConfig config = WriterConfig.builder().codec(codec).build();
    try (ParquetFileWriter file =
        ParquetFileWriter.create(OutputFile.of(path), schema.build(), config)) {
      file.columnWriter()
          .writeBatch(
              batch ->
                  batch.longs(0, new long[] {9}).longs(1, new long[] {1}).longs(2, new long[] {5}));
    }
    byte[] bytes = Files.readAllBytes(path);
    Arrays.fill(bytes, 5, 16, (byte) -1); // The first column's first page.
    Files.write(path, bytes);
    List<String> columns = List.of("-", "id", "net_price");
    Dialect dialect =
        new Dialect(true, columns, 0, UTF_8, null, null, null, null, null, null, zone, false);
    assertThat(Reading.of(path, dialect).rows()).isEqualTo("1\t5.000\n");
  }

  @Test
  void aClockTimeThatCameTwiceIsNoInstant() {
    zone = ZoneId.of("Europe/Warsaw");
    LogicalType clockTimes = new LogicalType.TimestampType(false, LogicalType.TimeUnit.MICROS);
    assertThatThrownBy(() -> read(clockTimes, micros("2026-10-25T02:30:00Z"), DataType.TIMESTAMPTZ))
        .hasMessageContaining("twice");
  }

  @Test
  void aNumberThatHasLostDigitsIsRefused() throws IOException {
    for (DataType type : List.of(DataType.decimal(20, 0), DataType.TEXT)) {
      assertThatThrownBy(() -> read(null, 3.4e17, type)).hasMessageContaining("--as-written");
      assertThatThrownBy(() -> read(LogicalType.string(), "3.40123E+17".getBytes(UTF_8), type))
          .hasMessageContaining("--as-written");
    }
    assertThat(read(null, 1e300, DataType.DOUBLE)).isEqualTo("1.0E300");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1.250|1,5|false", "25/01/2027|01/26/2027|true"})
  void itsStringsMustBeWrittenAsTheLoadsOtherFilesAre(String string, String cell, boolean isDate)
      throws IOException {
    Path csv = Files.writeString(folder.resolve("a.csv"), "c\n\"" + cell + "\"\n");
    Path parquet = write(LogicalType.string(), string.getBytes(UTF_8));
    TableColumns table =
        new TableColumns("t", List.of(new Field("c", isDate ? DataType.DATE : DataType.DOUBLE)));
    for (List<Path> files : List.of(List.of(csv, parquet), List.of(parquet, csv))) {
      assertThatThrownBy(() -> Reading.of(table, files, Dialect.of(true)))
          .hasMessageContaining("is written another way");
    }
  }

  private static long micros(String instant) {
    return Instant.parse(instant).getEpochSecond() * 1_000_000;
  }

  private Path write(LogicalType logical, Object value) throws IOException {
    Path path = folder.resolve(UUID.randomUUID() + ".parquet");
    FileSchema.Builder schema = FileSchema.builder("t");
    boolean fixed = logical instanceof LogicalType.UuidType;
    if (fixed) {
      schema.addColumn(
          "c", PhysicalType.FIXED_LEN_BYTE_ARRAY, RepetitionType.OPTIONAL, 16, logical);
    } else {
      schema.addColumn(
          "c",
          switch (value) {
            case Integer _ -> PhysicalType.INT32;
            case Long _ -> PhysicalType.INT64;
            case Float _ -> PhysicalType.FLOAT;
            case Double _ -> PhysicalType.DOUBLE;
            default -> PhysicalType.BYTE_ARRAY;
          },
          RepetitionType.OPTIONAL,
          logical);
    }
    boolean[] nulls = {false};
    try (ParquetFileWriter file = ParquetFileWriter.create(OutputFile.of(path), schema.build())) {
      file.keyValueMetadata(footer);
      file.columnWriter()
          .writeBatch(
              batch -> {
                switch (value) {
                  case Integer number -> batch.ints(0, new int[] {number}, nulls);
                  case Float number -> batch.floats(0, new float[] {number}, nulls);
                  case Long number -> batch.longs(0, new long[] {number}, nulls);
                  case Double number -> batch.doubles(0, new double[] {number}, nulls);
                  case byte[] bytes when fixed -> batch.fixed(0, new byte[][] {bytes}, nulls);
                  default -> batch.bytes(0, new byte[][] {(byte[]) value}, nulls);
                }
              });
    }
    return path;
  }

  @Test
  void theQuickWayWritesWhatTheCarefulOneWould() throws IOException {
    long seed = Long.getLong("seed", new Random().nextLong());
    Random random = new Random(seed);
    List<LogicalType> stored = new ArrayList<>(Arrays.asList(null, LogicalType.decimal(18, 3)));
    for (LogicalType.TimeUnit unit : LogicalType.TimeUnit.values()) {
      stored.add(LogicalType.timestamp(true, unit));
      stored.add(LogicalType.timestamp(false, unit));
    }
    List<DataType> columns =
        List.of(DataType.BIGINT, DataType.decimal(30, 2), DataType.TIMESTAMP, DataType.TIMESTAMPTZ);
    for (int round = 0; round < 300; round++) {
      zone = random.nextBoolean() ? ZoneOffset.UTC : ZoneId.of("Europe/Oslo");
      footer = random.nextBoolean() ? Map.of() : Map.of("org.apache.spark.version", "2.4.8");
      long value = (random.nextLong() >> 14 + random.nextInt(16)) * (round % 3 == 0 ? 1 : 1000);
      RowPiece piece =
          piece(stored.get(random.nextInt(stored.size())), value, columns.get(round % 4));
      assertThat(outcome(() -> quickly(piece)))
          .as("-Dseed=%d, round %d", seed, round)
          .isEqualTo(outcome(() -> carefully(piece)));
    }
    LogicalType cents = LogicalType.decimal(9, 2);
    assertThat(quickly(piece(cents, new byte[] {-1, 6}, DataType.decimal(9, 2))))
        .isEqualTo("-2.50");
    assertThat(quickly(piece(LogicalType.string(), "a\tb\\".getBytes(UTF_8), DataType.TEXT)))
        .isEqualTo("a\\tb\\\\");
    assertThatThrownBy(
            () -> quickly(piece(LogicalType.string(), "3.4E+17".getBytes(UTF_8), DataType.TEXT)))
        .hasMessageContaining("--as-written");
    footer = Map.of("org.apache.spark.legacyDateTime", "");
    assertThatThrownBy(() -> quickly(piece(LogicalType.date(), -719_164, DataType.DATE)))
        .hasMessageContaining("legacy calendar");
  }

  private static String outcome(Supplier<String> reading) {
    try {
      return reading.get();
    } catch (IsochronException e) {
      return e.getMessage();
    }
  }

  private static String quickly(RowPiece piece) {
    try (Rows rows = piece.opener().apply(_ -> {})) {
      ByteSink out = new ByteSink();
      rows.writeNext(out);
      return new String(out.toArray(), UTF_8).stripTrailing();
    }
  }

  private static String carefully(RowPiece piece) {
    try (Rows rows = piece.opener().apply(_ -> {})) {
      return rows.next()[0];
    }
  }

  /** What COPY is sent for a file of one value. */
  private String read(LogicalType logical, Object value, DataType type) throws IOException {
    return carefully(piece(logical, value, type));
  }

  private RowPiece piece(LogicalType logical, Object value, DataType type) throws IOException {
    Source source = Source.of(write(logical, value), new Scratch());
    Dialect dialect =
        new Dialect(true, List.of(), 0, UTF_8, null, null, null, null, mark, null, zone, asWritten);
    TableColumns table = new TableColumns("t", List.of(new Field("c", type)));
    Inputs inputs = new Inputs(List.of(source), true, 1);
    Piece byRows = inputs.pieces(table, dialect, true, _ -> {}).getFirst().getFirst();
    Piece first = inputs.pieces(table, dialect, false, _ -> {}).getFirst().getFirst();
    // Reading by columns may give up, but never loads anything else.
    loaded(first, table).ifPresent(text -> assertThat(loaded(byRows, table)).contains(text));
    return (RowPiece) byRows;
  }

  /** The value that a table would get from a piece, unless that is refused. */
  private Optional<String> loaded(Piece piece, TableColumns table) {
    ByteSink text = new ByteSink();
    ValueFormat format = ValueFormats.text(table.fields().getFirst().type(), ZoneOffset.UTC);
    LocalCopy copy =
        new LocalCopy(
            "t",
            table.fields(),
            piece.form().options(),
            zone,
            rows -> {
              if (!rows.columns()[0].isNull(0)) {
                format.write(rows.columns()[0], 0, text);
              }
            });
    try {
      piece.send(copy, _ -> {});
      copy.finish();
      return Optional.of(new String(text.toArray(), UTF_8));
    } catch (SQLException | IsochronException refused) {
      return Optional.empty();
    }
  }
}
