package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A primary key's index shares its name with no relation, whichever commits first. */
class KeyNamesTest extends GatewayTest {
  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE #_a (id INT CONSTRAINT #_k PRIMARY KEY), CREATE SEQUENCE #_k",
    "CREATE VIEW #_k AS SELECT 1 AS n, CREATE TABLE #_b (id INT CONSTRAINT #_k PRIMARY KEY)",
    "ALTER TABLE # RENAME CONSTRAINT #_pkey TO #_k, CREATE TABLE #_b (id INT CONSTRAINT #_k PRIMARY KEY)"
  })
  void aKeysNameIsNotSharedWithWhatCommitsJustBeforeItsEntry(String first, String overtaking)
      throws SQLException {
    overtakeNextDefinitionBy(overtaking);
    one.refuses(SqlState.DUPLICATE_TABLE, first);
    assertThat(one.run("SELECT count(*) FROM pg_class WHERE relname = '#_k'")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE VIEW #_k AS SELECT 1 AS n, CREATE INDEX #_k ON # (n)",
    "CREATE INDEX #_k ON # (n), CREATE VIEW #_k AS SELECT 1 AS n",
    "CREATE VIEW #_k AS SELECT 1 AS n, ALTER TABLE # ADD CONSTRAINT #_k UNIQUE (n)",
    "CREATE VIEW #_k AS SELECT 1 AS n, CREATE SEQUENCE #_k",
    "CREATE TABLE #_k (id INT), CREATE INDEX #_k ON # (n)"
  })
  void norIsAnyOtherName(String first, String overtaking) throws SQLException {
    aKeysNameIsNotSharedWithWhatCommitsJustBeforeItsEntry(first, overtaking);
  }

  @Test
  void aKeyWhoseUsualNameIsTakenJustBeforeItsEntryGetsAnother() throws SQLException {
    overtakeNextDefinitionBy("CREATE SEQUENCE #_a_pkey");
    one.run("CREATE TABLE #_a (id INT PRIMARY KEY)");
    assertThat(one.run("SELECT conname FROM pg_constraint WHERE conrelid = '#_a'::regclass"))
        .isEqualTo(table + "_a_pkey1");
  }
}
