package io.isochron.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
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
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Scan;
import io.isochron.engine.server.Generation;
import io.isochron.engine.server.Server;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.ServerProvider;
import io.isochron.engine.server.ServerUrl;
import io.isochron.testkit.engine.NumberedRows;
import io.isochron.testkit.engine.ServerContract;
import io.isochron.testkit.engine.Showcase;
import io.isochron.testkit.postgres.PostgresServer;
import io.isochron.testkit.sim.SimDisk;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

class PostgresContractTest extends ServerContract {
  private static PostgresServer server;

  @BeforeAll
  static void start() throws IOException {
    server = new PostgresServer(0, List.of("max_connections=300"));
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Override
  protected ServerProvider plugin() {
    return new PostgresProvider();
  }

  @Override
  protected String url() {
    return server.url();
  }

  @Override
  protected List<Consumer<String>> losses() {
    return List.of(
        schema -> execute("DROP SCHEMA " + schema + " CASCADE"),
        schema -> forTables(schema, "current", "TRUNCATE " + schema + ".%I"),
        schema -> forTables(schema, "history", "DELETE FROM " + schema + ".%I"),
        schema ->
            forTables(schema, "current", "ALTER TABLE " + schema + ".%I ALTER sys_from TYPE text"));
  }

  @Override
  protected Runnable backUp(String schema) {
    String saved = "saved_" + UUID.randomUUID().toString().replace('-', '_');
    execute("CREATE SCHEMA " + saved);
    forTables(schema, "", "CREATE TABLE " + saved + ".%1$I AS TABLE " + schema + ".%1$I");
    return () ->
        execute("DROP SCHEMA %s CASCADE; ALTER SCHEMA %s RENAME TO %1$s".formatted(schema, saved));
  }

  @Test
  @ResourceLock(Resources.GLOBAL) // The other tests share the server.
  void aServerThatStopsSyncingIsUnfitAndCommitsNothing() {
    try (Server client = plugin().client(ServerUrl.parse(url()), "isochron_unsynced")) {
      client.check();
      execute("ALTER SYSTEM SET fsync = off");
      try {
        reload();
        assertThatThrownBy(client::check).hasMessageContaining("fsync = off");
        assertThatThrownBy(() -> client.drop(new Generation(new CopyId(1, 1), 1)))
            .hasMessageContaining("fsync = off");
      } finally {
        execute("ALTER SYSTEM RESET fsync");
        reload();
      }
    }
  }

  @Test
  @ResourceLock(Resources.GLOBAL)
  void copiesLiveInADatabaseThatPublishesEveryTable() {
    String namespace = "isochron_published";
    try (Engine engine =
        new ServerEngine(
            plugin().client(ServerUrl.parse(url()), namespace), new SimDisk(0).mount())) {
      try (Copy older = engine.open(new CopyId(1, 0))) {
        NumberedRows.apply(older, NumberedRows.upserts(LongStream.range(0, 10)));
      }
      forTables(namespace, "", "ALTER TABLE " + namespace + ".%I REPLICA IDENTITY DEFAULT");
      execute("CREATE PUBLICATION everything FOR ALL TABLES");
      for (int shard = 0; shard < 2; shard++) {
        try (Copy copy = engine.open(new CopyId(1, shard))) {
          NumberedRows.apply(copy, NumberedRows.upserts(LongStream.range(0, 20)));
          assertThat(NumberedRows.count(copy, Scan.at(copy.applied()))).isEqualTo(20);
        }
      }
    } finally {
      execute("DROP PUBLICATION IF EXISTS everything");
    }
  }

  @Test
  @ResourceLock(Resources.GLOBAL)
  void commitsThatWaitForAnAbsentStandbyDoNotPileUp() {
    ServerUrl url = ServerUrl.parse(url());
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://%s:%s/postgres".formatted(url.host(), url.port()));
    source.setUser(url.user());
    source.setPassword(url.password());
    execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    try (Sessions sessions = new Sessions(source, "the server", 1, Duration.ofSeconds(1))) {
      reload();
      for (String table : List.of("a", "b", "c")) {
        assertThatThrownBy(
                () -> sessions.write(session -> session.update("CREATE TABLE " + table + " ()")))
            .isInstanceOf(IsochronException.class);
      }
      String waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
      assertThat(sessions.read(session -> session.query(waiting)).size()).isLessThanOrEqualTo(1);
    } finally {
      execute("ALTER SYSTEM RESET synchronous_standby_names");
      reload();
    }
  }

  @Test
  void aCopyNamesTheColumnThatAnUnfinishedApplyHasAdded() {
    Column key = NumberedRows.SCHEMA.keyColumns().getFirst();
    Column added = new Column(ColumnIds.of(1, false), "added", DataType.INTEGER, false, null);
    BatchCursor dies =
        () -> {
          throw SqlState.UNAVAILABLE.error("the node dies");
        };
    try (Engine engine =
        new ServerEngine(
            plugin().client(ServerUrl.parse(url()), "isochron_widened"), new SimDisk(0).mount())) {
      try (Copy copy = engine.open(new CopyId(1, 0))) {
        copy.apply(1, new Schema(List.of(key), List.of(key.id())), BatchCursor.of(List.of()));
        assertThatThrownBy(
                () -> copy.apply(2, new Schema(List.of(key, added), List.of(key.id())), dies))
            .hasMessageContaining("dies");
      }
      try (Copy copy = engine.open(new CopyId(1, 0))) {
        assertThat(copy.applied()).isEqualTo(1);
        assertThat(copy.typedColumns()).containsExactly(added.id());
      }
    }
  }

  /** Neither change fails a statement: the first keeps the width, and the second the type. */
  @ParameterizedTest
  @ValueSource(strings = {"cents TYPE double precision", "at TYPE timestamp(0)"})
  void aColumnThatIsRetypedUnderAnOpenCopyIsNeitherReadNorWritten(String change) {
    String namespace = "isochron_retyped_" + change.length();
    Column key = NumberedRows.SCHEMA.keyColumns().getFirst();
    Column cents = new Column(ColumnIds.of(1, false), "cents", DataType.BIGINT, false, null);
    Column at = new Column(ColumnIds.of(2, false), "at", DataType.TIMESTAMP, false, null);
    Schema schema = new Schema(List.of(key, cents, at), List.of(key.id()));
    Batch row =
        new Batch(
            1,
            new int[] {ColumnIds.KEY, ColumnIds.OP, cents.id(), at.id()},
            new Vector[] {
              NumberedRows.keys(1),
              LongVector.filled(ColumnIds.UPSERT, 1),
              LongVector.filled(1250, 1),
              LongVector.filled(1250, 1)
            });
    try (Engine engine =
            new ServerEngine(
                plugin().client(ServerUrl.parse(url()), namespace), new SimDisk(0).mount());
        Copy copy = engine.open(new CopyId(1, 0))) {
      copy.apply(1, schema, BatchCursor.of(List.of(row)));
      assertThat(copy.lookup(1, row.keys()).getFirst().exists()).isTrue();
      forTables(namespace, "current", "ALTER TABLE " + namespace + ".%I ALTER " + change);

      assertThatThrownBy(() -> copy.lookup(1, row.keys())).isInstanceOf(IsochronException.class);
      assertThatThrownBy(() -> NumberedRows.count(copy, Scan.at(1)))
          .isInstanceOf(IsochronException.class);
      assertThatThrownBy(() -> copy.apply(2, schema, BatchCursor.of(List.of(row))))
          .isInstanceOf(IsochronException.class);
      assertThatThrownBy(() -> engine.open(new CopyId(1, 0)))
          .hasMessageContaining("changed the type");
    }
  }

  @Test
  void aKeyThatIsGivenAnotherCollationIsNotReadInThatOrder() {
    String namespace = "isochron_collated";
    Column key = new Column(ColumnIds.of(0, true), "code", DataType.TEXT, true, null);
    Schema schema = new Schema(List.of(key), List.of(key.id()));
    BytesVector keys = schema.keyCodec().encode(BytesVector.of(new byte[] {'a'}));
    Batch row =
        new Batch(1, new int[] {ColumnIds.KEY}, new Vector[] {keys})
            .with(ColumnIds.OP, LongVector.filled(ColumnIds.UPSERT, 1));
    try (Engine engine =
            new ServerEngine(
                plugin().client(ServerUrl.parse(url()), namespace), new SimDisk(0).mount());
        Copy copy = engine.open(new CopyId(1, 0))) {
      copy.apply(1, schema, BatchCursor.of(List.of(row)));
      assertThat(copy.lookup(1, keys).getFirst().exists()).isTrue();
      forTables(
          namespace, "(current|history)", "ALTER TABLE " + namespace + ".%I ALTER code TYPE text");
      assertThatThrownBy(() -> copy.lookup(1, keys)).isInstanceOf(IsochronException.class);
    }
  }

  @Test
  void anEmptiedServerCostsNoLoginForEachCopy() {
    String namespace = "isochron_emptied";
    Server client = plugin().client(ServerUrl.parse(url() + "?connections=1"), namespace);
    try (Engine engine = new ServerEngine(client, new SimDisk(0).mount())) {
      List<Copy> copies =
          IntStream.range(0, 6).mapToObj(it -> engine.open(new CopyId(1, it))).toList();
      copies.forEach(copy -> NumberedRows.apply(copy, NumberedRows.upserts(LongStream.of(1))));
      String backends = backendsOf(namespace);
      forTables(namespace, "s0[0-2].*", "DROP TABLE " + namespace + ".%I");
      forTables(namespace, "", "TRUNCATE " + namespace + ".%I");
      for (Copy copy : copies) {
        assertThatThrownBy(copy::verify).isInstanceOf(IsochronException.class);
        assertThatThrownBy(() -> NumberedRows.apply(copy, NumberedRows.upserts(LongStream.of(2))))
            .isInstanceOf(IsochronException.class);
      }
      try (Copy fresh = engine.open(new CopyId(2, 0))) {
        NumberedRows.apply(fresh, NumberedRows.upserts(LongStream.of(1)));
      }
      assertThat(backendsOf(namespace)).isEqualTo(backends);
    }
  }

  @Test
  void aFunctionHasATablesOwnNamesAndTypesAndAnswersExactlyOrFails() {
    String schema = "isochron_shown";
    String values =
        "t,-32768,-9223372036854775808,-999.99,-9999999999999999999999999999.9999999999,0.1,"
            + "1969-12-31,\"1969-12-31 23:59:59.999999\",f0112233-4455-6677-e899-aabbccddeeff,é')";
    try (Showcase table = new Showcase(plugin().client(ServerUrl.parse(url()), schema))) {
      assertThat(shown("shown::text", 1))
          .containsExactlyInAnyOrder("(full,-7," + values, "(\"\",-7" + ",".repeat(10) + ")");
      table.replaceColumnsByDefaults();
      assertThat(shown("shown::text", 2))
          .containsExactlyInAnyOrder("(full,-7," + values, "(\"\",-7," + values);
      assertThat(
              shown(
                  "concat_ws(' ', pg_typeof(wide), pg_typeof(day), "
                      + Columns.quoted(Showcase.NAME)
                      + ")",
                  2))
          .containsOnly("numeric date é'");
      table.checkRefusals(
          delta -> shown("n", delta),
          () -> {
            String saved = "saved_" + UUID.randomUUID().toString().replace('-', '_');
            String stores = "(current|history)";
            execute("CREATE SCHEMA " + saved);
            forTables(
                schema, stores, "CREATE TABLE " + saved + ".%1$I AS TABLE " + schema + ".%1$I");
            return () ->
                forTables(
                    schema,
                    stores,
                    "DROP TABLE "
                        + schema
                        + ".%1$I; CREATE TABLE "
                        + schema
                        + ".%1$I AS TABLE "
                        + saved
                        + ".%1$I");
          });
    }
  }

  @Test
  void theServerGroupsCountsAndSumsExactly() {
    try (Showcase table =
        new Showcase(plugin().client(ServerUrl.parse(url()), "isochron_summed"))) {
      table.checkAggregates(() -> backUp("isochron_summed"));
    }
  }

  private static List<String> shown(String value, long delta) {
    String function = "isochron_shown." + Columns.quoted(Showcase.NAME);
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT " + value + " FROM " + function + "(" + delta + ") shown")) {
      List<String> lines = new ArrayList<>();
      while (rows.next()) {
        lines.add(rows.getString(1));
      }
      return lines;
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  private static String backendsOf(String application) {
    String pids =
        "SELECT array_agg(pid ORDER BY pid) FROM pg_stat_activity WHERE application_name = '%s'"
            .formatted(application);
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(pids)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static void reload() {
    execute("SELECT pg_reload_conf(), pg_sleep(1)");
  }

  private static void forTables(String schema, String suffix, String statement) {
    execute(
        """
        DO $$ DECLARE t text; BEGIN
          FOR t IN SELECT tablename FROM pg_tables WHERE schemaname = '%s' AND tablename ~ '%s$' LOOP
            EXECUTE format('%s', t);
          END LOOP;
        END $$
        """
            .formatted(schema, suffix, statement));
  }

  private static void execute(String sql) {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
