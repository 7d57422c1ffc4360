package io.isochron.pgvalues;

import static io.isochron.pgvalues.Samples.TYPES;
import static io.isochron.pgvalues.Samples.ZONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.IsochronException.Field;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyTest {
  private static final List<DataType> SMALL =
      List.of(DataType.INTEGER, DataType.TEXT, DataType.varchar(12));
  private static final List<String> VARIANTS =
      List.of(
          "",
          "delimiter=|;header=true",
          "format=csv",
          "format=csv;header=true;null=N",
          "format=csv;quote=';escape=\\;delimiter=.",
          "format=csv;escape=|",
          "format=binary");

  @Test
  void rowsAndErrorsAreThoseOfPostgresWhereverSegmentsEnd() throws IOException {
    List<List<String>> cases = Samples.recorded("copy.tsv");
    assertThat(cases).hasSizeGreaterThan(50);
    assertSoftly(
        softly -> {
          for (List<String> line : cases) {
            Set<List<String>> answers = new HashSet<>();
            for (int segmentBytes = 1; segmentBytes < 50; segmentBytes++) {
              answers.add(answer(line.get(0), line.get(1), segmentBytes));
            }
            softly.assertThat(answers).as("%s", line).containsExactly(line.subList(2, 4));
          }
        });
  }

  private static List<String> answer(String options, String data, int segmentBytes) {
    try {
      Vector[] rows = read(options, SMALL, data.getBytes(UTF_8), segmentBytes);
      return Stream.of(options.replaceAll(";force.*|;header=match", ""), "")
          .map(outgoing -> new String(write(outgoing, SMALL, rows), UTF_8))
          .toList();
    } catch (IsochronException error) {
      return List.of(
          "ERROR " + error.state().code() + ": " + error.getMessage(),
          error.fields().getOrDefault(Field.CONTEXT, ""));
    }
  }

  @Test
  void aStreamKeepsItsUnfinishedRowThoughAnotherTakesItsBufferAtOnce() {
    List<DataType> text = List.of(DataType.TEXT);
    byte[] other = "x".repeat(3 * CopySplitter.SEGMENT_BYTES).getBytes(UTF_8);
    CopyReader reader = reader("", text);
    Set<String> rows = new HashSet<>();
    CopySplitter splitter =
        reader.splitter(
            segment -> {
              rows.addAll(Samples.values(reader.parse(segment).columns()[0]));
              reader("", text).splitter(_ -> {}).feed(other, 0, other.length);
            });

    byte[] data = "a row of some length\n".repeat(60_000).getBytes(UTF_8);
    splitter.feed(data, 0, data.length);
    splitter.finish();
    assertThat(rows).hasSize(1);
  }

  @Test
  void whatIsCopiedOutLoadsBackToTheSameValues() {
    SplittableRandom random = Samples.random();
    for (String options : VARIANTS) {
      for (List<DataType> types :
          List.of(TYPES, TYPES.subList(0, 8), List.of(DataType.varchar(3)))) {
        Vector[] rows = randomRows(types, 5000, random);
        byte[] data = write(options, types, rows);
        for (int segmentBytes : new int[] {random.nextInt(1, 500), CopySplitter.SEGMENT_BYTES}) {
          assertThat(values(read(options, types, data, segmentBytes)))
              .as(options)
              .isEqualTo(values(rows));
        }
      }
    }
  }

  @Test
  void damagedDataHasOneOutcomeWhereverSegmentsEnd() {
    SplittableRandom random = Samples.random();
    for (int i = 0; i < 30_000; i++) {
      String options = VARIANTS.get(i % VARIANTS.size());
      List<DataType> types = SMALL.subList(random.nextInt(2), 2 + random.nextInt(2));
      byte[] data = write(options, types, randomRows(types, random.nextInt(5), random));
      byte[] damaged = Samples.damaged(data, random);
      assertThat(outcome(options, types, damaged, random.nextInt(1, 100)))
          .as("%s: %s", options, HexFormat.of().formatHex(damaged))
          .isEqualTo(outcome(options, types, damaged, CopySplitter.SEGMENT_BYTES));
    }
  }

  private static Object outcome(String options, List<DataType> types, byte[] data, int size) {
    return outcome(reader(options, types), types, data, size);
  }

  private static Object outcome(CopyReader reader, List<DataType> types, byte[] data, int size) {
    try {
      return values(read(reader, types, data, size));
    } catch (IsochronException error) {
      return error.getMessage() + error.fields().get(Field.CONTEXT).split(":", -1)[0];
    }
  }

  /** Segments of a few bytes are also too short for the splitter's own shortcut. */
  @Test
  void everyShortcutGivesTheRowsOrTheErrorOfTheGeneralWay() {
    SplittableRandom random = Samples.random();
    List<String> variants = new ArrayList<>(VARIANTS);
    variants.addAll(
        List.of(
            "null=",
            "null=x",
            "format=csv;strict=true",
            "format=csv;on_error=ignore",
            "format=csv;force_null=a;null=a",
            "format=csv;force_not_null=n"));
    for (int i = 0; i < 2500; i++) {
      String options = variants.get(i % variants.size());
      List<DataType> types =
          random.ints(random.nextInt(2, 7), 0, TYPES.size()).mapToObj(TYPES::get).toList();
      Vector[] rows = randomRows(types, random.nextInt(i % 8 == 0 ? 1500 : 40), random);
      String outgoing =
          options.replaceAll(";(force|strict|on_error)[^;]*", "")
              + (options.contains("csv") && random.nextBoolean() ? ";force_quote=*" : "");
      byte[] data = write(outgoing, types, random.nextBoolean() ? rows : onOneLine(rows));
      if (!options.contains("binary") && random.nextInt(3) == 0) {
        data =
            new String(data, UTF_8)
                .replace("\n", random.nextBoolean() ? "\r\n" : "\r")
                .getBytes(UTF_8);
      }
      data = random.nextBoolean() ? data : Samples.damaged(data, random);
      CopyReader general = reader(options, types);
      general.takesShortcuts = false;
      assertThat(outcome(reader(options, types), types, data, CopySplitter.SEGMENT_BYTES))
          .as("round %d, %s, %s", i, options, types)
          .isEqualTo(outcome(general, types, data, 1000));
    }
  }

  private static Vector[] onOneLine(Vector[] columns) {
    for (Vector column : columns) {
      byte[] text = column instanceof BytesVector strings ? strings.data() : new byte[0];
      for (int at = 0; at < text.length; at++) {
        text[at] = LineEnding.isBreak(text[at]) ? (byte) 'b' : text[at];
      }
    }
    return columns;
  }

  @Test
  void badUtf8IsReportedWithItsColumn() {
    assertThat(answer("", "1\t\\377\tb\n", 100))
        .containsExactly(
            "ERROR 22021: invalid byte sequence for encoding \"UTF8\": 0xff",
            "COPY t, line 1, column a: \"\uFFFD\"");
    assertThat(answer("format=csv", "1\0,a,b\n", 100).getFirst()).startsWith("ERROR 22021");
  }

  @Test
  void anEndMarkerInsideQuotesIsData() {
    String data = "1,\"a\n\\.\nb\",c\n";
    assertThat(answer("format=csv", data, 100)).startsWith(data);
  }

  @Test
  void aCallerLearnsTheLineOfAnyRow() {
    CopyReader reader = reader("format=csv;header=true", SMALL);
    List<Long> lines = new ArrayList<>();
    List<CopyRows> parsed = new ArrayList<>();
    byte[] data = ("n,a,b\n" + "1,a,b\n2,\"two\nlines\",c\n".repeat(2000)).getBytes(UTF_8);
    CopySplitter splitter = reader.splitter(30_000, segment -> parsed.add(reader.parse(segment)));
    splitter.feed(data, 0, data.length);
    splitter.finish();
    parsed.forEach(rows -> IntStream.range(0, rows.rows()).forEach(r -> lines.add(rows.line(r))));

    assertThat(parsed).hasSize(2);
    assertThat(lines)
        .isEqualTo(LongStream.rangeClosed(2, 6001).filter(n -> n % 3 != 0).boxed().toList());
    assertThat(parsed.getFirst().locate(SqlState.NOT_NULL_VIOLATION.error("null"), 1, "a").fields())
        .containsEntry(Field.CONTEXT, "COPY t, line 4, column a");
  }

  @Test
  void aQuoteThatNeverClosesIsRefusedAtTheRowLimit() {
    byte[] data = Arrays.copyOf("1,a,b\n2,\"".getBytes(UTF_8), CopySplitter.MAX_ROW_BYTES + 100);
    IsochronException error =
        catchThrowableOfType(
            IsochronException.class,
            () -> read("format=csv", SMALL, data, CopySplitter.SEGMENT_BYTES));
    assertThat(error.state()).isEqualTo(SqlState.LIMIT_EXCEEDED);
    assertThat(error.fields())
        .containsEntry(Field.CONTEXT, "COPY t, line 2")
        .containsKey(Field.HINT);
  }

  @Test
  void aLongRowOfAFormatWithoutQuotesGetsNoHintAboutThem() {
    byte[] data = new byte[CopySplitter.MAX_ROW_BYTES + 100];
    Arrays.fill(data, (byte) 'x');
    IsochronException error =
        catchThrowableOfType(
            IsochronException.class,
            () -> read("format=text", SMALL, data, CopySplitter.SEGMENT_BYTES));
    assertThat(error.state()).isEqualTo(SqlState.LIMIT_EXCEEDED);
    assertThat(error.fields()).doesNotContainKey(Field.HINT);
  }

  @Test
  void binaryFramingIsThatOfPostgres() {
    Vector[] rows = read("format=csv", SMALL, "7,,x\n".getBytes(UTF_8), 100);
    assertThat(HexFormat.of().formatHex(write("format=binary", SMALL, rows)))
        .isEqualTo(
            "5047434f50590aff0d0a00000000000000000000030000000400000007ffffffff0000000178ffff");
  }

  private static Vector[] randomRows(List<DataType> types, int count, SplittableRandom random) {
    Vector[] columns = emptyColumns(types);
    int nullsInEight = random.nextInt(4) == 0 ? 7 : 1;
    for (int cell = 0; cell < count * columns.length; cell++) {
      int column = cell % columns.length;
      if (random.nextInt(8) < nullsInEight) {
        columns[column].appendNull();
      } else {
        Samples.appendRandom(types.get(column), random, columns[column]);
      }
    }
    return columns;
  }

  private static Vector[] emptyColumns(List<DataType> types) {
    return types.stream().map(type -> type.newVector(0)).toArray(Vector[]::new);
  }

  private static List<List<String>> values(Vector[] columns) {
    return Stream.of(columns).map(Samples::values).toList();
  }

  private static Vector[] read(String options, List<DataType> types, byte[] data, int size) {
    return read(reader(options, types), types, data, size);
  }

  private static Vector[] read(CopyReader reader, List<DataType> types, byte[] data, int size) {
    Vector[] all = emptyColumns(types);
    CopySplitter splitter =
        reader.splitter(
            size,
            segment -> {
              CopyRows rows = reader.parse(segment);
              for (int column = 0; column < all.length; column++) {
                all[column].appendRange(rows.columns()[column], 0, rows.rows());
              }
            });
    for (int at = 0; at < data.length; at += 13) {
      splitter.feed(data, at, Math.min(13, data.length - at));
    }
    splitter.finish();
    return all;
  }

  private static byte[] write(String options, List<DataType> types, Vector[] columns) {
    CopyWriter writer = new CopyWriter(options(options), names(types), types, ZONE);
    ByteSink out = new ByteSink();
    writer.begin(out);
    for (int row = 0; row < columns[0].size(); row++) {
      writer.row(columns, row, out);
    }
    writer.end(out);
    return out.toArray();
  }

  private static CopyReader reader(String options, List<DataType> types) {
    return new CopyReader(options(options), "t", names(types), types, Map.of(), ZONE);
  }

  private static List<String> names(List<DataType> types) {
    return "nabcdefghijklmopqrs".chars().limit(types.size()).mapToObj(Character::toString).toList();
  }

  private static CopyOptions options(String text) {
    return CopyOptions.of(
        Stream.of(text.split(";", -1))
            .filter(option -> !option.isEmpty())
            .map(option -> option.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> List.of(pair[1]))));
  }
}
