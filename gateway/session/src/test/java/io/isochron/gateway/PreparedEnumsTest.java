package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new label can be used at once, also by statements that were prepared before it. */
class PreparedEnumsTest extends GatewayTest {
  @Test
  void aDeclaredEnumKeepsItsMeaningOnAnotherSearchPath() throws SQLException {
    one.run("CREATE TYPE #_m AS ENUM ('a'); CREATE SCHEMA #_s; CREATE TYPE #_s.#_m AS ENUM ('b')");
    one.run("PREPARE p (#_m, #_m[]) AS SELECT $1, $2");
    one.run("SET search_path = #_s; PREPARE q (#_m) AS SELECT $1");
    assertThat(one.run("EXECUTE p ('a', '{a}')")).isEqualTo("a,{a}");
    assertThat(one.run("EXECUTE q ('b')")).isEqualTo("b");
  }

  @BeforeEach
  void createType() throws SQLException {
    one.run("CREATE TYPE #_e AS ENUM ('a', 'z')");
    one.run("ALTER TABLE # ADD e #_e DEFAULT 'a'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE # SET e = ? WHERE id = 1 RETURNING e",
        "SELECT max(e) FROM # WHERE e <= ?",
        "SELECT DISTINCT e FROM # WHERE e = ?",
        "SELECT ?::#_e"
      })
  void aStatementOfTheProtocolTakesAndGivesANewLabel(String sql) throws SQLException {
    Sql client = open(1, "prepareThreshold=1");
    try (PreparedStatement statement =
        client.connection().prepareStatement(sql.replace("#", table))) {
      assertEchoes(statement, "a");
      addLabel();
      client.run("BEGIN"); // Here the driver cannot prepare it again unnoticed.
      assertEchoes(statement, "a");
      assertEchoes(statement, "m");
    }
  }

  @Test
  void aPointReadGivesANewLabel() throws SQLException {
    Sql client = open(1, "prepareThreshold=1");
    try (PreparedStatement read =
        client.connection().prepareStatement("SELECT e FROM " + table + " WHERE id = 2")) {
      assertThat(Sql.text(read.executeQuery())).isEqualTo("a");
      addLabel();
      client.run("BEGIN");
      assertThat(Sql.text(read.executeQuery())).isEqualTo("m");
      assertThat(Sql.text(read.executeQuery())).isEqualTo("m");
    }
  }

  @Test
  void aNamedStatementTakesAndGivesANewLabel() throws SQLException {
    one.run("PREPARE p AS SELECT e FROM # WHERE e = $1 AND e = ANY ($2)");
    addLabel();
    assertThat(one.run("EXECUTE p ('m', '{a,m}')")).isEqualTo("m");
  }

  private void addLabel() throws SQLException {
    one.run("ALTER TYPE #_e ADD VALUE 'm' BEFORE 'z'");
    one.run("UPDATE # SET e = 'm' WHERE id = 2");
  }

  private static void assertEchoes(PreparedStatement statement, String label) throws SQLException {
    statement.setObject(1, label, Types.OTHER);
    assertThat(Sql.text(statement.executeQuery())).isEqualTo(label);
  }
}
