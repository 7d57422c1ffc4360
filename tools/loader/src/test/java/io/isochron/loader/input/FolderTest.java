package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.schema.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder loads whole, with the columns that only its name=value folders hold, or not at all. */
class FolderTest {
  private static final TableColumns TABLE =
      new TableColumns(
          "t",
          List.of(
              new Field("id", DataType.BIGINT),
              new Field("region", DataType.TEXT),
              new Field("month", DataType.INTEGER)));

  @TempDir Path root;
  private final List<String> notes = new ArrayList<>();
  private boolean header = true;
  private List<String> ignored = List.of();

  private Path write(String name, String text) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  private String load(Path folder) throws SQLException {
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
            false,
            null,
            ignored);
    List<Path> files = Folder.files(List.of(folder), notes::add);
    String rows = Reading.of(TABLE, files, dialect).rows();
    assertThat(Reading.of(TABLE, files, dialect, true).rows()).isEqualTo(rows);
    return rows;
  }

  @Test
  void aFolderAsSparkWritesItLoadsWhole() throws Exception {
    write("._SUCCESS.crc", "crc");
    write("_temporary/0/part-9.csv", "id\n9\n");
    write("_old.csv", "id\n9\n");
    write("Region=a%2Fb %3D+%C3%A9 5%/month=01/part-0.csv", "id\n1\n");
    write("Region=a%2Fb %3D+%C3%A9 5%/month=01/part-1.csv", "");
    Path part = write("Region=__HIVE_DEFAULT_PARTITION__/month=12/part-0.parquet", "");
    Files.write(part, WholeParquetTest.file(2, 3));
    Files.write(part.resolveSibling("part-1.parquet"), WholeParquetTest.file());
    write("_SUCCESS", "");
    assertThat(load(root)).isEqualTo("2\t\\N\t12\n3\t\\N\t12\n1\ta/b =+\u00e9 5%\t1\n");
    assertThat(notes).singleElement().asString().contains("_old.csv");
    assertThat(load(part.getParent())).isEqualTo("2\t\\N\t12\n3\t\\N\t12\n");
  }

  @Test
  void anEarlierJobsSuccessSaysNothingOfOneThatIsAddingFiles() throws Exception {
    Files.setLastModifiedTime(write("month=1/a.csv", "id\n1\n"), FileTime.fromMillis(0));
    Files.setLastModifiedTime(write("_SUCCESS", ""), FileTime.fromMillis(0));
    Path pending = write("_temporary/c.csv", "id\n3\n");
    assertThat(load(root)).isEqualTo("1\t1\n");
    write("month=1/b.csv", "id\n2\n");
    assertThatThrownBy(() -> load(root)).hasMessageContaining("has not finished");
    Files.delete(pending);
    Files.delete(pending.getParent());
    assertThat(load(root)).isEqualTo("1\t1\n2\t1\n");
  }

  @Test
  void aLinkHidesNeitherTheFoldersOfItsTargetNorATablesLog() throws Exception {
    Path file = write("job/region=north/month=1/a.csv", "id\n1\n");
    Path latest = Files.createSymbolicLink(root.resolve("latest"), file.getParent());
    assertThat(load(latest)).isEqualTo("1\tnorth\t1\n");
    Path picked = Files.createDirectories(root.resolve("picked/month=1"));
    Files.createSymbolicLink(picked.resolve("b.csv"), file);
    assertThat(load(picked)).isEqualTo("1\tnorth\t1\n");
    write("job/_delta_log/0.json", "");
    assertThatThrownBy(() -> load(latest)).hasMessageContaining("not its rows");
  }

  @Test
  void aFileWithoutAHeaderHasAllColumnsOrTheOthers() throws Exception {
    header = false;
    write("region=north/a.csv", "1,5\n");
    write("region=north/b.csv", "2,north,6\n");
    assertThat(load(root)).isEqualTo("1\tnorth\t5\n2\tnorth\t6\n");
  }

  @Test
  void aFilesOwnColumnMustAgreeWithItsFolder() throws Exception {
    write("month=01/a.csv", "id,month\n1,1\n2,001\n");
    assertThat(load(root)).isEqualTo("1\t1\n2\t1\n");
    for (String other : List.of("2", "", "x")) {
      write("month=01/b.csv", "id,month\n3,1\n4," + other + "\n");
      assertThatThrownBy(() -> load(root))
          .hasMessageContainingAll("b.csv, line 3, column month", "--ignore-folders month");
    }
    write("month=01/b.csv", "id,month\n4,2\n");
    ignored = List.of("month");
    assertThat(load(root)).isEqualTo("1\t1\n2\t1\n4\t2\n");
  }

  @Test
  void aFolderThatNamesNoColumnIsPassedOverOnlyIfNoneIsMissing() throws Exception {
    write("area=north/a.csv", "id,region,month\n1,x,1\n");
    assertThat(load(root)).isEqualTo("1\tx\t1\n");
    write("area=north/a.csv", "id,month\n1,1\n");
    assertThatThrownBy(() -> load(root)).hasMessageContaining("--ignore-folders area");
  }

  @ParameterizedTest
  @CsvSource({
    "_temporary/0/part-1.csv, has not finished",
    "_delta_log/0.json, not its rows",
    "metadata/v1.metadata.json, not its rows",
    ".hoodie/x, not its rows",
    "_spark_metadata/0, not its rows",
    "month=1/b.csv.tmp, unfinished",
    "old/b.csv, neither a file nor",
    "b.csv, other name=value folders",
    "month=May/b.csv, 'folder month=May, column month'",
    "month=NULL/b.csv, --null NULL",
    "month=%FF/b.csv, folder month=%FF"
  })
  void whatIsNotSurelyAllTheRowsIsRefused(String further, String cause) throws IOException {
    write("month=1/a.csv", "id\n1\n");
    write(further, "id\n2\n");
    assertThatThrownBy(() -> load(root)).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource({
    "a.csv, _delta_log/0.json, not its rows",
    "x7/a.csv, _delta_log/0.json, not its rows",
    "2027/01/a.csv, .hoodie/x, not its rows",
    "data/0101/month=1/a.csv, metadata/v1.metadata.json, not its rows",
    "a.csv, _temporary/0/b.csv, has not finished",
    "_temporary/0/a.csv, _SUCCESS, has not finished",
    "region=north/month=1/a.csv, .spark-staging-1/b.csv, has not finished"
  })
  void soAreAFileAndItsFolderForWhatLiesAboveThem(String name, String further, String cause)
      throws IOException {
    Path file = write(name, "id\n1\n");
    write(further, "");
    assertThatThrownBy(() -> load(file)).hasMessageContaining(cause);
    assertThatThrownBy(() -> load(file.getParent())).hasMessageContaining(cause);
  }

  @Test
  void aPartitionLoadsIfItIsOlderThanTheJobAboveItOrIsNoPartOfIt() throws Exception {
    Path old = write("month=1/a.csv", "id\n1\n");
    Files.setLastModifiedTime(old, FileTime.fromMillis(0));
    Files.setLastModifiedTime(write("_SUCCESS", ""), FileTime.fromMillis(0));
    write("_temporary/c.csv", "");
    assertThat(load(old.getParent())).isEqualTo("1\t1\n");
    assertThat(load(write("other/month=3/a.csv", "id\n3\n"))).isEqualTo("3\t3\n");
    Path added = write("month=2/a.csv", "id\n2\n");
    assertThatThrownBy(() -> load(added.getParent())).hasMessageContaining("has not finished");
  }

  @Test
  void soIsPartOfATableWithALogAndAFolderOfNothing() throws IOException {
    Path file = write("data/month=1/a.csv", "id\n1\n");
    Path metadata = write("metadata/_v1.metadata.json", "");
    assertThatThrownBy(() -> load(file.getParent())).hasMessageContaining("not its rows");
    assertThatThrownBy(() -> load(metadata.getParent())).hasMessageContaining("no files");
  }
}
