package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class DecodersTest {
  private static final TargetTable TABLE =
      new TargetTable(
          "t",
          "1.1",
          List.of(
              new Field("id", DataType.BIGINT),
              new Field("note", DataType.TEXT),
              new Field("charge", DataType.decimal(12, 2)),
              new Field("at", DataType.TIMESTAMP),
              new Field("doc", DataType.JSONB),
              new Field("tags", DataType.TEXT.array())),
          List.of("id"),
          List.of(),
          RowTies.NONE);

  private final Decoder json = new JsonDecoder(new LineBuilder(TABLE, false));
  private final Decoder debezium =
      new DebeziumDecoder(
          new LineBuilder(TABLE, false),
          new Ingest.Connector(null, null, false, false, false, false));

  /** Apostrophes stand for quotes. */
  private static Decoder.Decoded decode(Decoder decoder, String value) {
    byte[] bytes = value.replace('\'', '"').getBytes(UTF_8);
    return decoder.decodeAll(
        List.of(new ConsumerRecord<>("topic", 0, 0, new byte[0], bytes)), List.of());
  }

  private static String csv(Decoder decoder, String value) {
    Decoder.Decoded decoded = decode(decoder, value);
    assertThat(decoded.bad()).isNull();
    return new String(decoded.lines().getFirst().csv(), UTF_8).strip().replace('"', '\'');
  }

  private static String cause(Decoder decoder, String value) {
    return requireNonNull(decode(decoder, value).bad(), value).cause();
  }

  @Test
  void jsonKeepsEveryDigitAndTellsNullFromEmpty() {
    assertThat(csv(json, "{'charge':1234567890.10,'ID':1,'note':'','at':null}"))
        .isEqualTo("1,'',1234567890.10,,0");
    assertThat(csv(json, "{'id':1,'note':'\\u00f8,','doc':{'a':[1.10]},'tags':['x',null]}"))
        .isEqualTo("1,'ø,','{''a'':[1.10]}','{''x'',NULL}',0");
    assertThat(csv(json, "{'id':1,'note':'gone','sys_op':1}")).isEqualTo("1,,,,,,1");
  }

  @Test
  void aRecordThatWouldLoseSomethingIsRefusedWithItsCause() {
    assertThat(cause(json, "{'id':1}{'id':2}")).contains("follows");
    assertThat(cause(json, "{'id':1,'id':2}")).contains("twice");
    assertThat(cause(json, "{'id':1,'nose':2}")).contains("no column \"nose\"");
    assertThat(cause(json, "{'id':1,'note':'\\ud800'}")).contains("surrogate");
    assertThat(cause(json, "{'id':1")).contains("not valid JSON");
    assertThat(cause(json, "{'note':'x','sys_op':1}")).contains("lacks the key");
    assertThat(cause(debezium, "{'id':1}")).contains("not one of Debezium's");
    assertThat(cause(debezium, "{'op':'t'}")).contains("truncates");
    assertThat(cause(debezium, "{'op':'c','after':{'id':1,'charge':'1234'}}"))
        .contains("--decimals");
  }

  @Test
  void debeziumsSchemaCountsWhereThereIsOneAndTheColumnsTypeElsewhere() {
    String payload = "{'before':null,'after':{'id':1,'charge':'BNI=','at':1000000},'op':'c'}";
    String schema =
        "{'type':'struct','fields':[{'field':'after','fields':[{'field':'charge','type':'bytes','name':'a.Decimal','parameters':{'scale':'1'}},{'field':'at','name':'a.Timestamp'}]}]}";
    String wrapped = "{'schema':" + schema + ",'payload':" + payload + "}";
    for (String value :
        List.of(wrapped, wrapped, "{'payload':" + payload + ",'schema':" + schema + "}")) {
      assertThat(csv(debezium, value)).isEqualTo("1,123.4,1970-01-01 00:16:40,0");
    }
    assertThat(csv(debezium, payload)).isEqualTo("1,12.34,1970-01-01 00:00:01,0");
    assertThat(
            csv(
                debezium,
                "{'op':'u','after':{'id':1,'note':'__debezium_unavailable_value','charge':'1.50'}}"))
        .isEqualTo("1,1.50,0");
  }

  @Test
  void recordsOfManyFormsMakeFewRunsAndEachKeyKeepsItsOrder() {
    Random random = new Random(1);
    List<Line> lines = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      String id = (random.nextBoolean() ? "'0%d'" : "%d").replace("%d", "" + random.nextInt(1000));
      lines.addAll(
          decode(
                  json,
                  "{'id':%s,'%s':%d}".formatted(id, random.nextBoolean() ? "note" : "charge", i))
              .lines());
    }
    List<List<Line>> runs = RowTies.NONE.runs(lines);
    assertThat(runs).hasSizeLessThan(40);
    assertThat(byKey(runs.stream().flatMap(List::stream))).isEqualTo(byKey(lines.stream()));
  }

  private static Map<Integer, List<String>> byKey(Stream<Line> lines) {
    return lines
        .map(it -> new String(it.csv(), UTF_8))
        .collect(Collectors.groupingBy(it -> Integer.valueOf(it.substring(0, it.indexOf(',')))));
  }

  @Test
  void withNoSchemaAnArraysTimesHaveTheUnitOfItsElements() throws IOException {
    assertThat(thousandAs(DataType.TIME.withSecondDigits(3))).isEqualTo("{\"00:00:01\"}");
    assertThat(thousandAs(DataType.TIME)).isEqualTo("{\"00:00:00.001\"}");
    assertThat(thousandAs(DataType.TIMESTAMP.withSecondDigits(0)))
        .isEqualTo("{\"1970-01-01 00:00:01\"}");
    assertThat(thousandAs(DataType.TIMESTAMP)).isEqualTo("{\"1970-01-01 00:00:00.001\"}");
  }

  private static String thousandAs(DataType element) throws IOException {
    try (JsonParser parser = JsonDecoder.JSON.createParser("[1000]")) {
      parser.nextToken();
      DebeziumValues values =
          new DebeziumValues(new Ingest.Connector(null, null, false, false, false, false));
      return requireNonNull(values.read(parser, element.array(), null));
    }
  }
}
