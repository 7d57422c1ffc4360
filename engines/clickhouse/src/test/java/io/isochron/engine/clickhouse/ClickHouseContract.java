package io.isochron.engine.clickhouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Aggregation;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import io.isochron.pgvalues.PortableText;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.engine.ServerContract;
import io.isochron.testkit.engine.Showcase;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.tools.ClickHouseServer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;

/** What holds in every build of ClickHouse. */
abstract class ClickHouseContract extends ServerContract {
  private static final CopyId ID = new CopyId(1, 0);

  abstract ClickHouseServer server();

  /**
   * The types of the columns of {@link Showcase}, and then its values, as this build prints them.
   */
  abstract List<String> showcase();

  @Override
  protected ServerProvider plugin() {
    return new ClickHouseProvider();
  }

  @Override
  protected String url() {
    return server().url();
  }

  /** Each is a part. These are more than an old server takes without merging them. */
  @Override
  protected int tinyDeltas() {
    return ALL_SEEDS ? super.tinyDeltas() : 350;
  }

  @Override
  protected List<Consumer<String>> losses() {
    return List.of(
        namespace -> copies(namespace).forEach(table -> server().run("DROP TABLE " + table)),
        namespace -> copies(namespace).forEach(table -> server().run("TRUNCATE TABLE " + table)));
  }

  @Override
  protected Runnable backUp(String namespace) {
    String backup = "backup_" + UUID.randomUUID().toString().replace("-", "");
    server().run("CREATE DATABASE " + backup);
    List<String> saved = tables(namespace);
    saved.forEach(table -> copy(table, table.replace("kestrel", backup)));
    return () -> {
      tables(namespace).forEach(table -> server().run("DROP TABLE " + table));
      saved.forEach(table -> copy(table.replace("kestrel", backup), table));
    };
  }

  private void copy(String from, String to) {
    server().run("CREATE TABLE " + to + " AS " + from);
    server().run("INSERT INTO " + to + " SELECT * FROM " + from);
  }

  private List<String> tables(String namespace) {
    String prefix = "kestrel." + namespace + "_";
    try (Server client = client(namespace)) {
      return Stream.concat(client.list().stream(), Stream.of("writer"))
          .map(suffix -> prefix + suffix)
          .toList();
    }
  }

  private List<String> copies(String namespace) {
    return tables(namespace).stream().filter(table -> !table.endsWith("_writer")).toList();
  }

  private Server client(String namespace) {
    return plugin().client(ServerUrl.parse(url()), namespace);
  }

  /** Runs a test on a new engine, which is given with its namespace. */
  private void withEngine(BiConsumer<ServerEngine, String> test) {
    String namespace = ServerEngine.namespace(UUID.randomUUID(), "own");
    try (ServerEngine engine = new ServerEngine(client(namespace), new SimDisk(0).mount())) {
      test.accept(engine, namespace);
    }
  }

