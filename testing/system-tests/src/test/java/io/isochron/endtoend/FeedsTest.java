package io.isochron.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.Sql;
import io.isochron.feeds.KafkaTopic;
import io.isochron.feeds.follow.Event;
import io.isochron.feeds.follow.KafkaOutlet;
import io.isochron.feeds.follow.Outlet;
import io.isochron.feeds.follow.Registration;
import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.tools.DebeziumServer;
import io.isochron.testkit.tools.KafkaServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands {@code follow} and {@code ingest}, with a real broker. */
class FeedsTest extends OnCluster {
  private static final String EVENT =
      "{'op':'%s','%s':{'id':%d,'body':%s},'source':{'lsn':%d}}".replace('\'', '"');
  private static final String UNLOGGED = "\"__debezium_unavailable_value\"";

  private final List<Process> started = new ArrayList<>();
  private KafkaServer kafka;
  private Path folder;

  @BeforeAll
  void startKafka(@TempDir Path scratch) throws IOException {
    folder = scratch;
    kafka = new KafkaServer();
  }

  @AfterAll
  void stopKafka() {
    kafka.close();
  }

  @AfterEach
  void stopCommands() throws InterruptedException {
    while (!started.isEmpty()) {
      kill(started.removeLast());
    }
  }

  private static void kill(Process process) throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  private String[] words(String line) {
    return line.replace("kafka:/", kafka.url() + "/")
        .replace("secured:", kafka.securedUrl())
        .split(" ", -1);
  }

  private Run run(String line) throws Exception {
    return Run.of(folder, cluster.folder().toString(), words(line));
  }

  private Run runAs(String name, String line) throws Exception {
    ProcessBuilder asUser = Run.builder(folder, cluster.folder().toString(), words(line));
    asUser.command().subList(asUser.command().indexOf("--dir"), asUser.command().size()).clear();
    String port = String.valueOf(cluster.connection().gateways().getFirst().port());
    asUser
        .environment()
        .putAll(Map.of("PGHOST", "127.0.0.1", "PGPORT", port, "PGUSER", name, "PGPASSWORD", "x"));
    return Run.of(asUser);
  }

  private Process start(String line) throws IOException {
    ProcessBuilder builder = Run.builder(folder, cluster.folder().toString(), words(line));
    started.add(
        builder
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
            .start());
    return started.getLast();
  }

  private void requireAlive(Process process) throws IOException {
    assertThat(process.isAlive()).as(Files.readString(folder.resolve("log"))).isTrue();
  }

  private void produce(String topic, int partition, List<String> values, String... headers) {
    List<Header> all =
        Stream.of(headers).<Header>map(it -> new RecordHeader(it, new byte[0])).toList();
    produce(
        values.stream()
            .map(it -> new ProducerRecord<String, String>(topic, partition, null, it, all))
            .toList());
  }

  private void produce(List<ProducerRecord<String, String>> records) {
    try (var producer = producer(Map.of())) {
      List<Future<?>> sent = new ArrayList<>();
      records.forEach(it -> sent.add(producer.send(it)));
      producer.flush();
      assertThat(sent).allSatisfy(it -> assertThat(it).succeedsWithin(Duration.ofMinutes(1)));
    }
  }

