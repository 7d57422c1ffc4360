package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.sql.MemoryDatabase.Mode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A report scans no more often, and gets no more rows, than it needs. */
class SavedWorkTest {
  private final MemoryDatabase database = new MemoryDatabase();

  @BeforeEach
  void load() {
    database.run(
        """
        create table s (id int primary key, a int, b int, ref int);
        create table o (id int primary key, flag int);
        insert into s select i, i % 3, i % 5, nullif(i % 1000, 7) from generate_series(1, 3000) g(i);
        insert into o select i, i % 10 from generate_series(1, 990) g(i)
        """);
  }

  private List<String> scans(Mode mode, String sql) {
    return database.analyze(mode, sql).stream().filter(it -> it.contains("Scan on s")).toList();
  }

  @Test
  void aCubeScansOnce() {
    assertThat(scans(Mode.USUAL, "select a, b, count(*), avg(id) from s group by cube (a, b)"))
        .hasSize(1);
  }

  @Test
  void aGroupingThatIsUsedThriceScansOnce() {
    String sql =
        "with w as (select a, sum(id) n from s group by 1) select x.n - y.n from w x, w y where x.n > (select avg(n) from w)";
    assertThat(scans(Mode.USUAL, sql)).hasSize(1);
    assertThat(database.attempt(Mode.SPILLED, sql).rows())
        .containsExactlyInAnyOrder("0", "1000", "2000");
  }

  @Test
  void aGroupingThatAsksTheSessionForEachRowIsNotShared() {
    String once = "select max(await_applied(a)::text) from s";
    assertThat(scans(Mode.USUAL, once + " union all " + once)).hasSize(2);
  }

  @Test
  void aJoinFiltersEachBranchOfAUnion() {
    assertThat(
            scans(
                Mode.USUAL,
                "select q.id from (select id, ref from s union all select a, ref from s) q join o on o.id = ref and o.id + flag < 5"))
        .filteredOn(it -> !it.contains("stopped early"))
        .hasSize(2)
        .allMatch(it -> it.contains("rows=6 "));
  }

  @Test
  void keysThatAreTooManyToHoldStillFilterAFarLargerScan() {
    String sql = "select s.id from s join o on o.id = ref and flag = 0";
    assertThat(scans(Mode.SPLIT_ON_THREADS, sql).getLast()).containsPattern("rows=(29|30)\\d ");
    assertThat(database.attempt(Mode.SPLIT_ON_THREADS, sql).rows())
        .hasSize(297)
        .containsExactlyInAnyOrderElementsOf(database.run(sql).rows());
  }
}
