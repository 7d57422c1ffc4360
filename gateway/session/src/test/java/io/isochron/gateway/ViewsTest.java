package io.isochron.gateway;

import static io.isochron.core.error.SqlState.DEPENDED_ON;
import static io.isochron.core.error.SqlState.UNDEFINED_TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.View;
import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A view shows the rows that its writer meant, and no others. */
class ViewsTest extends WithUsers {
  private void share(String view, String query) throws SQLException {
    one.run("CREATE VIEW %s AS %s".formatted(view, query));
    one.run("GRANT SELECT ON " + view + " TO #_ann");
  }

  @Test
  void aViewNeverReadsAnEarlierTableOfTheSameName() throws SQLException {
    one.run("DROP TABLE #");
    one.run("CREATE TABLE # (id BIGINT PRIMARY KEY, name TEXT, room INTEGER)");
    share("#_rooms", "TABLE #");
    ann.run("SET delta = " + loaded);
    ann.refuses(UNDEFINED_TABLE, "TABLE #_rooms");
  }

  @Test
  void aViewOverAViewNeverReadsATableThatHadThatName() throws SQLException {
    one.run("CREATE TABLE #_all (id BIGINT PRIMARY KEY, name TEXT, n INTEGER)");
    long both = one.commit("INSERT INTO #_all TABLE #");
    one.run("DROP TABLE #");
    one.run("CREATE VIEW # AS SELECT * FROM #_all WHERE name = 'a'");
    share("#_names", "SELECT name FROM #");
    ann.run("SET delta = " + both);
    assertThat(ann.run("TABLE #_names")).isEqualTo("a");
  }

  @Test
  void aTagCannotBeDroppedUnderAViewButItsOwnerMayDropTheView() throws SQLException {
    one.run("CREATE TABLE #_own (id INT PRIMARY KEY)");
    one.run("ALTER TABLE #_own OWNER TO #_bob");
    bob.run("CREATE TAG #_close FOR TABLE #_own");
    share("#_closed", "SELECT name FROM # FOR SYSTEM_TIME AS OF TAG #_close");
    bob.refuses(DEPENDED_ON, "DROP TAG #_close");
    bob.run("DROP VIEW #_closed");
    bob.run("DROP TAG #_close");
  }

  @Test
  void aTableCannotBeDroppedUnderAViewOfItsPast() throws SQLException {
    for (String past : List.of("# FOR SYSTEM_TIME AS OF DELTA %2$d", "changes('#', %1$d, %2$d)")) {
      one.run("CREATE VIEW #_past AS SELECT sum(n) FROM " + past.formatted(loaded - 1, loaded));
      one.refuses(DEPENDED_ON, "DROP TABLE #");
      one.refuses(DEPENDED_ON, "DROP TABLE # PURGE");
      assertThat(one.run("TABLE #_past")).isEqualTo("30");
      one.run("DROP VIEW #_past");
    }
  }