  private static void apply(Copy copy, long from, long to) {
    NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(from, to)));
  }

  private static void assertDamaged(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            IsochronException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DAMAGED));
  }

  @Test
  void aServerIsFit() {
    try (Server trial = client("isochron_fit")) {
      assertThatCode(trial::check).doesNotThrowAnyException();
    }
    try (Server stranger = plugin().client(ServerUrl.parse(url().replace("@", "x@")), "fit")) {
      assertThatThrownBy(stranger::check).hasMessageContaining("Code: ");
    }
  }

  /** A power loss may take any part, since none is synced. */
  @Test
  void anInsertThatIsLostFromTheMiddleOfTheChainIsNoticed() {
    withEngine(
        (engine, namespace) -> {
          try (Copy copy = engine.open(ID)) {
            apply(copy, 0, 10);
            Runnable beforeSecond = backUp(namespace);
            apply(copy, 10, 20);
            BatchCursor third =
                NumberedRows.upserts(LongStream.range(20, 30))
                    .map(
                        batch -> {
                          beforeSecond.run();
                          return batch;
                        });
            NumberedRows.apply(copy, third);
            assertDamaged(() -> NumberedRows.writers(copy, 3, 15));
            assertDamaged(() -> NumberedRows.count(copy, Scan.at(3)));
          }
          assertDamaged(() -> engine.open(ID));
        });
  }

  /** A paused server takes a request long after the node has given up on it, and tried again. */
  @Test
  void anInsertThatArrivesAfterItsSuccessorIsNoticed() {
    withEngine(
        (engine, _) -> {
          try (Copy copy = engine.open(ID)) {
            apply(copy, 0, 10);
            BatchCursor late =
                NumberedRows.upserts(LongStream.range(10, 20))
                    .map(
                        batch -> {
                          try (Copy reopened = engine.open(ID)) {
                            apply(reopened, 20, 30);
                          }
                          return batch;
                        });
            NumberedRows.apply(copy, late);
            assertDamaged(() -> NumberedRows.count(copy, Scan.at(2)));
          }
        });
  }

  @Test
  void theBlocksOfAnApplyThatBrokeOffAreTakenBack() {
    withEngine(
        (engine, namespace) -> {
          try (Copy copy = engine.open(ID)) {
            apply(copy, 0, 10);
            BatchCursor endless =
                NumberedRows.upserts(LongStream.range(0, 600_000))
                    .map(
                        batch -> {
                          String count =
                              "SELECT count() > 100 FROM " + copies(namespace).getFirst();
                          if (server().run(count).contains("1")) {
                            throw SqlState.NODE_UNREACHABLE.error("the peer is gone");
                          }
                          return batch;
                        });
            assertThatThrownBy(() -> NumberedRows.apply(copy, endless))
                .hasMessage("the peer is gone");
          }
          try (Copy copy = engine.open(ID)) {
            apply(copy, 5, 20);
            assertThat(NumberedRows.count(copy, Scan.at(2))).isEqualTo(20);
            assertThat(NumberedRows.count(copy, Scan.history(0, 2))).isEqualTo(25);
          }
        });
  }

  @Test
  void purgedVersionsLeaveTheServersParts() {
    withEngine(
        (engine, namespace) -> {
          try (Copy copy = engine.open(ID)) {
            apply(copy, 0, 100_000);
            apply(copy, 0, 100_000);
            copy.dropHistory(2);
            NumberedRows.settle(copy);
            assertThat(NumberedRows.count(copy, Scan.at(2))).isEqualTo(100_000);
            String rows =
                "SELECT count() FROM " + copies(namespace).getFirst() + " WHERE sys_key != ''";
            assertThat(server().run(rows)).containsExactly("100000");
          }
        });
  }

  @Test
  @ResourceLock(Showcase.NAME)
  void aViewHasATablesOwnNamesAndTypesAndAnswersExactlyOrFails() {
    String name = Showcase.NAME.replace("\\", "\\\\").replace("`", "\\`");
    try (Showcase table = new Showcase(client("isochron_shown"))) {
      String values = showcase().getLast();
      assertThat(server().read(name, 1, "*"))
          .containsExactlyInAnyOrder("full\t-7\t" + values, "\t-7" + "\t\\N".repeat(10));
      table.replaceColumnsByDefaults();
      assertThat(server().read(name, 2, "*"))
          .containsExactlyInAnyOrder("full\t-7\t" + values, "\t-7\t" + values);
      String types =
          Stream.of("n", "yes", "cents", "day", "moment", "id", "`" + name + "`")
              .map(column -> "toTypeName(" + column + ")")
              .collect(Collectors.joining(", "));
      assertThat(server().read(name, 2, types)).containsOnly(showcase().getFirst());
      table.checkRefusals(delta -> server().read(name, delta, "n"), () -> backUp("isochron_shown"));
    }
  }

  @Test
  @ResourceLock(Showcase.NAME)
  void theServerGroupsCountsAndSumsExactly() {
    try (Showcase table = new Showcase(client("isochron_summed"))) {
      table.checkAggregates(() -> backUp("isochron_summed"), "wide");
    } finally {
      server().run("DROP TABLE IF EXISTS kestrel." + Sql.name(Showcase.NAME));
    }
  }

  @Test
  void aTableOfTheUsersOwnIsNeverReplacedByAView() {
    String url = url().replace("kestrel", "taken");
    server().run("CREATE DATABASE taken");
    server().run("CREATE VIEW taken." + Sql.name(Showcase.NAME) + " AS SELECT 42");
    try (var _ = new Showcase(plugin().client(ServerUrl.parse(url), "isochron_taken"))) {
      assertThat(server().run("SELECT * FROM taken." + Sql.name(Showcase.NAME)))
          .containsExactly("42");
    }
  }

  @Test
  void theWriterIsReplacedOnlyByOneWhoKnowsIt() {
    try (Server tables = client("isochron_writer")) {
      assertThat(tables.writer()).isEmpty();
      assertThat(tables.replaceWriter(null, "a")).isTrue();
      assertThat(tables.replaceWriter(null, "b")).isFalse();
      assertThat(tables.replaceWriter("b", "c")).isFalse();
      assertThat(tables.replaceWriter("a", "d")).isTrue();
      assertThat(tables.writer()).contains("d");
      server().run("INSERT INTO kestrel.isochron_writer_writer VALUES ('raced', 1, 0)");
      assertThat(tables.writer()).contains("d+raced");
      assertThat(tables.list()).isEmpty();
    }
  }

  @Test
  void aWidenedArrayKeepsItsValuesAtEveryDelta() {
    checkWidening(DataType.character(4).array(), DataType.TEXT.array(), "{HAM,NULL}");
    checkWidening(DataType.REAL.array(), DataType.DOUBLE.array(), "{0.1}");
  }

  private void checkWidening(DataType narrow, DataType wide, String text) {
    BytesVector value = new BytesVector(1);
    PortableText.parse(narrow, BytesVector.of(text.getBytes(UTF_8)), value);
    withEngine(
        (engine, _) -> {
          try (Copy copy = engine.open(ID)) {
            applyValue(copy, narrow, 5000, value.get(0));
            applyValue(copy, narrow, 100, value.get(0));
            copy.apply(3, withFiller(narrow), NumberedRows.deletes(LongStream.range(0, 10)));
            applyValue(copy, wide, 1, value.get(0));
            assertThat(fillers(copy, 0)).hasSize(5101).containsOnly(value.get(0));
            copy.dropHistory(4);
            NumberedRows.settle(copy);
            assertThat(fillers(copy, 4)).hasSize(4991).containsOnly(value.get(0));
          }
        });
  }

  private static Schema withFiller(DataType type) {
    return NumberedRows.SCHEMA.withColumns(
        List.of(
            NumberedRows.SCHEMA.columns().getFirst(),
            new Column(NumberedRows.FILLER, "filler", type, false, null)));
  }

  private static void applyValue(Copy copy, DataType type, int rows, byte[] value) {
    copy.apply(
        copy.applied() + 1,
        withFiller(type),
        NumberedRows.upserts(LongStream.range(0, rows))
            .map(
                batch -> {
                  BytesVector values = new BytesVector(batch.rows());
                  Collections.nCopies(batch.rows(), value).forEach(values::append);
                  return batch.with(NumberedRows.FILLER, values);
                }));
  }

  private static List<byte[]> fillers(Copy copy, long from) {
    List<byte[]> found = new ArrayList<>();
    try (BatchCursor versions =
        copy.scan(Scan.history(from, copy.applied(), NumberedRows.FILLER))) {
      versions.forEach(
          batch -> {
            for (int row = 0; row < batch.rows(); row++) {
              found.add(((BytesVector) batch.column(NumberedRows.FILLER)).get(row));
            }
          });
    }
    return found;
  }

  /** Only sums and views use that column, so a check of the rows would not come upon it. */
  @Test
  void aScanRefusesAKeyColumnThatWasChangedByHand() {
    int key = NumberedRows.SCHEMA.keyColumns().getFirst().id();
    withEngine(
        (engine, namespace) -> {
          try (Copy copy = engine.open(ID)) {
            NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 5)));
            for (String change : List.of("sys_try + 1, 1, 77", "sys_try, -1, 3")) {
              server()
                  .run(
                      "INSERT INTO %1$s (sys_key, sys_from, sys_try, sys_sign, c%2$d) SELECT sys_key, sys_from, %3$s FROM %1$s WHERE c%2$d = 3 AND sys_sign = 1"
                          .formatted(copies(namespace).getFirst(), key, change));
            }
            assertDamaged(() -> NumberedRows.count(copy, Scan.at(1)));
          }
        });
  }

  @Test
  void aRetypedColumnIsNotSummedAndFailsTheIdleCheck() {
    Column key = NumberedRows.SCHEMA.keyColumns().getFirst();
    Column cents =
        new Column(ColumnIds.of(1, false), "cents", DataType.decimal(12, 2), false, null);
    Batch row =
        new Batch(1, new int[] {ColumnIds.KEY}, new Vector[] {NumberedRows.keys(1)})
            .with(ColumnIds.OP, LongVector.filled(ColumnIds.UPSERT, 1))
            .with(cents.id(), LongVector.filled(1250, 1));
    Aggregation sum =
        new Aggregation(List.of(), List.of(new Aggregation.Measure(cents.id(), true)));
    for (Consumer<Copy> request :
        List.<Consumer<Copy>>of(it -> it.aggregate(1, sum), Copy::verify)) {
      for (Column changed : List.of(cents, key)) {
        withEngine(
            (engine, namespace) -> {
              try (Copy copy = engine.open(ID)) {
                copy.apply(
                    1,
                    new Schema(List.of(key, cents), List.of(key.id())),
                    BatchCursor.of(List.of(row)));
                request.accept(copy);
                server()
                    .run(
                        "ALTER TABLE %s MODIFY COLUMN c%d Nullable(Decimal(12, 0))"
                            .formatted(copies(namespace).getFirst(), changed.id()));
                assertDamaged(() -> request.accept(copy));
              }
            });
      }
    }
  }
}
