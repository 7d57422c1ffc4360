package io.isochron.sql;

import static io.isochron.core.schema.DataType.BIGINT;
import static io.isochron.core.schema.DataType.INTEGER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Shards;
import io.isochron.core.schema.DataType;
import io.isochron.executor.Query;
import io.isochron.executor.plan.Plan;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.testkit.postgres.Answer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What PostgreSQL cannot vouch for: history, and the shapes on which speed depends. */
final class PlannerTest {
  private final MemoryDatabase database = new MemoryDatabase();

  @BeforeEach
  void createTables() throws IOException {
    database.run(Scripts.text("tables.sql"));
    database.run("update t set a = 11 where id = 1; delete from t where id = 2"); // Deltas 4 and 5.
  }

  private List<String> rows(String sql, String... parameters) {
    return database.run(sql, parameters).rows();
  }

  private PointRead pointRead(String sql, DataType... declared) {
    return ((Planned.Select) database.plan(sql, declared)).pointRead();
  }

  private List<String> namedKeys(String delete) {
    Plan keys = ((Planned.Change) database.plan(delete)).namedKeys();
    return keys == null ? null : database.lines(keys);
  }

  @Test
  void aTableIsReadAtTheDeltaThatItNames() {
    assertThat(rows("select a from t for system_time as of delta 3 where id = 1"))
        .containsExactly("10");
    assertThat(rows("select x.a from t for system_time as of delta $1 x where id = 1", "4"))
        .containsExactly("11");
    assertThat(
            rows(
                "select old.a, t.a from t for system_time as of delta 1 as old join t using (id) where old.a <> t.a"))
        .containsExactly("10|11");
  }

  @Test
  void theResolverIsToldWhichVersionIsMeant() {
    Planned planned =
        database.plan(
            """
            select 1 from t for system_time as of timestamptz '2027-01-05 12:00+00',
              u for system_time as of $1, changes('public.V', 1, $2), sys.deltas\
            """);
    assertThat(planned.parameterTypes()).containsExactly(DataType.TIMESTAMPTZ, BIGINT);
    assertThat(planned.resolved().keySet())
        .map(it -> it.name() + " " + it.period() + " " + it.arguments())
        .containsExactly(
            "t AS_OF_TIME [Literal[text=2027-01-05 12:00:00+00]]",
            "u AS_OF_TIME [Parameter[index=0]]",
            "v CHANGES [Literal[text=1], Parameter[index=1]]",
            "sys.deltas CURRENT []");
  }

  @Test
  void hiddenColumnsAreLeftOutOfAStar() {
    assertThat(database.run("select * from t for system_time all").columns()).hasSize(6);
    assertThat(
            rows("select a, sys_from, sys_to from t for system_time all where id = 1 order by 2"))
        .containsExactly("10|1|4", "11|4|null");
    assertThat(rows("select count(*) from t where sys_shard between 0 and 63"))
        .containsExactly("5");
    assertThat(database.attempt("select sys_to from t").state()).isEqualTo("42703");
  }

  @Test
  void aKeyDoesNotDetermineTheColumnsOfHistory() {
    assertThat(database.attempt("select a from t for system_time all group by id").state())
        .isEqualTo("42803");
  }

  @Test
  void changesGiveTheirOperation() {
    assertThat(rows("select * from changes('t', 3, 5) order by id"))
        .containsExactly("1|11|3|open|120.50|Ärger|0", "2|null|null|null|null|null|1");
  }

  @Test
  void sessionFunctionsAreLeftToTheGateway() {
    assertThat(database.run("select read_delta(), await_applied(5)"))
        .isEqualTo(Answer.of(List.of("read_delta int8", "await_applied int8"), List.of("5|5")));
    assertThat(database.attempt("select await_applied()").state()).isEqualTo("42883");
  }

