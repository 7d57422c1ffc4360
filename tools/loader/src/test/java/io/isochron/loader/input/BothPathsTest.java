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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file gives the same rows whether or not it is first sent unread. The tables have no key. */
class BothPathsTest {
  @TempDir Path folder;
  private boolean header = true;
  private boolean asWritten;

  /** Into the columns a, b and so on. */
  private String load(String text, DataType... types) throws IOException, SQLException {
    List<Field> fields =
        IntStream.range(0, types.length)
            .mapToObj(i -> new Field(Character.toString('a' + i), types[i]))
            .toList();
    TableColumns table = new TableColumns("t", fields, true);
    List<Path> files = List.of(Files.writeString(folder.resolve("f.csv"), text));
    Dialect dialect =
        new Dialect(
            header,
            List.of(),
            0,
            UTF_8,
            null,
            null,
            null,
            null,
            null,
            null,
            ZoneOffset.UTC,
            asWritten);
    String rows = Reading.of(table, files, dialect).rows();
    assertThat(Reading.of(table, files, dialect, true).rows()).isEqualTo(rows);
    return rows;
  }

  @Test
  void blankRowsAreLeftOut() throws Exception {
    for (String rows : List.of(",\nx,1\n", "x,1\n,\n", "x,1\r\n,\r\n,", "x,1\r,\r")) {
      assertThat(load("a,b\n" + rows, DataType.TEXT, DataType.INTEGER)).isEqualTo("x\t1\n");
    }
    assertThat(load("a\nx\n\ny\n", DataType.TEXT)).isEqualTo("x\ny\n");
  }

  @Test
  void soAreTheyAsWrittenIfTheFileLacksAColumn() throws Exception {
    asWritten = true;
    for (DataType first : List.of(DataType.TEXT, DataType.INTEGER)) {
      assertThat(
              load(
                  "a,b\n" + "1,1\n".repeat(9) + ",\n1,1\n",
                  first,
                  DataType.INTEGER,
                  DataType.INTEGER))
          .isEqualTo("1\t1\n".repeat(10));
    }
  }

  @Test
  void anExportsRowsOfNullsLoadBack() throws Exception {
    asWritten = true;
    assertThat(load("a\n\n1\n\n\n", DataType.INTEGER)).isEqualTo("\\N\n1\n\\N\n\\N\n");
    assertThat(load("a\n\n", DataType.TEXT)).isEqualTo("\\N\n");
    assertThat(load("a,b\n" + ",\n".repeat(6) + "1,\"\"\n,\n", DataType.INTEGER, DataType.TEXT))
        .isEqualTo("\\N\t\\N\n".repeat(6) + "1\t\n\\N\t\\N\n");
  }

  @Test
  void anExportsJsonKeepsItsBlanksAndIsNoSignOfPadding() throws Exception {
    asWritten = true;
    assertThat(load("a,b\n [1] , x \n", DataType.JSON, DataType.TEXT)).isEqualTo(" [1] \t x \n");
  }

  @Test
  void datesInAnArrayFollowTheOrderOfTheLoad() throws Exception {
    DataType dates = DataType.DATE.array();
    assertThat(load("a\n\"{03/04/2027,NULL}\"\n{25/04/2027}\n", dates))
        .isEqualTo("{2027-04-03,NULL}\n{2027-04-25}\n");
    assertThatThrownBy(() -> load("a\n{03/04/2027}\n", dates)).hasMessageContaining("--date-order");
    assertThatThrownBy(() -> load("a,b\n25/04/2027,{04/25/2027}\n", DataType.DATE, dates))
        .hasMessageContaining("another way");
  }

  @Test
  void aTimeLosesNoPart() throws Exception {
    assertThat(load("a\n5:05 PM\n103000\n10:30Z\n", DataType.TIME))
        .isEqualTo("17:05:00\n10:30:00\n10:30:00\n");
    for (String time :
        List.of(
            "10:30 - 11:30",
            "08:00-12:00",
            "22:00-00:00",
            "10:30+02",
            "2027-01-25 10:30",
            "10:30:00.123456789")) {
      assertThatThrownBy(() -> load("a\n" + time, DataType.TIME)).hasMessageContaining(time);
      assertThatThrownBy(() -> load("a\n{" + time + "}", DataType.TIME.array()))
          .hasMessageContaining(time);
    }
  }

  @Test
  void aCellThatNobodyHasNamedDeletesNothing() {
    header = false;
    assertThatThrownBy(() -> load("1,Oslo,0\n2,Riga,1\n", DataType.INTEGER, DataType.TEXT))
        .hasMessageContaining("--columns");
  }
}
