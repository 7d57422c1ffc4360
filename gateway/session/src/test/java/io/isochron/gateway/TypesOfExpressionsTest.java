package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks, defaults and the conditions of indexes follow the enums that they name. */
class TypesOfExpressionsTest extends GatewayTest {
  @BeforeEach
  void createType() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('a', 'b', 'c')");
  }

  @ParameterizedTest
  @ValueSource(strings = {"name::#_e", "name::public.#_e", "CAST(lower(name) AS #_e)"})
  void aCheckAndItsCopyKnowNewNamesAndLabels(String cast) throws SQLException {
    one.run("ALTER TABLE # ADD CHECK (" + cast + " < 'c')");
    one.run("ALTER TYPE #_e RENAME TO #_f; CREATE TYPE #_e AS ENUM ('c', 'new')");
    one.run("ALTER TYPE #_f ADD VALUE 'new' BEFORE 'c'");
    one.run("CREATE TABLE #_copy (LIKE # INCLUDING ALL)");
    for (String table : new String[] {"#", "#_copy"}) {
      one.run("INSERT INTO " + table + " VALUES (3, 'new', 0)");
      one.refuses(SqlState.CHECK_VIOLATION, "INSERT INTO " + table + " VALUES (4, 'c', 0)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE # ADD CHECK (name::#_e IS NOT NULL)",
        "ALTER TABLE # ALTER name SET DEFAULT 'a'::#_e::text || random()::text",
        "CREATE INDEX ON # (n) WHERE name <> 'c'::#_e::text",
        "CREATE UNIQUE INDEX ON # (n) WHERE name IS DISTINCT FROM 'c'::#_e::text"
      })
  void aTypeGoesOnlyWithWhatNamesIt(String definition) throws SQLException {
    one.run(definition);
    one.run("ALTER TYPE #_e RENAME TO #_f");
    one.refuses(SqlState.DEPENDED_ON, "DROP TYPE #_f");
    one.run("DROP TYPE #_f CASCADE");
    assertThat(one.run("INSERT INTO # (id, n) VALUES (3, 10) RETURNING name")).isEqualTo("null");
    assertThat(one.run("SELECT count(*) FROM pg_indexes WHERE tablename = '#'")).isEqualTo("1");
  }

  @Test
  void aColumnCannotGetATypeThatAnIndexsConditionCannotRead() throws SQLException {
    one.run("CREATE INDEX ON # (name) WHERE n = 1");
    one.refuses(SqlState.UNDEFINED_FUNCTION, "BEGIN; ALTER TABLE # ALTER n TYPE TEXT");
    one.run("ROLLBACK; ALTER TABLE # ALTER n TYPE NUMERIC");
    assertThat(one.run("SELECT count(indexdef) FROM pg_indexes WHERE tablename = '#'"))
        .isEqualTo("2");
  }
}
