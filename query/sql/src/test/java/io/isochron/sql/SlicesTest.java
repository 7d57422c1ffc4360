package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.sql.MemoryDatabase.Mode;
import io.isochron.testkit.postgres.Answer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report that several gateways compute gives the rows, the order and the error that one does. */
class SlicesTest {
  private static final MemoryDatabase DATABASE = new MemoryDatabase();

  @BeforeAll
  static void load() {
    DATABASE.run(
        """
        create table s (id bigint primary key, customer int, reference text, charge decimal(10,2), weight double precision);
        create table l (invoice int, line int, shipment bigint, reference text, amount decimal(10,2), primary key (invoice, line));
        create table c (id int primary key, country text);
        insert into s select i, nullif(i * 7 % 90, 3), 'r' || i % 350, i % 41, (i % 3 - 1) * 0::float8 from generate_series(1, 400) g(i);
        insert into l select i / 3, i % 3, nullif(i * 3 % 440, 9), 'r' || i * 5 % 380, i % 43 from generate_series(1, 500) g(i);
        insert into c select i, 'c' || i % 5 from generate_series(1, 80) g(i)
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select count(*), sum(amount - charge) from s left join l on s.id = shipment and amount <> charge",
        "select customer, count(*), avg(amount) from l join s using (reference) group by 1",
        "select count(*), count(s.id), count(invoice) from l full join s on s.id = shipment",
        "select count(*), count(invoice) from l right join s on s.id = shipment and amount > 9",
        "select count(*), count(s.id) from l left join s on customer is not distinct from shipment",
        "select sum(charge) from s where not exists (select 1 from l where shipment = s.id and amount > charge)",
        "select country, sum(amount) from c join s on c.id = customer join l using (reference) group by 1",
        "select sum(charge - paid) from s left join (select shipment, sum(amount) paid from l group by 1) p on shipment = id",
        "select reference, count(*) from s group by 1 having count(*) > 1 order by 2 desc limit 7 offset 2",
        "select customer, string_agg(reference, '') from s group by 1 order by 2 limit 9",
        "select count(distinct reference) from l",
        "select sum(id * n) from (select id, row_number() over (partition by customer order by charge > 9) n from s) w",
        "select count(*) from (select id, charge from s except all select shipment, amount from l) d",
        "select sum(1 / (amount - 40)), max(s.reference::int) filter (where amount = 2) from l join s using (reference)"
      })
  void aSlicedReportGivesTheSameAnswer(String sql) {
    assertThat(slicesOf(sql)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select count(*) from l join s using (reference) where 1 / (charge - 40) < 1",
        "select string_agg(s.reference, '') from l join s using (reference)",
        "select sum(id * n) from (select id, row_number() over (partition by reference) n from l join s using (reference)) w",
        "select weight from l join s using (reference) order by 1 limit 30",
        "select sum(charge) from s where id not in (select shipment from l limit 300)"
      })
  void whatDependsOnTheOrderOrOnRowsThatAJoinSkipsIsNotSliced(String sql) {
    assertThat(slicesOf(sql)).isZero();
  }

  /** Replay with -Dseed=N; run more with -Dqueries=N. */
  @Test
  void totalsOfRandomQueriesAreTheSame() {
    RandomQueries queries = new RandomQueries(Long.getLong("seed", 1));
    DATABASE.run(queries.tables());
    int slices = 0;
    for (int i = Integer.getInteger("queries", 150); i > 0; i--) {
      slices +=
          slicesOf(
              "select k, a, b, count(*) from (%s) q group by 1, 2, 3".formatted(queries.next()), 1);
    }
    assertThat(slices).isPositive();
  }

  private static int slicesOf(String sql) {
    return slicesOf(sql, 8);
  }

  /** Each text meets other peers. */
  private static int slicesOf(String sql, int texts) {
    Answer alone = DATABASE.attempt(Mode.SPLIT_ON_THREADS, sql);
    int before = DATABASE.slicesStarted;
    for (int i = 0; i < texts; i++) {
      assertThat(DATABASE.attempt(Mode.SLICED, sql + " ".repeat(i))).as(sql).isEqualTo(alone);
    }
    return DATABASE.slicesStarted - before;
  }
}
