package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the files here, a tilde ends a line and an ampersand a file. */
class OneReadingTest {
  private static final TableColumns TABLE =
      new TableColumns(
          "t",
          List.of(
              new Field("sscc", DataType.decimal(18, 0)),
              new Field("id", DataType.INTEGER),
              new Field("code", DataType.TEXT),
              new Field("name", DataType.TEXT),
              new Field("rate", DataType.decimal(9, 3)),
              new Field("least", DataType.decimal(9, 2)),
              new Field("sent", DataType.DATE),
              new Field("due", DataType.DATE)));

  @TempDir Path folder;

  private List<Path> files(String text) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String file : text.split("&", -1)) {
      files.add(Files.writeString(folder.resolve(files.size() + ".csv"), file.replace('~', '\n')));
    }
    return files;
  }

  private String load(String text, String columns, boolean asWritten)
      throws IOException, SQLException {
    List<String> named = columns.isEmpty() ? List.of() : List.of(columns.split(","));
    Dialect dialect =
        new Dialect(
            true, named, 0, UTF_8, null, null, null, null, null, null, ZoneOffset.UTC, asWritten);
    return Reading.of(TABLE, files(text), dialect)
        .rows()
        .strip()
        .replace('\t', ' ')
        .replace('\n', '~');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      id;least~1;450,-~2;1.250,-~3;9,90                   | 1 450.00~2 1250.00~3 9.90
      id;least~1;450.--~2;1'250.\u2013~3;-7.-~4;12-       | 1 450.00~2 1250.00~3 -7.00~4 -12.00
      id;least~1;450,- \u20ac~2;(3,-)                     | 1 450.00~2 -3.00
      id,sent~1,02/01/2027&id,sent~2,31/12/2027           | 1 2027-01-02~2 2027-12-31
      id,rate~1,1.275&id;rate~2;1.234,5                   | 1 1275.000~2 1234.500
      id;rate~1;1,275~2;0,5                               | 1 1.275~2 0.500
      id;rate~1;1.275~2;0,5~3;12,25                       | 1 1275.000~2 0.500~3 12.250
      id,least~"1,275",12.5                               | 1275 12.50
      id,rate,least~1,1.275,"1,000.5"                     | 1 1.275 1000.50
      code,name~Total,Paris~Total Cargo,Oslo~code,Codes   | Total Paris~Total Cargo Oslo~code Codes
      code,least~Aral,1~Total,7~Esso,2                    | Aral 1.00~Total 7.00~Esso 2.00
      code,least~Aral,1~Total Cargo,7                     | Aral 1.00~Total Cargo 7.00
      code,least~SUM-1,1~SUM-2,7                          | SUM-1 1.00~SUM-2 7.00
      code~4111111111111110~4111111111111110              | 4111111111111110~4111111111111110
      code~1799557206123000~1799557206124000              | 1799557206123000~1799557206124000
      sscc,least~340123000000000001,1.5E+3~7,1.23456E+04  | 340123000000000001 1500.00~7 12345.60
      """)
  void whatHasOneReadingIsLoaded(String files, String rows) throws Exception {
    assertThat(load(files, "", false)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      id,sent~1,02/01/2027~2,31/12/2027&id,sent~3,12/31/2027 | --date-order
      id,sent~1,31/12/2027~2,12/31/2027                      | --date-order
      id,sent,due~1,31/12/2027,12/31/2027                    | --date-order
      id,sent,due~1,31/12/2027,02/01/2027                    | --date-order
      id,rate,least~1,1.275,20~2,2.340,"12,5"                | --decimal
      id,rate,least~1,"1,275",20~2,"2,340",12.5              | --decimal
      id;rate;least~1;1.275;20~2;2.340;12,5                  | --decimal
      id,rate~1,1.275~2,2.340~3,"12,5"                       | --decimal
      id,rate~1,1.275&id;rate~2;12,5                         | --decimal
      id,rate~1,1.5&id;rate~2;12,5                           | --decimal
      id,rate~1,$1&id,rate~2,\u20ac1                         | currency
      id;least~1;450,\u20ac-                                 | invalid input
      5,,~id,code,name~1,a,b                                 | --skip 1
      HAM~code~RTM                                           | --skip 1
      """)
  void evidenceThatConflictsIsRefused(String files, String advice) {
    assertThatThrownBy(() -> load(files, "", false)).hasMessageContaining(advice);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      code,name~HAM,Hamburg~code,name~RTM,Rotterdam    | line 3
      code,name~HAM,Hamburg~\uFEFF"Code","Name"~A,B    | line 3
      code,name~HAM,Hamburg~name,code~Rotterdam,RTM    | line 3
      code~HAM~code                                    | line 3
      code,least~HAM,1.5~RTM,2~Total,3.5~              | line 4
      code,least~HAM,1.5~RTM,2~TOTAL,3.5~ANR,1         | line 4
      code,least~HAM,1.5~Subtotal,9~ANR,1              | line 3
      code,least~HAM,1.5~RTM,2~Total for May,3.5       | line 4
      code,name,least~HAM,a,1.5~"Grand Total:",,9~~    | line 3
      code,name~HAM,a~Summe,                           | line 3
      sscc,code~3.40123E+17,HAM                        | line 2
      sscc;code~3,40123E+17;HAM                        | line 2
      code,name~1.23457E+11,HAM                        | line 2
      sscc,code~340123450000011000,a~340123450000012000,b | line 2
      code~4111111111111110~5500005555555550           | line 2
      code~00340123456789012000                        | line 2
      sscc~-340123456789012000.00                      | line 2
      sscc;id~340 123 456 789 012 000;1                | line 2
      """)
  void whatOnlyLooksLikeDataIsRefusedUnlessItIsMeant(String files, String place) throws Exception {
    assertThatThrownBy(() -> load(files, "", false)).hasMessageContainingAll(place, "--as-written");
    assertThat(load(files, "", true).split("~", -1)).hasSize(files.split("~+").length - 1);
  }

  @Test
  void roundedNumbersAreSeenInAColumnThatIsNotTheTablesFirst() {
    assertThatThrownBy(() -> load("code,name~340123456789012000,a~340123456789013000,b", "", false))
        .hasMessageContaining("end in zeros");
  }

  @Test
  void soAreTheyAmongEmptyAndShortOnesAndAfterTheFirstRows() throws Exception {
    String first = "id,code~1,~2,7~3,340123456789012000~4,7~5,7~6,7~7,";
    assertThatThrownBy(() -> load(first + "340123456789013000", "", false))
        .hasMessageContainingAll("line 4, column code", "end in zeros");
    assertThat(load(first + "340123456789013001", "", false)).contains("340123456789012000");
  }

  @Test
  void soAreTheyIfTheFirstRowsHaveNone() {
    String file = "id,code~1,~2,~3,~4,~5,~6,340123456789012000~7,340123456789013000";
    assertThatThrownBy(() -> load(file, "", false)).hasMessageContaining("end in zeros");
  }

  /** The numbers lie at every alignment, and across the end of a chunk. */
  @Test
  void soAreTheyAnywhereInALargeFileAndRealOnesLeaveItUnread() throws Exception {
    String rows = "1,a,b~".repeat(Chunks.BYTES / 6 - 12);
    for (int shift = 0; shift < 70; shift++) {
      String start = "id,code,name~1,a,b" + "b".repeat(shift) + "~" + rows;
      String rounded = start + "2,4111111111111110,4111111111111111~3,5500005555555550,c~";
      assertThatThrownBy(() -> load(rounded, "", false))
          .hasMessageContainingAll("column code", "end in zeros");
      String real = rounded.replaceFirst("~1,a,", "~1,4111111111111111,");
      assertThat(Reading.of(TABLE, files(real), Dialect.of(true)).tidied()).isFalse();
    }
  }

  @Test
  void aTotalIsSeenBehindAnEmptyFirstCell() {
    assertThatThrownBy(() -> load("due,code,least~2027-01-05,HAM,2~,Total,2~", "", false))
        .hasMessageContaining("looks like a total");
  }

  @Test
  void namingTheColumnsDropsOnlyAHeader() throws Exception {
    assertThat(load("Nr,Hafen~1,HAM", "id,code", false)).isEqualTo("1 HAM");
    assertThat(load("Code,Name~HAM,Hamburg", "code,name", false)).isEqualTo("HAM Hamburg");
    for (String[] doubtful :
        List.of(
            new String[] {"1,HAM~2,RTM", "id,code"},
            new String[] {"1x,code~2,RTM", "id,code"},
            new String[] {"HAM,Hamburg~RTM,Rotterdam", "code,name"},
            new String[] {"HAM,N/A", "code,rate"},
            new String[] {"HAM,", "code,rate"},
            new String[] {"HAM,Jan 5 2027", "code,due"})) {
      assertThatThrownBy(() -> load(doubtful[0], doubtful[1], false))
          .hasMessageContaining("--no-header");
    }
  }

  @Test
  void aLoadInSeveralDeltasInfersNothingThatAnotherPartCouldContradict() throws Exception {
    for (Path file : files("id;rate~1;0,5&id,due~1,31/12/2027")) {
      Piece piece =
          new Inputs(List.of(Source.of(file, new Scratch())), false, 1)
              .pieces(TABLE, Dialect.of(true), true, _ -> {})
              .getFirst()
              .getFirst();
      assertThatThrownBy(() -> piece.send(_ -> {}, _ -> {})).hasMessageContaining("several deltas");
    }
  }

  @Test
  void thousandsBesideWholeNumbersAreNotTakenForAFractionThatTheColumnHasNoRoomFor()
      throws Exception {
    String file = "id,least~1,950~2,1.250";
    assertThatThrownBy(() -> load(file, "", false))
        .hasMessageContainingAll("line 3", "least", "--decimal");
    assertThat(load(file, "", true)).isEqualTo("1 950.00~2 1.25");
    assertThat(load(file + "~3,0.5", "", false)).isEqualTo("1 950.00~2 1.25~3 0.50");
    assertThatThrownBy(() -> load("id,least~1,950.000~2,1.250", "", false))
        .hasMessageContaining("--decimal");
    assertThat(load("id,rate~1,950~2,1.250", "", false)).isEqualTo("1 950.000~2 1.250");
  }
}