  private Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", kafka.address()));
  }

  private KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", kafka.address());
    all.put("max.in.flight.requests.per.connection", 1);
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }

  /** A table's rows as {@link FollowedCopy} spells them. */
  private static List<String> rows(Connection connection, String table, String columns)
      throws SQLException {
    String values =
        Stream.of(columns.split(" "))
            .map("coalesce(%s::text, 'null')"::formatted)
            .collect(Collectors.joining(" || '|' || "));
    return Sql.column(connection, "SELECT " + values + " FROM " + table + " ORDER BY id");
  }

  @Test
  void followResumesWhereItStoppedThroughChangesOfColumnsAndALostGateway() throws Exception {
    first.run("CREATE TABLE parcels (id INT PRIMARY KEY, note TEXT, weight DOUBLE PRECISION)");
    first.run(
        "INSERT INTO parcels VALUES (-1, E'\\\\N\\t\"\\013\\001\\nø\\\\v', 'NaN'), (-2, '', 1e300)");
    for (int i = 0; i < 30; i++) {
      first.run(
          "UPSERT INTO parcels VALUES (%d, NULL, %d); DELETE FROM parcels WHERE id = %d"
              .formatted(i % 4, i, i % 7));
    }
    first.run("ALTER TABLE parcels ADD zone INT DEFAULT 3");
    long middle = first.commit("UPDATE parcels SET zone = 4 WHERE id < 0");
    first.run("ALTER TABLE parcels ALTER zone TYPE TEXT");
    first.run(
        "UPSERT INTO parcels SELECT i, repeat('n', 400), i, 'z' FROM generate_series(1, 60000) i");
    long last = first.commit("DELETE FROM parcels WHERE id > 10");

    FollowedCopy copy = new FollowedCopy();
    run("follow parcels --name copy --until-delta " + middle)
        .succeeded()
        .lines()
        .filter(it -> it.startsWith("{"))
        .forEach(copy::apply);
    assertThat(copy.ended()).isEqualTo(middle);
    assertThat(first.number("SELECT delta FROM sys.consumers WHERE name = 'copy'"))
        .isEqualTo(middle);

    Process rest =
        Run.builder(
                folder,
                cluster.folder().toString(),
                words("follow parcels --streams 1 --name copy --until-delta " + last))
            .redirectErrorStream(false)
            .redirectError(folder.resolve("errors").toFile())
            .start();
    started.add(rest);
    Iterator<String> lines = rest.inputReader(UTF_8).lines().iterator();
    for (int i = 0; i < 1000; i++) {
      copy.apply(lines.next());
    }
    cluster.kill("gateway-1");
    lines.forEachRemaining(copy::apply);
    cluster.up();
    assertThat(rest.waitFor()).as(Files.readString(folder.resolve("errors"))).isZero();
    assertThat(copy.rows()).isEqualTo(rows(second.connection(), "parcels", "id note weight zone"));

    second.run("CREATE TABLE other (id INT PRIMARY KEY)");
    assertThat(run("follow other --name copy").failed()).contains("follows other tables");
  }

  @Test
  void aNameMeansOneTableBeforeADeltasColumnsAndOneAfterThem() throws Exception {
    first.run(
        "CREATE TABLE east (id INT PRIMARY KEY); CREATE TABLE west (id INT PRIMARY KEY)",
        "INSERT INTO east VALUES (1); INSERT INTO west VALUES (2)");
    long swap =
        first.commit(
            """
            ALTER TABLE east ALTER id TYPE TEXT; ALTER TABLE west ALTER id TYPE TEXT;
            ALTER TABLE east RENAME TO aside; ALTER TABLE west RENAME TO east; ALTER TABLE aside RENAME TO west
            """);
    assertThat(
            run("follow east west --name swapped --until-delta " + swap)
                .succeeded()
                .lines()
                .filter(it -> it.startsWith("{\"delta\":" + swap + ","))
                .map(it -> it.replaceAll(".*\"op\":\"(\\w+).*", "$1")))
        .containsExactly("delete", "delete", "columns", "columns", "insert", "insert", "end");
  }

  @Test
  void aBadRecordStopsIngestAfterThoseBeforeItAndOverTlsWithAPassword() throws Exception {
    first.run(
        "CREATE TABLE rates (id INT PRIMARY KEY, rate DECIMAL(6,2) CHECK (rate > 0), note TEXT)");
    produce(
        "rates",
        1,
        List.of(
            "1,1.5,a\r\n",
            "2,2.5,\"b\nc\"",
            "3,-1,",
            "4,4,\"d",
            "5,5,e\"",
            "6,6,f\n\n",
            "7,NaN,g"));
    Files.writeString(folder.resolve("right"), kafka.securedProperties());
    Files.writeString(
        folder.resolve("wrong"), kafka.securedProperties().replace("\"app\"", "\"other\""));
    String ingest = "ingest rates --from secured:/rates --format csv --once --kafka-config ";

    assertThat(run(ingest + "wrong").failed()).contains("Authentication failed");
    assertThat(run(ingest + "right").failed())
        .contains("partition 1, offset 2", "check constraint");
    assertThat(first.rows("SELECT id FROM rates ORDER BY id")).containsExactly("1", "2");
    assertThat(run(ingest + "right --skip 1:2").failed())
        .contains("partition 1, offset 3", "unterminated");
    assertThat(run(ingest + "right --skip 1:3-4").failed())
        .contains("partition 1, offset 6", "NaN");
    run(ingest + "right --skip 1:6").succeeded();
    assertThat(first.rows("SELECT note FROM rates ORDER BY id")).containsExactly("a", "b\nc", "f");
  }

  /** The ingesting user cannot see the table of cards, whose rows its deletes take along. */
  @ParameterizedTest
  @CsvSource({"json,id,false", "csv,id,true", "json,code,true"})
  void aDeltaOfManyRecordsHasTheEffectOfEachInTurn(
      String format, String referred, boolean hasUnique) throws Exception {
    String name = format + "_" + referred;
    for (String table : List.of(name, name + "_alone")) {
      first.run(
          """
          CREATE TABLE %1$s (id INT PRIMARY KEY, code INT UNIQUE, note TEXT,
            parent INT REFERENCES %1$s (%2$s) ON DELETE CASCADE ON UPDATE CASCADE) WITH (shards = 1);
          CREATE TABLE %1$s_cards (id INT PRIMARY KEY, owner INT REFERENCES %1$s ON DELETE CASCADE,
            code INT REFERENCES %1$s (code) ON DELETE SET NULL ON UPDATE SET NULL) WITH (shards = 1);
          INSERT INTO %1$s SELECT g, g, 'first', nullif(g / 8, 0) FROM generate_series(1, 40) g;
          INSERT INTO %1$s_cards SELECT g, g, g FROM generate_series(1, 40) g
          """
              .formatted(table, referred)
              .replaceAll(hasUnique ? "^$" : "UNIQUE|REFERENCES \\w+ \\(code\\).*NULL", ""));
    }
    Random random = new Random(Long.getLong("seed", 1));
    List<String> records = new ArrayList<>();
    while (records.size() < 80) {
      int id = 1 + random.nextInt(40);
      Map<String, Integer> values = new LinkedHashMap<>(Map.of("id", id));
      values.put("code", id + 40 * random.nextInt(2));
      values.put("note", records.size());
      values.put("parent", 1 + random.nextInt(40));
      values
          .keySet()
          .removeIf(it -> format.equals("json") && !it.equals("id") && random.nextInt(3) == 0);
      values.put("sys_op", random.nextInt(15) == 0 ? 1 : 0);
      String csv = values.values().stream().map(String::valueOf).collect(Collectors.joining(","));
      try {
        first.copyIn(
            "%s_alone (%s)".formatted(name, String.join(",", values.keySet())), csv + "\n");
        records.add(
            format.equals("csv") ? csv : values.toString().replaceAll("(\\w+)=", "\"$1\":"));
      } catch (SQLException refused) {
        assertThat(refused.getSQLState()).startsWith("23");
      }
    }
    produce(name, 0, records);
    first.run(
        "CREATE USER %s PASSWORD 'x'".formatted(name),
        "GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO %1$s".formatted(name));
    String ingest =
        "ingest %s --from kafka:/%1$s --once --interval 1min --format %s%s"
            .formatted(
                name, format, format.equals("csv") ? " --columns id,code,note,parent,sys_op" : "");
    runAs(name, ingest).succeeded();
    assertThat(first.rows("SELECT user_name FROM sys.deltas ORDER BY delta DESC LIMIT 1"))
        .containsExactly(name);
    for (String query :
        List.of("SELECT * FROM %s ORDER BY id", "SELECT * FROM %s_cards ORDER BY id")) {
      assertThat(first.rows(query.formatted(name)))
          .isNotEmpty()
          .isEqualTo(first.rows(query.formatted(name + "_alone")));
    }
  }

  @Test
  void soItHasIfAnUpdateComesBackThroughATableThatTheUserCannotSee() throws Exception {
    first.run(
        "CREATE TABLE ring (id INT PRIMARY KEY, code INT UNIQUE, link INT) WITH (shards = 1)",
        "CREATE TABLE ring_links (id INT PRIMARY KEY, code INT UNIQUE REFERENCES ring (code) ON UPDATE CASCADE) WITH (shards = 1)",
        "ALTER TABLE ring ADD FOREIGN KEY (link) REFERENCES ring_links (code) ON UPDATE CASCADE",
        "INSERT INTO ring VALUES (1, 10, NULL), (2, 20, NULL)",
        "INSERT INTO ring_links VALUES (1, 10), (2, 20)",
        "CREATE USER ring PASSWORD 'x'",
        "GRANT SELECT, INSERT, UPDATE, DELETE ON ring TO ring");
    produce("ring", 0, List.of("3,30,10", "1,11,", "2,10,", "4,40,10"));
    runAs(
            "ring",
            "ingest ring --from kafka:/ring --once --interval 1min --format csv --columns id,code,link")
        .succeeded();
    assertThat(first.rows("SELECT id, link FROM ring WHERE id > 2 ORDER BY id"))
        .containsExactly("3,11", "4,10");
  }

  @Test
  void recordsKeepTheirOrderWhenTheTableGetsAKeyAndAsTheyTakeNumbers() throws Exception {
    first.run(
        "CREATE TABLE steps (id INT NOT NULL, step TEXT, note TEXT, n SERIAL) WITH (shards = 1)");
    produce("steps", 0, List.of("{\"id\":1}", "{\"id\":2,\"note\":\"x\"}", "{\"id\":3}"));
    Process ingest = start("ingest steps --from kafka:/steps --interval 1min --max-records 3");
    awaitRows(ingest, "steps", 3);
    assertThat(first.rows("SELECT id FROM steps ORDER BY n")).containsExactly("1", "2", "3");
    first.run("ALTER TABLE steps ADD PRIMARY KEY (id)");
    produce(
        "steps",
        0,
        Stream.of("'ordered'", "'shipped','note':'x'", "'delivered'")
            .map(it -> "{'id':4,'n':4,'step':%s}".formatted(it).replace('\'', '"'))
            .toList());
    awaitRows(ingest, "steps", 4);
    assertThat(first.rows("SELECT step FROM steps WHERE id = 4")).containsExactly("delivered");
  }

  @Test
  void aRowKeepsItsLargeValuesThroughChangesOfKeyInAnyPartitions() throws Exception {
    first.run("CREATE TABLE moved (id INT PRIMARY KEY, body TEXT)");
    produce("moved", 2, List.of(EVENT.formatted("c", "after", 0, "\"a,\\n\\\"b\"", 0)));
    int[] partitions = {2, 0, 0, 1, 0};
    for (int id = 1; id < partitions.length; id++) {
      produce(
          "moved",
          partitions[id - 1],
          List.of(EVENT.formatted("d", "before", id - 1, "null", id)),
          "__debezium.newkey");
      produce("moved", partitions[id], List.of(EVENT.formatted("c", "after", id, UNLOGGED, id)));
    }
    String ingest = "ingest moved --from kafka:/moved --format debezium --once --interval 1min";
    run(ingest).succeeded();
    assertThat(first.rows("SELECT * FROM moved")).containsExactly("4,a,\n\"b");
    produce("moved", 0, List.of(EVENT.formatted("c", "after", 9, UNLOGGED, 9)));
    assertThat(run(ingest).failed()).contains("REPLICA IDENTITY FULL");
  }

  @Test
  void aRowKeepsItsLargeValuesThroughAChangeOfKeyThatSpansDeltas() throws Exception {
    first.run(
        "CREATE TABLE split (id INT PRIMARY KEY, body TEXT)", "INSERT INTO split VALUES (1, 'x')");
    produce("split", 0, List.of(EVENT.formatted("d", "before", 1, "null", 1)), "__debezium.newkey");
    produce("split", 0, List.of(EVENT.formatted("c", "after", 2, UNLOGGED, 1)));
    run("ingest split --from kafka:/split --format debezium --once --max-records 1").succeeded();
    assertThat(first.rows("TABLE split")).containsExactly("2,x");
  }

  private Run ingestEvents(String table, String... options) throws Exception {
    return run(
        "ingest %s --from kafka:/%1$s --format debezium --once --interval 1min".formatted(table)
            + Stream.of(options).map(" "::concat).collect(Collectors.joining()));
  }

  @Test
  void debeziumFeedsATableOnlyOnceItsForeignKeysAreNotEnforced() throws Exception {
    first.run(
        "CREATE TABLE rack (id INT PRIMARY KEY, body INT, spare INT)",
        "CREATE TABLE crate (id INT PRIMARY KEY, body INT)",
        "CREATE USER rack PASSWORD 'x'",
        "GRANT SELECT, INSERT, UPDATE, DELETE ON rack TO rack");
    produce("rack", 0, List.of(EVENT.formatted("c", "after", 1, 0, 1)));
    Process running = start("ingest rack --from kafka:/rack --format debezium");
    awaitRows(running, "rack", 1);
    first.run(
        "ALTER TABLE crate ADD CONSTRAINT held FOREIGN KEY (body) REFERENCES rack ON DELETE CASCADE",
        "INSERT INTO crate VALUES (3, 1)");
    produce("rack", 0, List.of(EVENT.formatted("d", "before", 1, 0, 2)));
    produce("crate", 0, List.of(EVENT.formatted("c", "after", 4, 2, 3)));
    String remedy = "ALTER TABLE crate ALTER CONSTRAINT held NOT ENFORCED";
    assertThat(running.waitFor()).isOne();
    assertThat(Files.readString(folder.resolve("log")))
        .contains(remedy, "lack the column \"spare\"");
    assertThat(ingestEvents("crate").failed()).contains(remedy);
    String blind =
        runAs("rack", "ingest rack --from kafka:/rack --format debezium --once").failed();
    assertThat(blind).doesNotContain("crate");
    assertThat(first.rows(blind.substring(blind.indexOf("SELECT ")))).containsExactly(remedy);
    assertThat(first.rows("SELECT id FROM rack")).containsExactly("1");

    first.run(remedy);
    ingestEvents("crate").succeeded();
    ingestEvents("rack").succeeded();
    assertThat(first.rows("TABLE rack")).isEmpty();
    assertThat(first.rows("TABLE crate")).containsExactlyInAnyOrder("3,1", "4,2");
  }

  /** Ingest also ends and starts again within transactions, and within repeats. */
  @ParameterizedTest
  @CsvSource({"deferred, 1", "deferred, 7", "deferred, 1000", "plain, 5", "keyless, 5"})
  void aTableEqualsItsSourceThroughSharedKeysAndRepeats(String kind, int mostRecords)
      throws Exception {
    String name = kind + mostRecords;
    long seed = Long.getLong("seed", 1);
    Random random = new Random(seed + mostRecords);
    first.run(
        "CREATE TABLE %s (id INT %s, body INT) WITH (shards = 1)"
            .formatted(name, kind.equals("keyless") ? "" : "PRIMARY KEY"));
    ModelSource source =
        new ModelSource(name, ModelSource.Key.valueOf(kind.toUpperCase(Locale.ROOT)), random);
    for (int round = 0; round < 2; round++) {
      List<ProducerRecord<String, String>> records = source.work(25);
      int cut = Math.max(1, random.nextInt(records.size()));
      for (var part : List.of(records.subList(0, cut), records.subList(cut, records.size()))) {
        produce(part);
        ingestPastDoubts(name, source, mostRecords);
      }
      assertThat(first.rows("TABLE " + name))
          .as("-Dseed=" + seed)
          .containsExactlyInAnyOrderElementsOf(source.rows());
    }
    String versions = "SELECT count(*) FROM %s FOR SYSTEM_TIME ALL".formatted(name);
    long before = first.number(versions);
    produce(source.repeatAll());
    ingestPastDoubts(name, source, mostRecords + 9);
    assertThat(first.number(versions)).as("-Dseed=" + seed).isEqualTo(before);
  }

  /** It may stop only where nothing tells a repeat from the next row of a COPY. */
  private void ingestPastDoubts(String name, ModelSource source, int mostRecords) throws Exception {
    String options = "--max-records " + mostRecords;
    Run run = ingestEvents(name, options);
    for (String place : source.doubtful()) {
      if (run.output().contains("--skip " + place + " ")) {
        options += " --skip " + place;
        run = ingestEvents(name, options);
      }
    }
    run.succeeded();
  }

  @Test
  void aRepeatOfWhatKafkaHasDeletedDoesNotDoubleATableWithNoKey() throws Exception {
    first.run("CREATE TABLE trimmed (id INT, body INT)");
    String stamped = EVENT.replace("}}", ",\"ts_ms\":%d}}");
    long now = System.currentTimeMillis();
    String event = stamped.formatted("c", "after", 1, 0, 10, now);
    produce("trimmed", 0, List.of(event));
    ingestEvents("trimmed").succeeded();
    try (Admin admin = admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition("trimmed", 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
    }
    produce(
        "trimmed", 0, List.of(event, stamped.formatted("c", "after", 2, 0, 20, now + 3_600_000)));
    assertThat(ingestEvents("trimmed").failed()).contains("offset 1", "no primary key");
    ingestEvents("trimmed", "--skip 0:1").succeeded();
    assertThat(first.rows("SELECT id FROM trimmed")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void aNullThatMayStandForALargeArrayDoesNotReplaceIt() throws Exception {
    first.run(
        "CREATE TABLE series (id INT PRIMARY KEY, body FLOAT8[], n INT)",
        "INSERT INTO series VALUES (1, NULL, 0), (2, '{2}', 0), (3, '{3}', 0), (4, '{4}', 7)");
    BiFunction<Integer, Integer, String> create =
        (id, lsn) -> EVENT.formatted("c", "after", id, "null", lsn);
    produce(
        "series",
        0,
        List.of(
            EVENT.formatted("u", "after", 1, "null,\"n\":1", 1),
            EVENT.formatted("u", "after", 2, "null", 2)));
    assertThat(ingestEvents("series").failed()).contains("offset 1", "REPLICA IDENTITY FULL");
    for (List<?> move :
        List.of(List.of(1, "null"), List.of(4, "[4],\"n\":7"), List.of(3, "null"))) {
      int id = (Integer) move.getFirst();
      produce(
          "series",
          0,
          List.of(EVENT.formatted("d", "before", id, move.getLast(), id)),
          "__debezium.newkey");
      produce("series", 0, List.of(create.apply(10 + id, id)), "__debezium.oldkey");
    }
    assertThat(ingestEvents("series", "--skip 0:1").failed())
        .contains("offset 7", "REPLICA IDENTITY FULL");
    assertThat(first.rows("SELECT id FROM series WHERE body IS NULL"))
        .containsExactlyInAnyOrder("11", "14");
  }

  @ParameterizedTest
  @CsvSource({"as_json,JSONB,false", "by_index,FLOAT8[],true"})
  void norDoesItWhereOnlyTheRowShowsThat(String name, String type, boolean hasOldRow)
      throws Exception {
    first.run("CREATE TABLE %s (id INT PRIMARY KEY, body %s)".formatted(name, type));
    BiFunction<Integer, Integer, String> update =
        (id, lsn) ->
            EVENT.formatted(
                "u",
                hasOldRow ? "before\":{\"id\":%d,\"body\":null},\"after".formatted(id) : "after",
                id,
                "null",
                lsn);
    produce(
        name,
        0,
        List.of(
            EVENT.formatted("c", "after", 1, "null", 1),
            update.apply(1, 2),
            EVENT.formatted("c", "after", 2, "[2]", 3),
            update.apply(2, 4)));
    assertThat(ingestEvents(name).failed()).contains("offset 3", "REPLICA IDENTITY FULL");
    assertThat(first.rows("SELECT id FROM " + name + " WHERE body IS NOT NULL"))
        .containsExactly("2");
  }

  @Test
  void aSecondSnapshotDoesNotDoubleATableWithNoKey() throws Exception {
    first.run("CREATE TABLE twice (id INT, body INT)");
    String read = EVENT.replace("}}", ",\"ts_ms\":1}}");
    produce("twice", 0, List.of(read.formatted("r", "after", 1, 0, 10)));
    ingestEvents("twice").succeeded();
    produce(
        "twice",
        0,
        List.of(read.formatted("r", "after", 1, 0, 20), read.formatted("r", "after", 2, 0, 20)));
    assertThat(ingestEvents("twice").failed()).contains("offset 1", "TRUNCATE");
    first.run("TRUNCATE twice");
    ingestEvents("twice").succeeded();
    assertThat(first.rows("SELECT id FROM twice")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void recordsUnderAForeignKeyKeepTheirOrderAcrossSeriesOfLabels() throws Exception {
    first.run(
        "CREATE TABLE grove (id INT PRIMARY KEY, up INT REFERENCES grove ON DELETE CASCADE)",
        "INSERT INTO grove VALUES (1, NULL), (3, 1)");
    try (Admin admin = admin()) {
      admin.createTopics(List.of(new NewTopic("grove", 65, (short) 1))).all().get();
    }
    long now = System.currentTimeMillis();
    produce(
        List.of(
            new ProducerRecord<>("grove", 64, now, null, "2,,0"),
            new ProducerRecord<>("grove", 0, now + 1, null, "3,2,0"),
            new ProducerRecord<>("grove", 64, now + 2, null, "4,3,0"),
            new ProducerRecord<>("grove", 0, now + 3, null, "1,,1")));
    run("ingest grove --from kafka:/grove --once --interval 1min --format csv --columns id,up,sys_op")
        .succeeded();
    assertThat(first.rows("TABLE grove")).containsExactlyInAnyOrder("2,null", "3,2", "4,3");
  }

  @Test
  void anUpdateThatLacksTheLargeValuesOfAnUnknownRowStopsIngest() throws Exception {
    first.run("CREATE TABLE compacted (id INT PRIMARY KEY, body TEXT)");
    produce("compacted", 0, List.of(EVENT.formatted("u", "after", 1, UNLOGGED, 1)));
    assertThat(run("ingest compacted --from kafka:/compacted --format debezium --once").failed())
        .contains("REPLICA IDENTITY FULL");
    assertThat(first.rows("TABLE compacted")).isEmpty();
  }

  /**
   * Timestamps are random, so either half of a change of key may be fetched long before the other.
   */
  @Test
  void largeValuesFollowRandomChangesOfKeyHoweverTheRecordsAreCut() throws Exception {
    first.run("CREATE TABLE shuffled (id INT PRIMARY KEY, body TEXT) WITH (shards = 1)");
    Random random = new Random(Long.getLong("seed", 1));
    Map<Integer, String> source = new HashMap<>();
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    BiFunction<Integer, String, ProducerRecord<String, String>> add =
        (id, event) -> {
          long time = System.currentTimeMillis() - random.nextInt(1_000_000);
          records.add(new ProducerRecord<>("shuffled", id % 3, time, "{\"id\":" + id + "}", event));
          return records.getLast();
        };
    for (int lsn = 0; lsn < 90; lsn++) {
      int id = random.nextInt(7);
      int other = random.nextInt(7);
      if (!source.containsKey(id) || random.nextInt(4) == 0) {
        String op = source.put(id, "v" + lsn) == null ? "c" : "u";
        var _ = add.apply(id, EVENT.formatted(op, "after", id, "\"v" + lsn + "\"", lsn));
      } else if (!source.containsKey(other)) {
        source.put(other, source.remove(id));
        add.apply(id, EVENT.formatted("d", "before", id, "null", lsn))
            .headers()
            .add("__debezium.newkey", new byte[0]);
        var _ = add.apply(other, EVENT.formatted("c", "after", other, UNLOGGED, lsn));
      } else if (random.nextBoolean()) {
        source.remove(id);
        var _ = add.apply(id, EVENT.formatted("d", "before", id, "null", lsn));
      } else {
        var _ = add.apply(id, EVENT.formatted("u", "after", id, UNLOGGED, lsn));
      }
    }
    for (int third = 0; third < 3; third++) {
      produce(records.subList(records.size() * third / 3, records.size() * (third + 1) / 3));
      run("ingest shuffled --from kafka:/shuffled --format debezium --once --max-records "
              + (1 + 6 * third * third))
          .succeeded();
    }
    assertThat(first.rows("SELECT id || '=' || body FROM shuffled"))
        .containsExactlyInAnyOrderElementsOf(
            source.entrySet().stream().map(Object::toString).toList());
    assertThat(first.rows("SELECT id FROM shuffled FOR SYSTEM_TIME ALL WHERE body IS NULL"))
        .isEmpty();
  }

  /** An aborted record leaves the same gap as one that was compacted away. */
  @Test
  void aLargeValueWhoseLastChangeMayBeCompactedAwayIsNotKept() throws Exception {
    first.run("CREATE TABLE stale (id INT PRIMARY KEY, body TEXT)");
    try (Admin admin = admin()) {
      NewTopic topic = new NewTopic("stale", 1, (short) 1);
      admin.createTopics(List.of(topic.configs(Map.of("cleanup.policy", "compact")))).all().get();
    }
    BiFunction<Integer, String, ProducerRecord<String, String>> update =
        (id, body) ->
            new ProducerRecord<>(
                "stale", "{\"id\":" + id + "}", EVENT.formatted("u", "after", id, body, 0));
    produce(List.of(update.apply(1, "\"old\""), update.apply(1, UNLOGGED)));
    try (var producer = producer(Map.of("transactional.id", "stale"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(update.apply(1, "\"new\"")).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(update.apply(3, "\"third\"")).get();
      producer.commitTransaction();
    }
    awaitSettled("stale", 6);
    produce(
        List.of(
            update.apply(2, "\"other\""), update.apply(2, UNLOGGED), update.apply(1, UNLOGGED)));
    assertThat(ingestEvents("stale", "--plain-identity").failed()).contains("--immediate-keys");
    String ingest =
        "ingest stale --from kafka:/stale --format debezium --once --immediate-keys --plain-identity";
    for (int runs = 0; runs < 2; runs++) {
      assertThat(run(ingest).failed()).contains("offset 8", "compacted", "REPLICA IDENTITY FULL");
    }
    produce(List.of(update.apply(3, UNLOGGED)));
    run(ingest + " --skip 0:8").succeeded();
    assertThat(first.rows("SELECT body FROM stale ORDER BY id"))
        .containsExactly("old", "other", "third");
  }

  @Test
  void aDeleteWhoseTombstoneMayHaveExpiredStopsIngest() throws Exception {
    first.run("CREATE TABLE lapsed (id INT PRIMARY KEY)");
    try (Admin admin = admin()) {
      Map<String, String> settings =
          Map.of("cleanup.policy", "compact", "delete.retention.ms", "0");
      admin
          .createTopics(List.of(new NewTopic("lapsed", 1, (short) 1).configs(settings)))
          .all()
          .get();
    }
    LongFunction<ProducerRecord<String, String>> row =
        id -> new ProducerRecord<>("lapsed", "{\"id\":" + id + "}", "{\"id\":" + id + "}");
    String ingest = "ingest lapsed --from kafka:/lapsed --once";
    for (long id = 1; id <= 2; id++) {
      produce(List.of(row.apply(id)));
      run(ingest).succeeded();
    }
    produce(List.of(row.apply(3)));
    try (var producer = producer(Map.of("transactional.id", "lapsed"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("lapsed", "{\"id\":1}", null)).get();
      producer.abortTransaction();
    }
    awaitSettled("lapsed", 5);
    produce(List.of(row.apply(4)));
    assertThat(run(ingest).failed()).contains("delete.retention.ms", "--skip 0:3-4");
    assertThat(first.number("SELECT count(*) FROM lapsed")).isEqualTo(2);
    run(ingest + " --skip 0:3-4").succeeded();
    assertThat(first.number("SELECT count(*) FROM lapsed")).isEqualTo(4);

    first.run("CREATE TABLE renewed (id INT PRIMARY KEY)");
    String renew = "ingest renewed --from kafka:/lapsed";
    Process running = start(renew);
    awaitRows(running, "renewed", 4);
    try (var producer = producer(Map.of("transactional.id", "lapsed"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("lapsed", "{\"id\":2}", null)).get();
      producer.abortTransaction();
    }
    assertThat(running.waitFor()).isOne();
    assertThat(run(renew + " --once").failed()).contains("offset 6", "delete.retention.ms");
  }

  /** Until a topic's first partition has so many offsets, none of them in an open transaction. */
  private void awaitSettled(String topic, long offsets) throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    ListOffsetsOptions committed = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    try (Admin admin = admin()) {
      while (admin
              .listOffsets(Map.of(partition, OffsetSpec.latest()), committed)
              .partitionResult(partition)
              .get()
              .offset()
          < offsets) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void aKeyThatDebeziumMadeUpDeletesNoRowAndARealZeroDoes() throws Exception {
    first.run("CREATE TABLE indexed (id INT PRIMARY KEY, body TEXT)");
    String zero = EVENT.formatted("c", "after", 0, "\"none\"", 0);
    String zeroGoes = EVENT.formatted("d", "before", 0, "\"none\"", 0);
    produce(
        "indexed",
        0,
        List.of(
            zero,
            zeroGoes,
            zeroGoes,
            zero,
            EVENT.formatted("d", "before", 0, "\"\"", 0),
            zero,
            EVENT.formatted("c", "after", 1, "\"OSL\"", 0),
            EVENT.formatted("d", "before", 0, "\"OSL\"", 0)));
    assertThat(run("ingest indexed --from kafka:/indexed --format debezium --once").failed())
        .contains("offset 7", "USING INDEX");
    assertThat(first.rows("SELECT id FROM indexed ORDER BY id")).containsExactly("0", "1");
  }

  /** Such a source logs no old row if the index's columns stay, and else no old key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "rekeyed | u | after                                 | 2",
        "recoded | u | before':{'id':0,'body':'OSL'},'after | 2",
        "zeroed  | d | before                                | 0"
      })
  void aKeyThatTheSourceHasNotLoggedLeavesNoRowBehind(String name, String op, String member, int id)
      throws Exception {
    first.run("CREATE TABLE %s (id INT PRIMARY KEY, body TEXT)".formatted(name));
    BiFunction<Integer, String, ProducerRecord<String, String>> keyed =
        (key, event) -> new ProducerRecord<>(name, 0, "{\"id\":" + key + "}", event);
    produce(
        List.of(
            keyed.apply(1, EVENT.formatted("c", "after", 1, "\"OSL\"", 1)),
            keyed.apply(1, EVENT.formatted("u", "after", 1, "\"\"", 2)),
            keyed.apply(id, EVENT.formatted(op, member.replace('\'', '"'), id, "\"\"", 3))));
    assertThat(ingestEvents(name).failed()).contains("offset 2", "USING INDEX", "--plain-identity");
    assertThat(first.rows("SELECT id FROM " + name)).containsExactly("1");
    ingestEvents(name, "--plain-identity").succeeded();
  }

  @Test
  void aUserWhoMayOnlyWriteKeepsLargeValuesThroughUpdates() throws Exception {
    first.run(
        "CREATE TABLE unread (id INT PRIMARY KEY, body TEXT)",
        "CREATE USER unread PASSWORD 'x'",
        "GRANT INSERT, UPDATE, DELETE ON unread TO unread");
    produce(
        "unread",
        0,
        List.of(
            EVENT.formatted("c", "after", 1, "\"x\"", 0),
            EVENT.formatted("u", "after", 1, UNLOGGED, 1),
            EVENT.formatted("d", "before", 0, "\"x\"", 2)));
    String ingest = "ingest unread --from kafka:/unread --format debezium --once";
    assertThat(runAs("unread", ingest).failed())
        .contains("offset 1", "grant this user SELECT", "--plain-identity");
    assertThat(runAs("unread", ingest + " --plain-identity").failed())
        .contains("offset 2", "grant this user SELECT");
    assertThat(first.rows("TABLE unread")).containsExactly("1,x");
  }

  @Test
  void aTopicWhoseSnapshotHasExpiredStopsTheFirstIngest() throws Exception {
    first.run("CREATE TABLE expired (id INT PRIMARY KEY, body TEXT)");
    produce(
        "expired",
        0,
        Stream.of(1, 2, 3).map(id -> EVENT.formatted("r", "after", id, "null", 0)).toList());
    try (Admin admin = admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
    }
    String ingest = "ingest expired --from kafka:/expired --format debezium --once";
    assertThat(run(ingest).failed()).contains("--skip 0:0-1");
    assertThat(first.rows("TABLE expired")).isEmpty();
    run(ingest + " --skip 0:0-1").succeeded();
    assertThat(first.rows("SELECT id FROM expired")).containsExactly("3");
  }

  @Test
  void aLogThatWasCutAndHasGrownAgainStopsIngestAndAnotherLeaderAloneDoesNot() throws Exception {
    List<String> two = List.of("{\"n\":1}", "{\"n\":2}");
    String ingest = "ingest %s --from kafka:/%1$s --once";
    first.run("CREATE TABLE cut (n INT)", "CREATE TABLE uncut (n INT)");
    produce("cut", 0, two);
    produce("uncut", 0, two);
    kafka.backUp();
    produce("cut", 0, List.of("{\"n\":3}"));
    run(ingest.formatted("cut")).succeeded();
    run(ingest.formatted("uncut")).succeeded();
    kafka.restoreBackup();
    produce("cut", 0, two);
    assertThat(run(ingest.formatted("cut")).failed())
        .contains("partition 0, offset 3", "lost records that were applied");
    assertThat(first.number("SELECT count(*) FROM cut")).isEqualTo(3);
    for (int rows = 4; rows <= 6; rows += 2) {
      produce("uncut", 0, two);
      run(ingest.formatted("uncut")).succeeded();
      assertThat(first.number("SELECT count(*) FROM uncut")).isEqualTo(rows);
    }
  }

  /** As when partitions were added, and the producer hashes each key to another. */
  @Test
  void theLaterRecordOfAKeyWinsThoughItIsInAnotherPartition() throws Exception {
    first.run("CREATE TABLE spread (id INT PRIMARY KEY, round INT)");
    long began = System.currentTimeMillis();
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      for (int id = 0; id < 9000; id++) {
        String value = "{\"id\":%d,\"round\":%d}".formatted(id, round);
        records.add(new ProducerRecord<>("spread", id % (round + 1), began + round, null, value));
      }
    }
    produce(records);
    run("ingest spread --from kafka:/spread --once").succeeded();
    assertThat(first.rows("SELECT round, count(*) FROM spread GROUP BY 1"))
        .containsExactly("2,9000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv"})
  void soItDoesIfThatIsOfAnotherSeriesOfLabels(String format) throws Exception {
    String name = "wide_" + format;
    first.run("CREATE TABLE %s (id INT PRIMARY KEY, round INT)".formatted(name));
    try (Admin admin = admin()) {
      admin.createTopics(List.of(new NewTopic(name, 65, (short) 1))).all().get();
    }
    long began = System.currentTimeMillis();
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int n = 0; n < 100; n++) {
      int id = n % 50;
      int round = n / 50;
      String value =
          (format.equals("csv") ? "%d,%d" : "{\"id\":%d,\"round\":%d}").formatted(id, round);
      records.add(new ProducerRecord<>(name, (id + round) % 2 * 64, began + n, "k" + id, value));
    }
    produce(records);
    String told =
        run("ingest %s --from kafka:/%1$s --format %s --once --interval 1min"
                .formatted(name, format))
            .succeeded();
    assertThat(first.rows("SELECT round, count(*) FROM %s GROUP BY 1".formatted(name)))
        .containsExactly("1,50");
    assertThat(told.lines().filter(it -> it.startsWith("delta "))).hasSize(3);
  }

  @Test
  void aRowStaysInItsPartitionWhenTheTopicGetsMore() throws Exception {
    String follow = "follow grown --name grown --to kafka:/grown --until-delta ";
    first.run("CREATE TABLE grown (id INT PRIMARY KEY)");
    run(follow + first.commit("INSERT INTO grown SELECT generate_series(1, 20)")).succeeded();
    try (Admin admin = admin()) {
      admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(4))).all().get();
    }
    produce("grown", 3, List.of("{}"));
    long last = first.commit("DELETE FROM grown");
    run(follow + last).succeeded();
    for (int partition = 0; partition < 4; partition++) {
      List<String> events = events("grown", partition, last);
      assertThat(ids(events, "delete")).isEqualTo(ids(events, "insert"));
    }
  }

  @Test
  void aRowStaysInItsPartitionThroughARenameOfItsKey() throws Exception {
    first.run(
        "CREATE TABLE lanes (code INT PRIMARY KEY, id INT)",
        "INSERT INTO lanes SELECT g, g FROM generate_series(1, 20) g",
        "ALTER TABLE lanes RENAME code TO lane",
        "ALTER TABLE lanes ALTER lane TYPE BIGINT USING lane + 0");
    long last = first.commit("DELETE FROM lanes");
    run("follow lanes --name lanes --to kafka:/lanes --until-delta " + last).succeeded();
    for (int partition = 0; partition < 3; partition++) {
      List<String> events = events("lanes", partition, last);
      assertThat(ids(events, "delete")).isNotEmpty().isEqualTo(ids(events, "insert"));
      assertThat(ids(events, "delete")).hasSize(2 * Set.copyOf(ids(events, "delete")).size());
    }
  }

  private static List<String> ids(List<String> events, String op) {
    return events.stream()
        .filter(it -> it.contains(op))
        .map(it -> it.replaceAll(".*\"id\":(\\d+).*", "$1"))
        .sorted()
        .toList();
  }

  private void awaitRows(Process ingest, String table, int rows) throws Exception {
    while (first.number("SELECT count(*) FROM " + table) < rows) {
      requireAlive(ingest);
      Thread.sleep(20);
    }
  }

  /** The table has no key, so a record that was applied twice would show. */
  @Test
  void twoInstancesThatAreKilledNeitherRepeatNorSkipARecord() throws Exception {
    first.run("CREATE TABLE scans (n BIGINT)");
    for (int partition = 0; partition < 3; partition++) {
      produce(
          "scans",
          partition,
          IntStream.range(partition * 4000, partition * 4000 + 4000)
              .mapToObj(n -> "{\"n\":" + n + "}")
              .toList());
    }
    String ingest = "ingest scans --from kafka:/scans --max-records 150";
    Process steady = start(ingest);
    for (int rows : List.of(1000, 4000, 7000)) {
      Process brief = start(ingest);
      awaitRows(brief, "scans", rows);
      kill(brief);
    }
    first.run("SET lock_timeout = '2min'", "ALTER TABLE scans ALTER n TYPE TEXT");
    requireAlive(steady);
    kill(steady);
    run(ingest + " --once").succeeded();
    assertThat(first.number("SELECT count(*) FROM scans")).isEqualTo(12_000);
    assertThat(first.number("SELECT count(DISTINCT n) FROM scans")).isEqualTo(12_000);
  }

  /** The catalog's position is behind Kafka's if a follower dies between the two. */
  @Test
  void kafkaSaysWhereToGoOnAndTheEarlierFollowerCanNoLongerCommit() {
    KafkaTopic topic = KafkaTopic.of(kafka.url() + "/fenced", null);
    Registration consumer = new Registration("c", "first", 0, false);
    LongFunction<List<Event>> end =
        delta ->
            List.of(
                new Event(
                    "{\"delta\":%d,\"op\":\"end\",\"before\":null,\"after\":null}"
                        .formatted(delta)
                        .getBytes(UTF_8),
                    null,
                    0));
    try (Outlet earlier = new KafkaOutlet(topic, false);
        Outlet later = new KafkaOutlet(topic, false)) {
      earlier.open(consumer);
      earlier.send(end.apply(5));
      earlier.commit(5);
      earlier.send(end.apply(6));

      assertThat(later.open(consumer)).isEqualTo(5);
      assertThatThrownBy(() -> earlier.commit(6)).hasMessageContaining(topic.toString());
      later.send(end.apply(6));
      later.send(end.apply(7));
      later.commit(7);
      assertThat(followed("fenced", 7)).isEmpty();
      assertThatThrownBy(() -> later.open(new Registration("c", "second", 3, true)))
          .hasMessageContaining("--after-delta");
    }
  }

  @Test
  void aTableGoesFromPostgresThroughDebeziumAndOutAgainWhileProcessesAreKilled() throws Exception {
    String columns = "id n charge exact day moment zoned clock ok code raw doc tags big";
    String create =
        """
        CREATE TABLE orders (id BIGINT PRIMARY KEY, n INT NOT NULL, charge DECIMAL(12,2), exact NUMERIC, day DATE,
          moment TIMESTAMP, zoned TIMESTAMPTZ, clock TIME, ok BOOLEAN, code UUID, raw BYTEA, doc JSONB, tags TEXT[], big TEXT)
        """;
    String ingest =
        "ingest orders --from kafka:/source.public.orders --format debezium --interval 20ms --max-records 40";
    String follow = "follow orders --name out --to kafka:/orders-out";
    first.run(create, "SET max_wait = '3min'");
    try (PostgresServer postgres =
            new PostgresServer(0, List.of("fsync=off", "wal_level=logical"));
        Connection source = postgres.connect()) {
      Random random = new Random(1);
      Sql.run(source, create);
      changeOrders(source, random);
      try (var _ = new DebeziumServer(postgres, kafka)) {
        for (String node : List.of("gateway-2", "column-1", "catalog-1")) {
          List<Process> both = List.of(start(ingest), start(follow));
          changeOrdersUntilFollowed(source, random, both);
          cluster.kill(node);
          changeOrdersUntilFollowed(source, random, both);
          stopCommands();
          cluster.up();
        }
        // Some of these rows end each partition.
        Sql.run(source, "INSERT INTO orders (id, n) SELECT -i, 0 FROM generate_series(1, 30) i");
        Process last = start(ingest);
        while (first.number("SELECT count(*) FROM orders WHERE id < 0") < 30) {
          requireAlive(last);
          Thread.sleep(200);
        }
        List<String> expected = rows(source, "orders", columns);
        assertThat(rows(first.connection(), "orders", columns)).isEqualTo(expected);
        long delta = first.number("SELECT last_delta FROM sys.tables WHERE table_name = 'orders'");
        run(follow + " --until-delta " + delta).succeeded();
        assertThat(followed("orders-out", delta)).containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }

  private void changeOrdersUntilFollowed(Connection source, Random random, List<Process> commands)
      throws Exception {
    long wanted = first.number("SELECT read_delta()") + 3;
    while (first.number("SELECT coalesce(max(delta), 0) FROM sys.consumers WHERE name = 'out'")
        < wanted) {
      changeOrders(source, random);
      for (Process command : commands) {
        requireAlive(command);
      }
      Thread.sleep(100);
    }
  }

  /** PostgreSQL keeps a big value apart from its row, and does not log it again with an update. */
  private static void changeOrders(Connection source, Random random) throws SQLException {
    Sql.run(
        source,
        """
        INSERT INTO orders SELECT i, 0, i * -1.25, trim_scale(i / 8.0), DATE '1960-01-01' + i * 99,
          TIMESTAMP '1969-12-01' + i * INTERVAL '1 day 0.123457 s', now(), localtime, i %% 2 = 0, md5(i::text)::uuid,
          decode(md5(i::text), 'hex'), jsonb_build_object('i', i), ARRAY['a"b', NULL, 'ø,' || i],
          CASE WHEN i %% 10 = 0 THEN (SELECT string_agg(md5(j::text), '') FROM generate_series(i, i + 300) j) END
        FROM generate_series(%1$d, %1$d + 4) i ON CONFLICT DO NOTHING;
        UPDATE orders SET n = n + 1, charge = nullif(charge + 0.25, 0) WHERE id %% 20 = %2$d;
        DELETE FROM orders WHERE id = %3$d
        """
            .formatted(random.nextInt(200), random.nextInt(20), random.nextInt(200)));
  }

  /** The rows that a topic's committed events build, each partition by itself. */
  private List<String> followed(String topic, long through) {
    List<String> rows = new ArrayList<>();
    for (int partition = 0; partition < 3; partition++) {
      FollowedCopy copy = new FollowedCopy();
      events(topic, partition, through).forEach(copy::apply);
      rows.addAll(copy.rows());
    }
    return rows;
  }

  /** A partition's committed events, at least up to the end of a delta. */
  private List<String> events(String topic, int partition, long through) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            kafka.address(),
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    List<String> events = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, partition)));
      FollowedCopy ends = new FollowedCopy();
      while (ends.ended() < through) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          events.add(record.value());
          if (record.value().contains("\"op\":\"end\"")) {
            ends.apply(record.value());
          }
        }
      }
    }
    return events;
  }
}
