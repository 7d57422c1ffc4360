package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare uses of constraints, each with the result that PostgreSQL 18 gives. */
class ConstraintEdgesTest extends GatewayTest {
  private static final String DUPLICATE = "INSERT INTO # VALUES (3, 'c', 10)";

  @Test
  void aRowThatIsOnlyProposedMustBeValid() throws SQLException {
    one.run("ALTER TABLE # ADD CHECK (n > 0)");
    String proposing = "INSERT INTO # VALUES (1, 'x', %s) ON CONFLICT (id) DO UPDATE SET n = 5";
    one.refuses(SqlState.CHECK_VIOLATION, proposing.formatted(-1));
    one.refuses(SqlState.CHECK_VIOLATION, proposing.formatted(-1) + " WHERE false");
    one.refuses(SqlState.NOT_NULL_VIOLATION, proposing.formatted("NULL"));
    assertThat(one.run(proposing.formatted(1) + " RETURNING *")).isEqualTo("1,a,5");
  }

  @Test
  void aConstraintIsDeferredOnlyInTheSchemaThatItsNameMeans() throws SQLException {
    one.run("CREATE SCHEMA #_app; CREATE TABLE #_app.t (n INT CONSTRAINT #_u UNIQUE DEFERRABLE)");
    one.refuses(SqlState.UNDEFINED_OBJECT, "SET CONSTRAINTS #_u DEFERRED");
    one.refuses(SqlState.UNDEFINED_SCHEMA, "SET CONSTRAINTS #_none.#_u DEFERRED");
    one.run("ALTER TABLE # ADD CONSTRAINT #_u UNIQUE (n) DEFERRABLE");
    for (String deferring :
        List.of(
            "SET CONSTRAINTS #_app.#_u", "SET search_path = #_app, public; SET CONSTRAINTS #_u")) {
      one.run("BEGIN; " + deferring + " DEFERRED; INSERT INTO #_app.t VALUES (1), (1)");
      one.refuses(SqlState.UNIQUE_VIOLATION, DUPLICATE);
      one.run("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME CONSTRAINT #_u TO #_v", "DROP CONSTRAINT #_pkey"})
  void aConstraintStaysDeferredAsItsTableIsAltered(String alteration) throws SQLException {
    one.run("ALTER TABLE # ADD CONSTRAINT #_u UNIQUE (n) DEFERRABLE");
    one.run("BEGIN; SET CONSTRAINTS #_u DEFERRED; ALTER TABLE # " + alteration + "; " + DUPLICATE);
    one.refuses(SqlState.UNIQUE_VIOLATION, "COMMIT");
  }

  @Test
  void soDoesThatOfATableWhichItsTransactionHasMade() throws SQLException {
    one.run("BEGIN; CREATE TABLE #x (id INT, n INT CONSTRAINT #_u UNIQUE DEFERRABLE)");
    one.run(
        "SET CONSTRAINTS #_u DEFERRED; ALTER TABLE #x ADD PRIMARY KEY (id); ALTER TABLE #x RENAME TO #y");
    one.run("INSERT INTO #y VALUES (1, 1), (2, 1)");
    one.refuses(SqlState.UNIQUE_VIOLATION, "COMMIT");
  }

  @Test
  void aNewConstraintDoesNotInheritTheModeOfItsName() throws SQLException {
    String add = "ALTER TABLE # ADD CONSTRAINT #_u UNIQUE (n) DEFERRABLE";
    one.run(add);
    one.run("BEGIN; SET CONSTRAINTS #_u DEFERRED; ALTER TABLE # DROP CONSTRAINT #_u; " + add);
    one.refuses(SqlState.UNIQUE_VIOLATION, DUPLICATE);
  }

  @ParameterizedTest
  @CsvSource({
    "NUMERIC, 1.0, 1.000",
    "FLOAT8, 0, -0",
    "INTERVAL, 1 day, 24:00:00",
    "JSONB, 1.0, 1.00"
  })
  void anUpdateActsThoughTheNewValueEqualsTheOld(String type, String old, String equal)
      throws SQLException {
    one.run("CREATE TABLE #p (id INT PRIMARY KEY, v %s UNIQUE) WITH (shards = 1)".formatted(type));
    one.run(
        "CREATE TABLE #c (a %s REFERENCES #p (v) ON UPDATE CASCADE, b %1$s REFERENCES #p (v), c %1$s REFERENCES #p (v) ON UPDATE RESTRICT) WITH (shards = 1)"
            .formatted(type));
    one.run(
        "INSERT INTO #p VALUES (1, '%s'); INSERT INTO #c VALUES ('%1$s', '%1$s', '%1$s')"
            .formatted(old));
    String update = "UPDATE #p SET v = '%s'";
    one.run(update.formatted(old));
    one.refuses(SqlState.RESTRICT_VIOLATION, update.formatted(equal));
    one.run("UPDATE #c SET c = NULL; " + update.formatted(equal));
    assertThat(one.run("SELECT a::text, b::text FROM #c")).isEqualTo(equal + "," + old);
  }

  @Test
  void aParentStaysPaddedWhileAChildNeedsThat() throws SQLException {
    one.run(
        "CREATE TABLE #p (k CHAR(5) PRIMARY KEY) WITH (shards = 1); CREATE TABLE #c (k TEXT REFERENCES #p) WITH (shards = 1)");
    one.run("INSERT INTO #p VALUES ('OSL'); INSERT INTO #c VALUES ('OSL  ')");
    one.refuses(SqlState.FOREIGN_KEY_VIOLATION, "ALTER TABLE #p ALTER k TYPE TEXT");
    one.run("UPDATE #c SET k = 'OSL'");
    one.run("ALTER TABLE #p ALTER k TYPE TEXT");
  }

  @Test
  void aWiderTypeBringsNoDuplicateUnderAPartialIndex() throws SQLException {
    one.run("ALTER TABLE # ADD w REAL DEFAULT 0.1, ADD v INT DEFAULT 1");
    one.run("CREATE UNIQUE INDEX ON # (v) WHERE w::text <> '0.1'");
    one.refuses(SqlState.UNIQUE_VIOLATION, "ALTER TABLE # ALTER w TYPE FLOAT8");
  }

  @Test
  void aMergeMayInsertAKeyThatItDeletes() throws SQLException {
    one.run(
        "CREATE TABLE #c (id BIGINT REFERENCES # ON DELETE CASCADE) WITH (shards = 1); INSERT INTO #c VALUES (1), (2)");
    String merge =
        "MERGE INTO # USING (VALUES (1, 0), (9, %d)) s (a, b) ON id = a WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (b, 'new')";
    one.refuses(SqlState.UNIQUE_VIOLATION, merge.formatted(2));
    assertThat(one.run(merge.formatted(1))).isEqualTo("2");
    assertThat(one.rows()).isEqualTo("1,new,7;2,b,20");
    assertThat(one.run("TABLE #c")).isEqualTo("2");
  }

  @Test
  void aKeyThatAViewGroupsByGoesOnlyWithThatView() throws SQLException {
    one.run("CREATE SCHEMA #_s; CREATE VIEW #_s.v AS SELECT name FROM # GROUP BY id");
    one.run("CREATE VIEW #_w AS SELECT max(n) FROM # GROUP BY id");
    one.refuses(SqlState.DEPENDED_ON, "ALTER TABLE # DROP CONSTRAINT #_pkey");
    one.refuses(SqlState.DEPENDED_ON, "TABLE #; ALTER TABLE # DROP CONSTRAINT #_pkey");
    one.run("ALTER TABLE # DROP CONSTRAINT #_pkey CASCADE");
    one.refuses(SqlState.UNDEFINED_TABLE, "TABLE #_s.v");
    assertThat(one.run("SELECT count(*) FROM #_w")).isEqualTo("2");
  }

  @Test
  void aSerialColumnIsAddedToRowsThatAnUnvalidatedCheckTolerates() throws SQLException {
    one.run("ALTER TABLE # ADD CHECK (n > 10) NOT VALID");
    one.refuses(SqlState.CHECK_VIOLATION, "ALTER TABLE # ADD number SERIAL CHECK (number < 2)");
    one.run("ALTER TABLE # ADD number SERIAL");
    assertThat(one.run("SELECT sum(number) FROM #")).isEqualTo("3");
  }
}
