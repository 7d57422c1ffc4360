package io.isochron.gateway;

import static io.isochron.core.error.SqlState.DEPENDED_ON;
import static io.isochron.core.error.SqlState.DUPLICATE_OBJECT;
import static io.isochron.core.error.SqlState.INVALID_PARAMETER;
import static io.isochron.core.error.SqlState.INVALID_PASSWORD;
import static io.isochron.core.error.SqlState.NOT_PERMITTED;
import static io.isochron.core.error.SqlState.NOT_SUPPORTED;
import static io.isochron.core.error.SqlState.OBJECT_IN_USE;
import static io.isochron.core.error.SqlState.RESERVED_NAME;
import static io.isochron.core.error.SqlState.UNDEFINED_OBJECT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.core.error.SqlState;
import io.isochron.pgwire.ScramVerifier;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UsersTest extends WithUsers {
  @Test
  void aNewPasswordCountsAtOnceOnAnotherGateway() throws SQLException {
    ann.run("ALTER ROLE #_ann WITH ENCRYPTED PASSWORD 'nöw'");
    Sql.refused(INVALID_PASSWORD, () -> logIn(0, "ann", PASSWORD));
    assertThat(logIn(0, "ann", "nöw").run("SELECT current_user")).isEqualTo(table + "_ann");
    one.refuses(INVALID_PARAMETER, "ALTER USER #_ann PASSWORD '\u00ad'");
    one.run("ALTER USER #_ann PASSWORD NULL");
    Sql.refused(INVALID_PASSWORD, () -> logIn(1, "ann", "nöw"));
  }

  @Test
  void aVerifierThatTheClientDerivedIsTakenAsOne() throws SQLException {
    String verifier = ScramVerifier.of("hidden").text();
    one.run("ALTER USER #_ann PASSWORD '" + verifier + "'");
    assertThat(logIn(1, "ann", "hidden").run("SHOW is_superuser")).isEqualTo("off");
    for (String bad : new String[] {verifier.replace("$4096", "$1"), verifier + "x", ""}) {
      one.refuses(INVALID_PARAMETER, "ALTER USER #_ann PASSWORD '" + bad + "'");
    }
    one.refuses(NOT_SUPPORTED, "ALTER USER #_ann PASSWORD 'md5" + "0".repeat(32) + "'");
  }

  @Test
  void theCatalogsStatePrintsNoVerifier() {
    assertThat(SmallCluster.CATALOGS.getFirst().state().access().toString())
        .contains(table + "_ann")
        .doesNotContain("SCRAM", PASSWORD);
  }

  @Test
  void nobodyRaisesThemselvesOrLocksTheAdministratorOut() throws SQLException {
    ann.refuses(NOT_PERMITTED, "ALTER USER #_ann SUPERUSER");
    one.run("ALTER USER #_ann SUPERUSER");
    assertThat(ann.rows()).isEqualTo("1,a,10;2,b,20");
    ann.refuses(NOT_PERMITTED, "DROP USER isochron");
    ann.refuses(NOT_PERMITTED, "ALTER USER isochron PASSWORD 'x'");
    ann.refuses(OBJECT_IN_USE, "DROP USER #_ann");
    ann.refuses(RESERVED_NAME, "CREATE USER public");
    ann.refuses(DUPLICATE_OBJECT, "CREATE USER isochron");
    one.run("ALTER USER #_ann NOSUPERUSER");
    ann.refuses(NOT_PERMITTED, "TABLE #");
  }

  @Test
  void aDroppedUserLosesTheirWriteAndTheirConnections() throws Exception {
    one.run("GRANT ALL ON # TO #_ann");
    Sql idle = logIn(0, "ann", PASSWORD);
    ann.run("BEGIN; UPSERT INTO # VALUES (3, 'c', 30)");
    one.run("DROP USER #_ann");
    one.run("DELETE FROM # WHERE id = 1");
    assertThatThrownBy(() -> ann.run("COMMIT")).isInstanceOf(SQLException.class);
    assertThat(one.rows()).isEqualTo("2,b,20");
    Sql.refused(INVALID_PASSWORD, () -> logIn(1, "ann", PASSWORD));
    while (idle.connection().isValid(0)) {
      Thread.sleep(50);
    }
  }

  @Test
  void aLaterUserOfTheSameNameSharesNothingWithTheFirst() throws SQLException {
    one.run("GRANT ALL ON # TO #_ann");
    ann.run("SET label = '#'; DELETE FROM # WHERE id = 1");
    one.run("DROP USER #_ann; CREATE USER #_ann PASSWORD 'other'");
    Sql later = logIn(1, "ann", "other");
    later.refuses(NOT_PERMITTED, "TABLE #");
    assertThat(later.run("SELECT * FROM sys.deltas WHERE label = '#'")).isEmpty();
    one.run("GRANT ALL ON # TO #_ann");
    assertThatThrownBy(() -> ann.run("SELECT * FROM # WHERE id = 2"))
        .isInstanceOf(SQLException.class);
  }

  @Test
  void anOwnerStaysUntilTheirThingsAreGoneOrGivenAway() throws SQLException {
    one.run("GRANT CREATE ON SCHEMA public TO #_ann");
    ann.run("CREATE TABLE #_own (id INT PRIMARY KEY); CREATE TAG #_tag FOR TABLE #_own");
    assertThat(one.refuses(DEPENDED_ON, "DROP USER #_ann").getMessage()).contains("_tag");
    ann.run("DROP TAG #_tag");
    assertThat(one.refuses(DEPENDED_ON, "DROP USER #_ann").getMessage()).contains("_own");
    ann.run("ALTER TABLE #_own OWNER TO #_bob");
    ann.refuses(NOT_PERMITTED, "TABLE #_own");
    assertThat(bob.run("SELECT tableowner FROM pg_tables WHERE tablename = '#_own'"))
        .isEqualTo(table + "_bob");
    bob.run("DROP TABLE #_own");
    one.run("DROP USER IF EXISTS #_ann, #_bob, #_nobody");
    one.refuses(UNDEFINED_OBJECT, "DROP USER #_ann");
  }

  @Test
  void aPasswordThatClientsWouldSendDifferentlyIsRefused() throws SQLException {
    for (String rare : List.of("200b", "1d2c", "32ff")) {
      one.refuses(SqlState.INVALID_PARAMETER, "CREATE USER #_u PASSWORD E'pass\\u" + rare + "'");
    }
    one.run("CREATE USER #_u PASSWORD 'pässwörd ① 😀'");
    one.run("DROP USER #_u");
  }
}