  @Test
  void aDroppedTableIsPurgedOnlyWithTheViewsOfItsPast() throws SQLException {
    one.run("ALTER TABLE # OWNER TO #_bob");
    bob.run("DROP TABLE #");
    for (String view : List.of("#_a", "#_b")) {
      share(view, "SELECT sum(n) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded);
    }
    bob.refuses(DEPENDED_ON, "DROP TABLE # PURGE");
    assertThat(ann.run("TABLE #_a")).isEqualTo("30");
    bob.run("DROP VIEW #_a");
    bob.run("DROP TABLE # CASCADE PURGE");
    one.refuses(UNDEFINED_TABLE, "DROP VIEW #_b");
  }

  @Test
  void aTimeInAViewIsInItsWritersZone() throws SQLException {
    one.run("SET TimeZone = 'Asia/Tokyo'");
    String now = one.run("SELECT committed_at::timestamp FROM sys.deltas WHERE delta = " + loaded);
    share(
        "#_times",
        """
        SELECT TIMESTAMPTZ '2027-01-05 12:00' AS typed, ('{2027-01-05 12:00}'::timestamptz[])[1] AS element,
          coalesce(NULL::timestamptz, '2027-01-05 12:00') AS bare, '2027-01-05 12:00'::text::timestamptz AS computed
        FROM # FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s' WHERE id = 1\
        """
            .formatted(now));
    one.run("DELETE FROM #");
    ann.run("SET TimeZone = 'UTC'");
    assertThat(ann.run("TABLE #_times"))
        .isEqualTo("2027-01-05 03:00:00+00,".repeat(3) + "2027-01-05 12:00:00+00");
  }

  @Test
  void whetherAQueryFailsTellsNothingOfAHiddenRow() throws SQLException {
    share(
        "#_v",
        "SELECT * FROM # WHERE EXISTS (SELECT 1 FROM generate_series(10, 11) s (i) WHERE i >= n)");
    for (String failing : List.of("99999::smallint = 1", "1e400::float8 = 1")) {
      assertThat(ann.run("SELECT id FROM #_v WHERE id <> 2 OR name < 'b' OR " + failing))
          .isEqualTo("1");
    }
  }

  @Test
  void aCastInABranchOfAUnionSeesNoHiddenRow() throws SQLException {
    one.run("UPDATE # SET name = '17' WHERE id = 1");
    share(
        "#_v",
        """
        SELECT id, name::int AS ref FROM # WHERE EXISTS (SELECT 1 FROM generate_series(10, 11) s (i) WHERE i >= n)
        UNION ALL SELECT id, n FROM # WHERE id < 0\
        """);
    assertThat(ann.run("SELECT * FROM #_v WHERE ref = 17")).isEqualTo("1,17");
  }

  @Test
  void anErrorOfTheViewsOwnQuotesNoValueToAnotherReader() throws SQLException {
    one.run("UPDATE # SET name = 'secret' WHERE id = 2");
    share(
        "#_v",
        "SELECT id FROM # WHERE name::int > 0 AND EXISTS (SELECT 1 FROM generate_series(10, 11) s (i) WHERE i >= n)");
    String query = "SELECT * FROM #_v WHERE id = 2";
    assertThatThrownBy(() -> one.run(query)).hasMessageContaining("secret");
    assertThatThrownBy(() -> ann.run(query))
        .hasMessageContaining("view")
        .hasMessageNotContaining("secret");
  }

  @Test
  void norDoesAnErrorInItsSelectList() throws SQLException {
    one.run("UPDATE # SET name = 'secret' WHERE id = 2");
    int round = 0;
    for (String query :
        List.of(
            "SELECT id, name::int % 10 AS digit FROM # WHERE id > 1",
            "SELECT name::int AS digit FROM # ORDER BY id DESC",
            "SELECT max(name)::int AS digit FROM #",
            "SELECT * FROM (VALUES (1), ((SELECT sum(name::int) FROM # WHERE id > 1))) v (digit)",
            "SELECT * FROM generate_series(1, (SELECT name::int FROM # WHERE id = 2)) s (digit)",
            "SELECT length(current_setting(name)) AS digit FROM # WHERE id = 2",
            "SELECT name::regclass::oid::bigint AS digit FROM # WHERE id = 2",
            "SELECT (SELECT name::int FROM # WHERE id = 2) AS digit",
            "SELECT (SELECT o.name FROM # o WHERE o.id = s.i)::int AS digit FROM generate_series(2, 2) s (i)")) {
      String view = "#_v" + round++;
      share(view, query);
      for (String read :
          List.of("TABLE " + view, "SELECT sum(digit) FROM " + view + " WHERE digit > 0")) {
        assertThatThrownBy(() -> one.run(read)).hasMessageContaining("secret");
        assertThatThrownBy(() -> ann.run(read))
            .hasMessageContaining("view")
            .hasMessageNotContaining("secret");
      }
    }
  }

  @Test
  void aViewOfFormat1KeepsATableWhosePastItReadsFromBeingPurged() throws SQLException {
    shareAsInFormat1("#_past", "SELECT sum(n) FROM # FOR SYSTEM_TIME AS OF DELTA " + loaded);
    one.run("CREATE TABLE #_other (id INT PRIMARY KEY)");
    one.run("DROP TABLE #_other PURGE");
    one.run("ALTER TABLE # OWNER TO #_bob");
    bob.refuses(DEPENDED_ON, "DROP TABLE # PURGE");
    assertThat(ann.run("TABLE #_past")).isEqualTo("30");
    one.run("DROP TABLE # CASCADE PURGE");
    one.refuses(UNDEFINED_TABLE, "DROP VIEW #_past");
  }

  @Test
  void aViewOfFormat1IsRefusedWhereItsAnswerDependsOnTheZoneThatItDidNotStore()
      throws SQLException {
    String query =
        "SELECT id FROM # WHERE TIMESTAMPTZ '2027-01-05 12:00+00' + n * INTERVAL '1 hour' < '2027-01-06 00:00%s'";
    shareAsInFormat1("#_bare", query.formatted(""));
    shareAsInFormat1("#_offset", query.formatted("+00"));
    for (Sql reader : List.of(ann, one)) {
      for (String zone : List.of("UTC", "Pacific/Honolulu")) {
        reader.run("SET TimeZone = '" + zone + "'");
        reader.refuses(SqlState.INVALID_DATETIME, "TABLE #_bare");
        assertThat(reader.run("TABLE #_offset")).isEqualTo("1");
      }
    }
    one.run("SET TimeZone = 'UTC'");
    one.run("CREATE OR REPLACE VIEW #_bare AS " + query.formatted(""));
    assertThat(ann.run("TABLE #_bare")).isEqualTo("1");
  }

  @Test
  void namedStatementsCountForTheViewsInTheirPlans() throws SQLException {
    one.run("CREATE VIEW #_v AS SELECT false FROM (SELECT 1 IN (" + "2, ".repeat(20_000) + "3)) s");
    Sql sql = open(0, "prepareThreshold=1");
    String query = "TABLE " + table + "_v";
    // Each stays open, so the driver gives the next a name of its own.
    Sql.refused(
        SqlState.OUT_OF_MEMORY,
        () -> {
          for (long left = Runtime.getRuntime().maxMemory(); left > 0; left -= 8 << 20) {
            sql.connection().prepareStatement(query).execute();
          }
        });
    sql.run("DEALLOCATE ALL");
    assertThat(sql.run(query)).isEqualTo("f");
  }

  @Test
  void aViewOfFormat1KeepsTheTypeThatItsNullifHadThen() throws SQLException {
    String query = "SELECT nullif(DATE '2027-01-05', TIMESTAMP '2027-01-06')%s AS day";
    shareAsInFormat1("#_v", query.formatted("::timestamp"), query.formatted(""));
    assertThat(ann.run("TABLE #_v")).isEqualTo("2027-01-05 00:00:00");
  }

  @Test
  void anOlderViewKeepsItsArrayOfReals() throws SQLException {
    String query = "SELECT array_agg(nullif(2, 0.5::real)%s) AS a";
    shareAsInFormat1("#_v", query.formatted("::real"), query.formatted(""));
    assertThat(ann.run("TABLE #_v")).isEqualTo("{2}");
  }

  private void shareAsInFormat1(String name, String query) throws SQLException {
    shareAsInFormat1(name, query, query);
  }

  /** The view has the columns of one query, and the text of another. */
  private void shareAsInFormat1(String name, String query, String text) throws SQLException {
    LaggingCatalog catalog = SmallCluster.CATALOGS.getFirst();
    catalog.intercept(
        command -> {
          if (command instanceof Command.Define define
              && define.parts().getFirst().command() instanceof Command.CreateView create) {
            View it = create.view();
            View old =
                new View(
                    0,
                    it.name(),
                    text.replace("#", table),
                    it.columns(),
                    it.madeAt(),
                    it.tables(),
                    it.used(),
                    it.views(),
                    List.of(),
                    null,
                    Map.of());
            Command.As part =
                new Command.As(
                    define.parts().getFirst().user(), new Command.CreateView(old, false));
            return new Command.Define(define.write(), define.step(), List.of(part), List.of());
          }
          return command;
        });
    share(name, query);
    catalog.behave();
  }
}
