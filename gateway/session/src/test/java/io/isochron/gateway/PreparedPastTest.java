package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.Test;

/** A prepared statement reads an old delta as the same text with literals does. */
class PreparedPastTest extends GatewayTest {
  private static final String PAST = " FROM # FOR SYSTEM_TIME AS OF DELTA ? ";

  /** Sends the values without types, as most drivers send strings. */
  private String ask(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = two.connection().prepareStatement(sql.replace("#", table))) {
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i].toString(), Types.OTHER);
      }
      return Sql.text(statement.executeQuery());
    }
  }

  private void replaceColumn(String name, String type) throws SQLException {
    one.run("ALTER TABLE # DROP " + name);
    one.run("ALTER TABLE # ADD " + name + " " + type);
  }

  /** Returns a delta at which {@code due} was a TIMESTAMP. It is a DATE now. */
  private long replaceTimestampByDate() throws SQLException {
    one.run("ALTER TABLE # ADD due TIMESTAMP");
    long then = one.commit("UPDATE # SET due = '2026-03-01 08:00' WHERE id = 1");
    replaceColumn("due", "DATE");
    return then;
  }

  @Test
  void theOtherParametersTakeTheTypesOfThatDelta() throws SQLException {
    long then = replaceTimestampByDate();
    replaceColumn("name", "INT");
    one.run("CREATE TABLE #_copy (id BIGINT PRIMARY KEY)");
    String due = "SELECT id" + PAST + "WHERE due < ?";
    assertThat(ask(due, then, "2026-03-01 12:00")).isEqualTo("1");
    assertThat(ask("INSERT INTO #_copy " + due + " RETURNING id", then, "2026-03-01 12:00"))
        .isEqualTo("1");
    assertThat(ask("SELECT id" + PAST + "WHERE name = ?", then, "b")).isEqualTo("2");
    assertThat(ask("SELECT id" + PAST + "WHERE name = 'b'", then)).isEqualTo("2");
    assertThat(ask("SELECT upper(name)" + PAST + "WHERE id = 1", then)).isEqualTo("A");
  }

  @Test
  void soDoTheyAtTheSessionsDelta() throws SQLException {
    long then = replaceTimestampByDate();
    String due = "SELECT id FROM # WHERE due < ?";
    for (int run = 0; run < 7; run++) { // Until the driver keeps the statement prepared.
      assertThat(ask(due, "2026-03-01 12:00")).isEmpty();
    }
    two.run("SET delta = " + then);
    assertThat(ask(due, "2026-03-01 12:00")).isEqualTo("1");
  }

  @Test
  void aDroppedTableIsFoundBehindLaterOnesOfItsName() throws SQLException {
    one.run("DROP TABLE #");
    one.run("CREATE TABLE # (id BIGINT PRIMARY KEY, cents INT)");
    long later = one.commit("INSERT INTO # VALUES (1, 1000)");
    String old = "SELECT n" + PAST + "WHERE id = 1";
    assertThat(ask(old, loaded)).isEqualTo("10");
    assertThat(
            ask(
                "SELECT a.n, b.cents"
                    + PAST
                    + "a JOIN # FOR SYSTEM_TIME AS OF DELTA ? b USING (id)",
                loaded,
                later))
        .isEqualTo("10,1000");
    Sql.refused(SqlState.UNDEFINED_COLUMN, () -> ask(old, later));
    one.run("DROP TABLE # PURGE");
    assertThat(ask(old + " ", loaded)).isEqualTo("10");
  }
}