  @Test
  void oneRowByItsKeyIsAPointRead() {
    PointRead read =
        pointRead("select read_delta(), a, id, sys_from from t where id = $1", INTEGER);
    assertThat(read.outputs())
        .containsExactly(
            PointRead.Delta.READ_DELTA,
            new PointRead.Value(ColumnIds.of(1, false), INTEGER),
            new PointRead.KeyPart(0, BIGINT),
            PointRead.Delta.SYS_FROM);
    byte[] key = read.encode(read.keyParts(_ -> LongVector.filled(1, 1)));
    assertThat(database.table("t").find(key, 5).sysFrom()).isEqualTo(4);
    assertThat(pointRead("select * from v where line = 1 and zone = $1 limit 1")).isNotNull();
    assertThat(pointRead("select * from stock where item = 'a'")).isNotNull();
    assertThat(
            pointRead(
                    "select a from t for system_time as of delta $2 where id = $1", BIGINT, INTEGER)
                .delta(i -> LongVector.filled(i, 1)))
        .hasValue(1);
  }

  @Test
  void aPointReadOfAnImpossibleKeyFindsNothing() {
    PointRead read = pointRead("select a from u where id = $1", BIGINT);
    assertThat(read.keyParts(_ -> LongVector.filled((1L << 32) + 1, 1))).isNull();
    assertThat(read.keyParts(_ -> MemoryDatabase.parse(BIGINT, null))).isNull();
  }

  @Test
  void anythingMoreIsNotAPointRead() {
    assertThat(
            List.of(
                "select a + 1 from t where id = 1",
                "select a from t where id = 1 and a = 2",
                "select a from t where id = 1 and id = 2",
                "select a from t where id in (1, 2)",
                "select a from t where id = 1.5",
                "select a from t where id = 1 limit 0",
                "select a from t where id = 1 offset 1",
                "select a from t where id::text = '1'",
                "select a from t where id = $1::bigint::smallint",
                "select a from v where line = 1",
                "select note from stock where item = 'abc'::varchar(2)",
                "select a from t for system_time all where id = 1"))
        .allSatisfy(sql -> assertThat(pointRead(sql)).as(sql).isNull());
  }

  @Test
  void aDeleteByKeyNamesAbsentKeysButNotImpossibleOnes() {
    assertThat(namedKeys("delete from u where id in (1, 50, 4294967297, 2.5, null)"))
        .containsExactly("1", "50");
    assertThat(namedKeys("delete from stock where item = 'a' or item = 'far too long'"))
        .containsExactly("a");
    assertThat(
            namedKeys(
                "delete from v where line in (1, 2) and zone = '00000000-0000-0000-0000-000000000009'"))
        .hasSize(2);
    assertThat(namedKeys("delete from u where id = 1 and a = 10")).isNull();
    assertThat(namedKeys("delete from v where line = 1")).isNull();
  }

  @Test
  void aJoinOfRowsByKeyScansNothing() {
    assertThat(rows("select t.a, u.a from u, t where u.id = t.id and t.id = 3"))
        .containsExactly("null|20");
    assertThat(rows("select u.a from t left join u using (id) where id in (1, 4) order by 1"))
        .containsExactly("10", "null");
    assertThat(database.table("t").scans + database.table("u").scans).isZero();
  }

  @Test
  void correlatedSubqueriesBecomeJoins() {
    assertThat(
            List.of(
                "select 1 from t where exists (select 1 from u where u.a = t.a and u.id <> t.b)",
                "select 1 from t where a in (select a from u)",
                "select (select day from u where u.id = t.b) from t",
                "select count(*) filter (where exists (select 1 from u where u.a = t.a)) from t",
                "select sum((select max(id) from u where u.a = t.a)) filter (where b > 1) from t",
                "select sum((select max(id) from u where u.a = t.a)) over (order by id) from t",
                "select 1 from t where b = 1 or not exists (select 1 from u where u.a = t.a)",
                "select (select count(*) + 1 from u where u.a = t.a) from t"))
        .allSatisfy(
            sql -> assertThat(database.plan(sql).plan().toString()).doesNotContain("Subquery"));
  }

  @Test
  void aSubqueryInAnAggregateOrItsKeyIsNotRunForEachRow() {
    database.run("create table many (k int primary key, v int)");
    database.run("insert into many select i, i * 2 from generate_series(1, 300) g (i)");
    assertThat(rows("select sum(case when k in (select v from many) then 1 else 0 end) from many"))
        .containsExactly("150");
    assertThat(rows("select k in (select v from many), count(*) from many group by 1"))
        .containsExactly("f|150", "t|150");
    assertThat(database.table("many").scans).isLessThan(10 * Shards.DEFAULT);
  }

