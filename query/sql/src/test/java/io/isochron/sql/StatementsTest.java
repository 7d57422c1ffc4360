package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.sql.statement.Alteration;
import io.isochron.sql.statement.ColumnDefinition;
import io.isochron.sql.statement.ConstraintDefinition;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.Operand;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.Statement.AlterTable;
import io.isochron.sql.statement.Statements;
import io.isochron.sql.statement.TableName;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StatementsTest {
  private static final TableName T = new TableName(null, "t");

  private static Statement parse(String sql) {
    List<Statement> statements = Statements.parse(sql);
    assertThat(statements).hasSize(1);
    return statements.getFirst();
  }

  private static String state(String sql) {
    return assertThrows(IsochronException.class, () -> Statements.parse(sql)).state().code();
  }

  @Test
  void everyStatementOfOurOwnIsRecognised() throws IOException {
    assertThat(Scripts.lines("own.sql")).allSatisfy(StatementsTest::parse);
  }

  @Test
  void onlyASemicolonOutsideQuotesAndCommentsEndsAStatement() {
    assertThat(Statements.parse(";begin; select ';' /* ; */, \";\" -- ;\n;; END"))
        .containsExactly(
            new Statement.Begin(new Statement.Modes(null, null)),
            new Statement.Query(new Source("select ';' /* ; */, \";\" -- ;\n", 8)),
            new Statement.Commit());
    assertThat(Statements.parse(" -- nothing")).isEmpty();
  }

  @Test
  void bothSyntaxesOfCopyGiveTheSameOptions() {
    assertThat(
            parse(
                "COPY t (a, sys_op) FROM STDIN WITH DELIMITER AS ';' CSV HEADER FORCE NOT NULL a, b"))
        .isEqualTo(
            parse(
                "copy t (a, sys_op) from stdin (format csv, header, delimiter ';', force_not_null (a, b))"))
        .extracting(it -> ((Statement.CopyIn) it).options().get("format"))
        .isEqualTo(List.of("csv"));
  }

  @Test
  void copyOfATableIsCopyOfItsQuery() {
    Statement.CopyOut copy = (Statement.CopyOut) parse("copy \"T\"\"\" (a) to stdout binary");
    assertThat(copy.query().source().text()).isEqualTo("SELECT \"a\" FROM \"T\"\"\"");
    assertThat(parse("copy (select (1)) to stdout"))
        .isEqualTo(
            new Statement.CopyOut(new Statement.Query(new Source("select (1)", 6)), Map.of()));
  }

  @Test
  void keyColumnsAreNotNull() {
    assertThat(
            parse(
                "create table t (a int8, b varchar(3) default 'x'::varchar, primary key (a)) with (engines = 'row')"))
        .isEqualTo(
            new Statement.CreateTable(
                T,
                false,
                List.of(
                    new ColumnDefinition("a", DataType.BIGINT, true, DefaultDefinition.NONE),
                    new ColumnDefinition(
                        "b",
                        DataType.varchar(3),
                        false,
                        new DefaultDefinition.Expression(new Source("'x'::varchar", 45)))),
                new ConstraintDefinition.PrimaryKey(null, List.of("a")),
                List.of(),
                Map.of("engines", "row"),
                List.of(),
                Statement.OnCommit.PRESERVE_ROWS));
  }

  @Test
  void statementsAboutHistoryKeepTheirDeltas() {
    assertThat(parse("alter table t truncate history before delta 7"))
        .isEqualTo(new AlterTable(T, false, List.of(new Alteration.TruncateHistory(7))));
    assertThat(parse("check table t as of delta 7"))
        .isEqualTo(new Statement.CheckTable(T, new Operand.Literal("7")));
    assertThat(parse("create tag q4 as of delta 7 for table t"))
        .isEqualTo(new Statement.CreateTag("q4", 7L, List.of(T), false));
    assertThat(parse("restore table t to delta 7"))
        .isEqualTo(new Statement.Restore(T, new Operand.Literal("7")));
    assertThat(parse("restore table t to tag q4"))
        .isEqualTo(new Statement.Restore(T, new Operand.Tag("q4")));
  }

  @Test
  void settingsHaveOneNameWhateverTheSyntax() {
    assertThat(parse("SET LOCAL label = 'Tms'"))
        .isEqualTo(new Statement.SetSetting("label", "Tms", true));
    assertThat(parse("set time zone 'UTC'")).isEqualTo(parse("set session \"TimeZone\" to 'UTC'"));
    assertThat(parse("set datestyle = iso, mdy"))
        .isEqualTo(new Statement.SetSetting("datestyle", "iso, mdy", false));
    assertThat(parse("show transaction isolation level"))
        .isEqualTo(new Statement.Show("transaction_isolation"));
  }

  @Test
  void aPasswordIsNeverPrinted() {
    assertThat(parse("create user ann password 'secret'").toString()).doesNotContain("secret");
  }

  @Test
  void whatCannotBeKeptIsRefused() {
    assertThat(state("begin isolation level serializable")).isEqualTo("0A000");
    assertThat(state("fetch backward 1 from c")).isEqualTo("0A000");
    assertThat(state("copy t from 'rows.csv'")).isEqualTo("0A000");
    assertThat(state("create table t (a int primary key, b int primary key)")).isEqualTo("42P16");
    assertThat(state("create table t (sys_op int primary key)")).isEqualTo("42701");
    assertThat(state("create table t (a decimal(39, 0) primary key)")).isEqualTo("0A000");
    assertThat(state("select " + "n".repeat(64))).isEqualTo("42622");
    assertThat(state("commit commit")).isEqualTo("42601");
  }
}
