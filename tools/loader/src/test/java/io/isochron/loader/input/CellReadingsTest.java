package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.schema.DataType;
import io.isochron.loader.input.Dialect.DateOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files without a header, in which a tilde ends a line and a caret is a tab. */
class CellReadingsTest {
  private static final TableColumns TABLE =
      new TableColumns(
          "t",
          List.of(
              new Field("id", DataType.INTEGER),
              new Field("code", DataType.TEXT),
              new Field("name", DataType.TEXT),
              new Field("whole", DataType.INTEGER),
              new Field("rate", DataType.decimal(9, 2)),
              new Field("day", DataType.DATE),
              new Field("seen", DataType.TIMESTAMP),
              new Field("sent", DataType.TIMESTAMPTZ),
              new Field("took", DataType.INTERVAL),
              new Field("laps", DataType.INTERVAL.array()),
              new Field("blob", DataType.BYTEA)));

  @TempDir Path folder;

  private ZoneId zone = ZoneOffset.UTC;
  private boolean asWritten;
  private Dialect.@Nullable DecimalMark decimal;

  private String load(String columns, @Nullable DateOrder order, String text) throws Exception {
    Path file =
        Files.writeString(folder.resolve("f.csv"), text.replace('~', '\n').replace('^', '\t'));
    List<String> names = List.of(columns.split(","));
    Dialect dialect =
        new Dialect(
            false, names, 0, UTF_8, null, null, null, null, decimal, order, zone, asWritten);
    return Reading.of(TABLE, List.of(file), dialect)
        .rows()
        .strip()
        .replace('\t', '^')
        .replace('\n', '~');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
      code,rate !     ! OSL-BGO;1250,50~OSL-TRD;980~A;7 ! OSL-BGO^1250.50~OSL-TRD^980.00~A^7.00
      id,rate   !     ! 1;1250,50~2;980,00              ! 1^1250.50~2^980.00
      id,name   !     ! 1^Hansen, Kari                  ! 1^Hansen, Kari
      id,name   !     ! 1,red;blue~2,red;green          ! 1^red;blue~2^red;green
      code,name !     ! A,red;blue~B,red~C,green        ! A^red;blue~B^red~C^green
      code      !     ! A;B~C                           ! A;B~C
      id,whole  !     ! 1^25.0 \u20ac~2^(1,000.00)      ! 1^25~2^-1000
      id,rate   !     ! 1^1.250 \u20ac~2^0.50 \u20ac    ! 1^1.25~2^0.50
      id,seen   !     ! 1^25/01/2027 - 10:30            ! 1^2027-01-25 10:30:00
      id,seen   !     ! 1^Jan 25, 2027 - 10:30 PM       ! 1^2027-01-25 22:30:00
      id,sent   !     ! 1^2027-01-25 - 10:30            ! 1^2027-01-25 10:30:00+00
      id,sent   !     ! 1^2027-01-25 10:30 -0500        ! 1^2027-01-25 15:30:00+00
      id,sent   !     ! 1^2027-01-25 10:30 GMT+02:00    ! 1^2027-01-25 08:30:00+00
      id,sent   !     ! 1^2027-01-25 10:30:00 UTC+2     ! 1^2027-01-25 08:30:00+00
      id,sent   !     ! 1^Jan 25, 2027 10:30AM gmt-0530 ! 1^2027-01-25 16:00:00+00
      id,sent   !     ! 1^25/01/2027 UTC-5              ! 1^2027-01-25 05:00:00+00
      id,sent   !     ! 1^2027-01-25 10:30 Etc/GMT+2    ! 1^2027-01-25 12:30:00+00
      id,seen   !     ! 1^2027-01-25 10:30 GMT+00:00    ! 1^2027-01-25 10:30:00
      id,seen   !     ! 1^2027-01-25 10:30:00.123456000 ! 1^2027-01-25 10:30:00.123456
      id,sent   !     ! 1^2027-01-25 08:00-10:00        ! 1^2027-01-25 18:00:00+00
      id,sent   !     ! 1^2027-01-25 08:00-03:30        ! 1^2027-01-25 11:30:00+00
      id,sent   !     ! 1^2027-01-25T08:00-11:30        ! 1^2027-01-25 19:30:00+00
      id,sent   !     ! 1^25/01/2027 08:00:00-05:00     ! 1^2027-01-25 13:00:00+00
      id,sent   !     ! 1^25/01/2027 08:00 -05:00       ! 1^2027-01-25 13:00:00+00
      id,sent   !     ! 1^25/01/2027 08:00-0500         ! 1^2027-01-25 13:00:00+00
      id,sent   !     ! 1^25/01/2027 08:00-05           ! 1^2027-01-25 13:00:00+00
      id,sent   !     ! 1^25/01/2027 08:00 GMT-10:00    ! 1^2027-01-25 18:00:00+00
      id,rate   !     ! 1^\u20ac 1.250~2^\u20ac 0.50    ! 1^1.25~2^0.50
      id,rate   !     ! 1^\u20ac1.250~2^\u20ac0,50~3^\u20ac0,75 ! 1^1250.00~2^0.50~3^0.75
      id,rate   !     ! 1^\u20b912,34,567.50            ! 1^1234567.50
      id,day    !     ! 1^04.03.2027~2^28.11.2027~3^2027-01-05 ! 1^2027-03-04~2^2027-11-28~3^2027-01-05
      id,day    !     ! 1^4/03/2027~2^28/01/2027        ! 1^2027-03-04~2^2027-01-28
      id,seen   !     ! 1^3/4/2027 9:05 AM~2^3/28/2027 10:05 PM ! 1^2027-03-04 09:05:00~2^2027-03-28 22:05:00
      id,seen   !     ! 1^25.01.2027 10:30~2^25.01.2027 11:45~3^25.01.2027 ! 1^2027-01-25 10:30:00~2^2027-01-25 11:45:00~3^2027-01-25 00:00:00
      id,day    ! DMY ! 1^03.04.49~2^03.04.70           ! 1^2049-04-03~2^1970-04-03
      id,rate   !     ! 1,\u00a31.250                   ! 1^1.25
      id,day    ! DMY ! 1^Sat,03/04/2027                ! 1^2027-04-03
      id,day    ! DMY ! 1^Sat,  03/04/2027              ! 1^2027-04-03
      id,day    ! DMY ! 1^03/04/2027Z                   ! 1^2027-04-03
      id,day    ! DMY ! 1^3/4/5                         ! 1^2005-04-03
      id,day    ! DMY ! 1^Apr 3, 27                     ! 1^2027-04-03
      id,seen   ! DMY ! 1^03/04/2027t10:30              ! 1^2027-04-03 10:30:00
      id,day    ! YMD ! 1^12/1/5                        ! 1^2012-01-05
      id,day    ! YMD ! 1^27 Jan 5                      ! 1^2027-01-05
      id,day    ! YMD ! 1^270105                        ! 1^2027-01-05
      id,blob   !     ! 1,""~2,\\x0a~3, ab              ! 1^\\N~2^\\\\x0a~3^\\\\x6162
      id,code   !     ! \uFEFF1,OSL~\uFEFF2,BGO         ! 1^OSL~2^BGO
      id,blob   !     ! 1,\\x0a~2,""                    ! 1^\\\\x0a~2^\\N
      """)
  void aCellIsStoredAsItsWriterMeantIt(
      String columns, @Nullable DateOrder order, String text, String rows) throws Exception {
    assertThat(load(columns, order, text)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
      code,rate !     ! OSL-BGO;1250,50~OSL-TRD;980,00  ! --delimiter
      code,name !     ! D1^Hansen, Kari                 ! --delimiter
      code,name !     ! a|b;c~d|e;f                     ! --delimiter
      id,whole  !     ! 1^25.000 \u20ac~2^800 \u20ac    ! --decimal
      id,whole  !     ! 1^2.000-                        ! --decimal
      id,whole  !     ! 1^(2.000)                       ! --decimal
      id,rate   !     ! 1^25.000 \u20ac~2^800 \u20ac    ! --decimal
      id,day    !     ! 1^25/01/2027 - 10:30            ! a DATE would drop
      id,day    !     ! 1^Jan 25 2027 1030              ! a DATE would drop
      id,day    !     ! 1^25/01/2027 -10:30             ! a time or a zone
      id,sent   !     ! 1^25/01/2027 -10:30             ! a time or a zone
      id,sent   !     ! 1^25/01/2027 10:30 - 11:30      ! a time or a zone
      id,sent   !     ! 1^25/01/2027 08:00-12:00        ! a time or a zone
      id,sent   !     ! 1^25/01/2027 22:00-06:00        ! a time or a zone
      id,sent   !     ! 1^25/01/2027 08:00 -10:00       ! a time or a zone
      id,sent   !     ! 1^25/01/2027 8:00-10            ! a time or a zone
      id,sent   !     ! 1^25/01/2027 0800-1000          ! a time or a zone
      id,sent   !     ! 1^Jan 25, 2027 1:00-3:00 PM     ! a time or a zone
      id,sent   !     ! 1^25/01/2027 08:00:00-10:00:00  ! a time or a zone
      id,sent   !     ! 1^2027-01-25 10:30-11:30        ! a time or a zone
      id,sent   !     ! 1^2027-01-25 13:00-15:00        ! a time or a zone
      id,sent   !     ! 1^2027-01-25 08:00:00-10:00:00  ! a time or a zone
      id,sent   !     ! 1^2027-01-25 8:00-9:00          ! a time or a zone
      id,sent   !     ! 1^2027/01/25 08:00-10:00        ! a time or a zone
      id,rate   !     ! 1,\u20ac 25.000~2,\u20ac 950    ! --decimal
      id,rate   !     ! 1,-\u20ba1.255                  ! --decimal
      id,rate   !     ! 1,$25.000~2,$950                ! --decimal
      id,seen   !     ! 1^2027-01-25 +01                ! a TIMESTAMP would drop
      id,seen   !     ! 1^2027-01-25 CET                ! a TIMESTAMP would drop
      id,seen   !     ! 1^2027-01-25 10:30 UTC+2        ! a TIMESTAMP would drop
      id,sent   !     ! 1^2027-01-25 10:30 UTC2         ! more than one zone
      id,sent   !     ! 1^2027-01-25 10:30 IST          ! more than one zone
      id,seen   !     ! 1^2027-01-25 23:59:59.999999900 ! nanoseconds
      id,sent   !     ! 1^2027-01-25T10:30:00.0000001Z  ! nanoseconds
      id,sent   !     ! 1^20270125T103000.123456789     ! nanoseconds
      id,day    !     ! 1^Sat,03/04/2027                ! --date-order
      id,day    !     ! 1^Sat 270105                    ! --date-order
      id,seen   ! DMY ! 1^050127,10:30                  ! more than one date
      id,day    ! YMD ! 1^27-Jan 05                     ! more than one date
      id,day    ! DMY ! 1^03/04/20271                   ! is not a date
      id,blob   !     ! 1,\\x0a~2,NULL                  ! --null 'NULL'
      day,name,id !   ! 2027-01-25,OSL,1~,Subtotal,1~2027-01-26,TRD,4 ! looks like a total
      code,id   !     ! \uFEFFOSL,1~\uFEFFBGO,2~TRD,3   ! line 2: this begins with a byte-order mark
      code,id   !     ! "OSL";1~\uFEFF"BGO";2           ! byte-order mark
      id,rate   !     ! 1,75\u00a2                      ! may change its amount
      id,rate   !     ! 1,\uffe020                      ! may change its amount
      id,whole  !     ! 1,5\u20a5                       ! may change its amount
      id,rate   !     ! 1,(50 \u20b0)                   ! may change its amount
      id,rate   !     ! 1,75p                           ! may change its amount
      id,rate   !     ! 1,$1.5k                         ! may change its amount
      id,rate   !     ! 1,12.50 CR                      ! may change its amount
      id,rate   !     ! 1,3\u2030                       ! may change its amount
      id,whole  !     ! 1^1.10.100                      ! invalid input
      id,rate   !     ! 1^\u20ac 1.250~2^0,50~3^0,75    ! --decimal
      id,rate   !     ! 1^1.275~2^0,5~3^1500,25         ! --decimal
      id,rate   !     ! 1^1,275~2^0.5~3^1 500.25        ! --decimal
      id,rate   !     ! 1^1.250 \u20ac~2^450.- \u20ac   ! --decimal
      id,code   !     ! 1,3.40123e+17                   ! lost its last digits
      id,day    !     ! 1^04.03.2027~2^11-28-2027       ! --date-order
      id,day    !     ! 1^04/03/2027~2^28.11.2027       ! --date-order
      id,day    !     ! 1^04. 03. 2027~2^11.28.2027     ! --date-order
      id,day    !     ! 1^04/03/2027~2^1/28/2027        ! --date-order
      id,day    !     ! 1^04/03/2027~2^4/3/2027~3^11/28/2027 ! --date-order
      id,day    !     ! 1^04/03/2027~2^Sun 11/28/2027   ! --date-order
      id,seen   !     ! 1^04/03/2027~2^11/28/2027 10:05 ! --date-order
      id,seen   !     ! 1^04/03/2027 17:05~2^11/28/2027 5:05 PM ! --date-order
      id,day    !     ! 1^25.01.2027 00:00~2^25.01.2027 10:30 ! a DATE would drop
      id,seen   !     ! 1^04/03/2027 17:05~2^11/28/2027, 17:05 ! --date-order
      id,sent   !     ! 1^04/03/2027 17:05~2^11/28/2027 17:05 EST ! --date-order
      id,day    ! DMY ! 1^03.04.65                      ! 1965 or 2065
      id,day    ! YMD ! 1^500403                        ! 1950 or 2050
      id,day    ! MDY ! 1^Apr 3, 69                     ! 1969 or 2069
      id,day    ! MDY ! 1^Sat 03/04/2027                ! another day of the week
      id,day    !     ! 1^Tuesday, January 25, 2027     ! another day of the week
      id,day    !     ! 1^before 25/01/2027             ! is not a date
      id,day    !     ! 1^25-Jan-202                    ! is not a date
      id,day    !     ! 1^116/01/25                     ! is not a date
      id,day    ! DMY ! 1^1.4.2027.5                    ! line 1
      id,blob   !     ! 1,N/A                           ! --null 'N/A'
      """)
  void aCellWithTwoReadingsIsRefused(
      String columns, @Nullable DateOrder order, String text, String advice) {
    assertThatThrownBy(() -> load(columns, order, text)).hasMessageContaining(advice);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      Etc/UTC,         seen, 2027-01-25T10:30:00Z,      2027-01-25 10:30:00
      Europe/Oslo,     seen, 2027-10-31 02:30:00,       2027-10-31 02:30:00
      Europe/Oslo,     sent, 2027-10-31 03:00:00,       2027-10-31 02:00:00+00
      Europe/Oslo,     sent, 2027-10-31 02:30:00+02,    2027-10-31 00:30:00+00
      Europe/Oslo,     sent, 31/10/2027 02:30 CEST,     2027-10-31 00:30:00+00
      America/Havana,  sent, 2027-03-14,                2027-03-14 05:00:00+00
      America/Chicago, sent, 2027-11-07 01:30 CST,      2027-11-07 07:30:00+00
      America/Chicago, sent, 2027-11-07 01:30 CDT,      2027-11-07 06:30:00+00
      Europe/London,   sent, 2027-07-25 10:30 BST,      2027-07-25 09:30:00+00
      """)
  void aTimeThatItsZoneSettlesIsStored(ZoneId zone, String column, String cell, String stored)
      throws Exception {
    this.zone = zone;
    assertThat(load("id," + column, null, "1," + cell)).isEqualTo("1^" + stored);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      Europe/Oslo, seen, 2027-01-25T10:30:00Z,   a TIMESTAMP would drop, 2027-01-25 10:30:00
      Europe/Oslo, seen, 2027-01-25 10:30:00+00, a TIMESTAMP would drop,
      Europe/Oslo, seen, 25/01/2027 10:30 UTC,   a TIMESTAMP would drop,
      Europe/Oslo, sent, 2027-02-30 10:30,       line 1,
      Europe/Oslo, sent, 2027-10-31 02:30:00,    twice,              2027-10-31 01:30:00+00
      Europe/Oslo, sent, 2027-10-31 02:30,       twice,              2027-10-31 01:30:00+00
      Europe/Oslo, sent, 28/03/2027 2:30 AM,     never,              2027-03-28 01:30:00+00
      UTC,         sent, 2027-10-31 02:30 Europe/Oslo, twice,        2027-10-31 01:30:00+00
      UTC,         sent, 2027-01-25 10:30 CST,   more than one zone, 2027-01-25 16:30:00+00
      Europe/Oslo, sent, 2027-07-25 10:30 CET,   summer time,        2027-07-25 09:30:00+00
      America/Los_Angeles, sent, 2027-07-25 10:30 PST, summer time,  2027-07-25 18:30:00+00
      Asia/Riyadh, sent, 2027-01-25 10:30 AST,   more than one zone, 2027-01-25 14:30:00+00
      America/Havana, sent, 2027-07-25 10:30 CDT, America/Havana,
      America/Havana, sent, 2027-01-25 10:30 CDT, America/Havana,
      Asia/Dhaka,  sent, 2027-07-25 10:30 BST,   more than one zone, 2027-07-25 09:30:00+00
      """)
  void aTimeThatItsZoneLeavesInDoubtIsRefused(
      ZoneId zone, String column, String cell, String cause, @Nullable String takenAsWritten)
      throws Exception {
    this.zone = zone;
    assertThatThrownBy(() -> load("id," + column, null, "1," + cell)).hasMessageContaining(cause);
    if (takenAsWritten != null) {
      asWritten = true;
      assertThat(load("id," + column, null, "1," + cell)).isEqualTo("1^" + takenAsWritten);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
      COMMA ! took ! 1;1.500 hours              ! 1^1500:00:00
      COMMA ! took ! 1;"2 days -1,5 hours"      ! 1^2 days -01:30:00
      COMMA ! took ! 1;00:00:12.500             ! 1^00:00:12.5
      COMMA ! took ! 1;PT1.500S                 ! 1^00:00:01.5
      COMMA ! laps ! 1;{1.500 min,2 min}        ! 1^{25:00:00,00:02:00}
      POINT ! took ! 1;1.500 hours              ! 1^01:30:00
      POINT ! took ! 1;"1,500 hours"            ! 1^1500:00:00
            ! took ! 1,1.500 hours~2,0.25 hours ! 1^01:30:00~2^00:15:00
            ! took ! 1;1.500 hours~2;0.25 hours ! 1^01:30:00~2^00:15:00
            ! laps ! 1;{1.500 min,0.5 min}      ! 1^{00:01:30,00:00:30}
      """)
  void anIntervalsAmountsHaveTheLoadsDecimalMark(
      Dialect.@Nullable DecimalMark decimal, String column, String text, String stored)
      throws Exception {
    this.decimal = decimal;
    assertThat(load("id," + column, null, text)).isEqualTo(stored);
  }

  @Test
  void anAmountThatNothingSettlesIsRefused() {
    assertThatThrownBy(() -> load("id,took", null, "1;1.500 hours"))
        .hasMessageContaining("--decimal");
  }
}