  /** In the order of the text, the first join has 12.5 million rows. */
  @Test
  void joinsThatNoKeyBoundsAreOrderedByStatistics() {
    for (String table : List.of("x", "y", "z")) {
      database.run("create table " + table + " (k int primary key, few int, many int)");
    }
    database.run("insert into x select i, i % 4, i from generate_series(1, 25000) g (i)");
    database.run("insert into y select i, i % 4, i from generate_series(1, 2000) g (i)");
    database.run("insert into z select i, 0, i * 1000 from generate_series(1, 100) g (i)");
    String sql =
        "select count(*), sum(y.k) from x, y, z where x.few = y.few and x.many = z.many + 1";
    assertThat(rows(sql)).containsExactly("12000|11988000");
    assertThat(Query.prepare(database.plan(sql).plan()).analyze(database, () -> 0))
        .filteredOn(line -> line.contains("Hash join"))
        .map(line -> line.replaceAll(".*rows=(\\d+).*", "$1"))
        .containsExactly("12000", "24");
  }

  @Test
  void theTableThatPointsToTheOthersIsStreamed() {
    Plan plan = database.plan("select count(*) from t, u where t.id = u.reference").plan();
    Plan.Join join = (Plan.Join) ((Plan.Aggregate) plan).input();
    assertThat(((Plan.TableScan) join.left()).table().name()).isEqualTo("u");
    assertThat(join.types()).hasSize(2);
  }

  @Test
  void queriesThatDifferOnlyInKeysShareATemplate() {
    Template one = Template.of("SELECT * FROM t WHERE id = 1 AND status IN ('a', 'b');");
    Template other = Template.of("SELECT * FROM t WHERE id = 22 AND status IN ('it''s', '');");
    assertThat(other.text()).isEqualTo(one.text());
    assertThat(other.types()).isEqualTo(one.types());
    assertThat(other.values()).containsExactly("22", "it's", "");
    assertThat(Template.of("select 1; select * from t where id = 1")).isNull();
  }

  @Test
  void aTemplateMeansWhatItsQueryDoes() throws IOException {
    List<String> queries =
        Scripts.lines("queries.sql").stream().filter(sql -> Template.of(sql) != null).toList();
    assertThat(queries).hasSizeGreaterThan(5);
    for (String sql : queries) {
      Template template = Template.of(sql);
      Planned planned =
          Planner.plan(template.query(), template.types(), database.timeZone(), database);
      assertThat(database.run(planned, template.values().toArray(String[]::new)))
          .as(sql)
          .isEqualTo(database.run(sql));
    }
  }

  @Test
  void warmingUpPlansItsSamples() {
    assertThatCode(Planner::warmUp).doesNotThrowAnyException();
  }

  /** PostgreSQL fails here when it chooses to hash the subquery. */
  @Test
  void aCorrelatedExistsRaisesNoErrorForARowThatDoesNotReachIt() {
    String exists = "exists (select 1 from u where u.reference = t.id and 10 / (u.a - 20) < 0)";
    assertThat(database.run("select id from t where id = 4 or " + exists).rows())
        .containsExactlyInAnyOrder("1", "4");
  }

  @Test
  void aViewDoesNotSeeTheColumnsThatASystemViewHasGainedSince() {
    Tables.SystemView then = Tables.SystemView.of("sys.deltas", "delta", BIGINT);
    Tables.SystemView now = Tables.SystemView.of("sys.deltas", "delta kind", BIGINT, DataType.TEXT);
    Tables.View view =
        new Tables.View(
            "v",
            "table sys.deltas",
            then.columns(),
            Map.of("sys.deltas", then),
            false,
            null,
            false);
    Planned planned =
        Planner.plan(
            new Statement.Query(new Source("table v", 0)),
            List.of(),
            database.timeZone(),
            name -> name.view() == null ? view : now);
    assertThat(((Planned.Select) planned).names()).containsExactly("delta");
  }
}
