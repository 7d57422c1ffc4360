package io.isochron.feeds.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.schema.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A change event gives the table what its source has, or stops with the cause. */
class DebeziumTest {
  private static final TargetTable TABLE =
      new TargetTable(
          "t",
          "1.1",
          List.of(
              new Field("id", DataType.BIGINT),
              new Field("n", DataType.INTEGER),
              new Field("raw", DataType.BYTEA),
              new Field("days", DataType.DATE.array()),
              new Field("span", DataType.INTERVAL),
              new Field("doc", DataType.JSONB),
              new Field("flags", DataType.character(4)),
              new Field("note", DataType.TEXT)),
          List.of("id"),
          List.of(),
          RowTies.NONE);

  private Ingest.Connector connector = new Ingest.Connector(null, null, false, false, false, false);

  /** Its line, or why it is refused. Apostrophes stand for quotes. */
  private String outcome(String key, @Nullable String value, String... headers) {
    ConsumerRecord<byte[], byte[]> record =
        new ConsumerRecord<>("topic", 0, 0, json(key), value == null ? null : json(value));
    List.of(headers).forEach(it -> record.headers().add(it, new byte[0]));
    Decoder.Decoded decoded =
        new DebeziumDecoder(new LineBuilder(TABLE, false), connector)
            .decodeAll(List.of(record), List.of());
    BadRecord bad = decoded.bad();
    return bad != null ? bad.cause() : new String(decoded.lines().getFirst().csv(), UTF_8).strip();
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private String created(String fieldSchema, String member) {
    String payload = "{'op':'c','after':{'id':1," + member + "}}";
    return outcome(
        "{'id':1}",
        fieldSchema.isEmpty()
            ? payload
            : "{'schema':{'fields':[{'field':'after','fields':[{%s}]}]},'payload':%s}"
                .formatted(fieldSchema, payload));
  }

  @Test
  void bytesThatComeAsAStringAreNotTakenForItsLetters() {
    String schema = "'field':'raw','type':'string'";
    assertThat(created(schema, "'raw':'deadbeef'")).contains("--bytes");
    assertThat(created("", "'raw':'deadbeef'")).contains("--bytes");
    assertThat(created("", "'raw':'3q2+7w=='")).isEqualTo("1,\\xdeadbeef,0");
    connector = new Ingest.Connector(null, Ingest.ByteSpelling.HEX, false, false, false, false);
    assertThat(created(schema, "'raw':'deadbeef'")).isEqualTo("1,\\xdeadbeef,0");
    connector = new Ingest.Connector(null, Ingest.ByteSpelling.BASE64, false, false, false, false);
    assertThat(created(schema, "'raw':'3q2-7w=='")).isEqualTo("1,\\xdeadbeef,0");
  }

  @Test
  void aTombstoneDeletesItsRowIfTheDeleteBeforeItIsGone() {
    assertThat(outcome("{'id':4}", null)).isEmpty();
    assertThat(outcome("{'id':4}", null, TopicReader.AFTER_GAP)).isEqualTo("4,,,,,,,,1");
    assertThat(
            outcome("{'schema':{'type':'struct'},'payload':{'id':4}}", null, TopicReader.AFTER_GAP))
        .isEqualTo("4,,,,,,,,1");
    assertThat(outcome("Struct{id=4}", null, TopicReader.AFTER_GAP)).contains("tombstone");
  }

  @Test
  void aDefaultThatMayStandForNullIsRefused() {
    String schema = "'field':'n','type':'int32','default':5,'optional':";
    assertThat(created(schema + true, "'n':5")).contains("replace.null.with.default");
    assertThat(created(schema + true, "'n':6")).isEqualTo("1,6,0");
    assertThat(created(schema + false, "'n':5")).isEqualTo("1,5,0");
    connector = new Ingest.Connector(null, null, true, false, false, false);
    assertThat(created(schema + true, "'n':5")).isEqualTo("1,5,0");
  }

  @Test
  void noRowIsChangedByAKeyThatTheSourceDoesNotLog() {
    assertThat(outcome("{'n':2}", "{'op':'d','before':{'id':0,'n':2}}")).contains("keyed");
    assertThat(outcome("{'n':2}", "{'op':'u','after':{'id':7,'n':2}}")).contains("keyed");
    assertThat(outcome("", "{'op':'u','before':{'id':6},'after':{'id':7}}"))
        .contains("another key");
    assertThat(outcome("", "{'op':'u','before':{'id':7},'after':{'id':7}}")).isEqualTo("7,0");
    assertThat(outcome("{'ID':0}", "{'op':'d','before':{'id':0,'n':0}}")).isEqualTo("0,,,,,,,,1");
  }

  @Test
  void aLargeArrayOfDatesThatWasNotLoggedIsKept() {
    String unlogged = Arrays.toString("__debezium_unavailable_value".getBytes(UTF_8));
    assertThat(outcome("{'id':1}", "{'op':'u','after':{'id':1,'days':" + unlogged + ",'n':2}}"))
        .isEqualTo("1,2,0");
    assertThat(created("", "'days':[95]")).contains("1970-04-06");
  }

  @Test
  void aPlaceholderOfAnyFormIsNotStoredInAnyColumn() {
    for (String sent :
        List.of(
            "'{\\'#\\':\\'#\\'}'",
            "{'#':'#'}",
            "['#']",
            "'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=='",
            "['b68a35a7-17ad-35b3-af2a-ae46edb4545a']")) {
      for (String column : List.of("doc", "note")) {
        String member = "'%s':%s".formatted(column, sent.replace("#", DebeziumValues.UNLOGGED));
        assertThat(outcome("{'id':1}", "{'op':'u','after':{'id':1," + member + "}}"))
            .isEqualTo("1,0");
      }
    }
  }

  @Test
  void aNullWithNoOldValueIsDoubtedWhereItsSourceMayBeAnArray() {
    assertThat(arraysOf("'op':'u'", "null").doubted())
        .extracting(Field::name)
        .containsExactly("doc");
    assertThat(arraysOf("'op':'u'", "null").needsCheck()).isTrue();
    NullArrays byIndex = arraysOf("'op':'u','before':{'id':1,'n':2,'doc':null}", "null");
    assertThat(byIndex.doubted()).hasSize(1);
    assertThat(byIndex.needsCheck()).isTrue();
    assertThat(arraysOf("'op':'u','before':{'id':1,'doc':[1]}", "null").doubted()).isEmpty();
    assertThat(arraysOf("'op':'c'", "null").doubted()).isEmpty();
    assertThat(arraysOf("'op':'c'", "[1]").given()).hasSize(1);
  }

  @Test
  void afterAGapSuchANullIsStoredOnlyIfTheOldRowIsKnownToBeWhole() {
    String bare = "{'op':'u','after':{'id':1,'doc':null}}";
    String withOldRow = "{'op':'u','before':{'id':1,'doc':null},'after':{'id':1,'doc':null}}";
    connector = new Ingest.Connector(null, null, false, false, true, false);
    assertThat(outcome("{'id':1}", withOldRow, Compaction.IN_DOUBT)).contains("--plain-identity");
    connector = new Ingest.Connector(null, null, false, false, true, true);
    assertThat(outcome("{'id':1}", withOldRow, Compaction.IN_DOUBT)).isEqualTo("1,,0");
    assertThat(outcome("{'id':1}", bare, Compaction.IN_DOUBT)).contains("IDENTITY FULL");
  }

  private NullArrays arraysOf(String head, String doc) {
    byte[] value = json("{%s,'after':{'id':1,'doc':%s}}".formatted(head, doc));
    return NullArrays.of(
        new DebeziumDecoder(new LineBuilder(TABLE, false), connector)
            .decodeAll(
                List.of(new ConsumerRecord<>("topic", 0, 0, json("{'id':1}"), value)), List.of())
            .lines()
            .getFirst());
  }

  @Test
  void anArrayThatMayHaveHadSeveralDimensionsIsRefused() {
    assertThat(created("", "'days':[null,null]")).contains("--flat-arrays");
    assertThat(created("", "'doc':['[Ljava.lang.String;@19b1a8a0']")).contains("--flat-arrays");
    assertThat(created("", "'days':null")).contains("--flat-arrays");
    String moments =
        "'field':'doc','type':'array','items':{'name':'io.debezium.time.MicroTimestamp'}";
    assertThat(created(moments, "'doc':null")).contains("--flat-arrays");
    assertThat(created("", "'days':[null,0]")).contains("1970-01-01");
    connector = new Ingest.Connector(null, null, false, true, false, false);
    assertThat(created("", "'days':[null]")).isEqualTo("1,{NULL},0");
    assertThat(created("", "'days':null")).isEqualTo("1,,0");
  }

  @Test
  void bitsBecomeTextOnlyWhereTheirNumberIsCertain() {
    String schema =
        "'field':'%s','type':'bytes','name':'io.debezium.data.Bits','parameters':{'length':'%d'}";
    assertThat(created(schema.formatted("note", 10), "'note':'AwI='")).isEqualTo("1,1000000011,0");
    assertThat(created(schema.formatted("note", 10), "'note':'Aw=='")).contains("CHAR(n)");
    assertThat(created(schema.formatted("flags", 4), "'flags':'Aw=='")).isEqualTo("1,0011,0");
  }

  @Test
  void aDecimalKeyIsOneRowsWhateverItsScale() {
    TargetTable table =
        new TargetTable(
            "t",
            "1.1",
            List.of(new Field("id", DataType.NUMERIC)),
            List.of("id"),
            List.of(),
            RowTies.NONE);
    Decoder decoder = new DebeziumDecoder(new LineBuilder(table, false), connector);
    List<Long> hashes =
        Stream.of("1.5", "1.50", "2.5")
            .map(
                id ->
                    new ConsumerRecord<>(
                        "topic",
                        0,
                        0,
                        json("{'id':'" + id + "'}"),
                        json("{'op':'c','after':{'id':'" + id + "'}}")))
            .map(it -> decoder.decodeAll(List.of(it), List.of()).lines().getFirst().rowHash())
            .toList();
    assertThat(hashes.getFirst()).isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
  }

  @Test
  void anIntervalWhoseMonthsMayHaveBecomeHoursIsRefused() {
    assertThat(created("", "'span':2629800000000")).contains("interval.handling.mode");
    assertThat(created("", "'span':60000000")).isEqualTo("1,60000000 microseconds,0");
  }
}
