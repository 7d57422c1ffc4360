package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.error.SqlState;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A zone's name means what it does in PostgreSQL, or is refused. */
class TimeZonesTest extends GatewayTest {
  private String inZone(String zone, String expression) throws SQLException {
    one.run("SET TimeZone = '" + zone + "'");
    return one.run("SELECT (" + expression + ") AT TIME ZONE 'UTC'");
  }

  @Test
  void aSessionsZoneKeepsSummerTimeWhereItsAbbreviationDoesNot() throws SQLException {
    assertThat(inZone("CET", "TIMESTAMPTZ '2027-07-15 12:00'")).isEqualTo("2027-07-15 10:00:00");
    assertThat(inZone("wet", "TIMESTAMPTZ '2027-07-15 12:00'")).isEqualTo("2027-07-15 11:00:00");
    assertThat(inZone("CET", "TIMESTAMPTZ '2027-07-15 12:00 CET'"))
        .isEqualTo("2027-07-15 11:00:00");
    one.refuses(SqlState.INVALID_PARAMETER, "SET TimeZone = 'BST'");
  }

  @Test
  void anArraysElementsAreInTheSessionsZone() throws SQLException {
    assertThat(inZone("Asia/Tokyo", "('{2027-07-15 12:00}'::timestamptz[])[1]"))
        .isEqualTo("2027-07-15 03:00:00");
  }

  @Test
  void anAbbreviationWithAnotherMeaningInTheSessionsZoneIsRefused() throws SQLException {
    assertThat(inZone("Pacific/Auckland", "TIMESTAMPTZ '2027-01-05 12:00 NZST'"))
        .isEqualTo("2027-01-05 00:00:00");
    assertThat(inZone("Asia/Shanghai", "TIMESTAMPTZ '2027-01-05 12:00 PST'"))
        .isEqualTo("2027-01-05 20:00:00");
    one.refuses(SqlState.INVALID_DATETIME, "SELECT TIMESTAMPTZ '2027-01-05 12:00 CST'");
    one.refuses(SqlState.INVALID_DATETIME, "SELECT now() AT TIME ZONE 'CST'");
    inZone("America/Havana", "now()");
    one.refuses(SqlState.INVALID_DATETIME, "SELECT TIMESTAMPTZ '2027-07-05 12:00 CDT'");
  }

  @Test
  void theNameInAPosixSettingDoesNotRedefineUtc() throws SQLException {
    for (String zone : new String[] {"UTC+3", "XYZ+3"}) {
      assertThat(inZone(zone, "TIMESTAMPTZ '2027-01-05 12:00'")).isEqualTo("2027-01-05 15:00:00");
      assertThat(inZone(zone, "TIMESTAMPTZ '2027-01-05 12:00 UTC'"))
          .isEqualTo("2027-01-05 12:00:00");
    }
  }

  @Test
  void oneTextIsPlannedForEachZoneThatSendsIt() throws SQLException {
    String noon = "TIMESTAMPTZ '2027-01-05 12:00'";
    assertThat(inZone("Asia/Tokyo", noon)).isEqualTo("2027-01-05 03:00:00");
    assertThat(inZone("Europe/Oslo", noon)).isEqualTo("2027-01-05 11:00:00");
  }
}
