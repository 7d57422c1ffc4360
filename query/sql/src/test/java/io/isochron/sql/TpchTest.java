package io.isochron.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The 22 queries of TPC-H, over a very small database, give PostgreSQL's answers. */
final class TpchTest {
  private static final double SCALE = 0.002;

  private static Oracle oracle;

  @BeforeAll
  static void start() throws Exception {
    oracle = new Oracle();
    TpchTable.getTables().forEach(TpchTest::load);
    oracle.postgres("create index on lineitem (l_partkey); analyze");
  }

  @AfterAll
  static void stop() throws Exception {
    oracle.close();
  }

  private static <E extends TpchEntity> void load(TpchTable<E> table) {
    List<String> names = table.getColumns().stream().map(TpchColumn::getColumnName).toList();
    String columns =
        table.getColumns().stream()
            .map(it -> it.getColumnName() + " " + type(it))
            .collect(Collectors.joining(", "));
    int keyWidth = table.getTableName().equals("partsupp") ? 2 : 1;
    String key =
        table.getTableName().equals("lineitem")
            ? "l_orderkey, l_linenumber"
            : String.join(", ", names.subList(0, keyWidth));
    // At so small a scale the generator repeats some keys.
    Map<List<String>, String> rows = new LinkedHashMap<>();
    for (E entity : table.createGenerator(SCALE, 1, 1)) {
      List<String> cells = List.of(entity.toLine().split("\\|"));
      rows.put(
          Stream.of(key.split(", ")).map(it -> cells.get(names.indexOf(it))).toList(),
          "('" + String.join("', '", cells) + "')");
    }
    oracle.prepare(
        "create table %1$s (%2$s, primary key (%3$s)); insert into %1$s values %4$s"
            .formatted(table.getTableName(), columns, key, String.join(", ", rows.values())));
  }

  private static String type(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> "bigint";
      case INTEGER -> "int";
      case DATE -> "date";
      case DOUBLE -> "decimal(15,2)";
      case VARCHAR -> "text";
    };
  }

  @TestFactory
  Stream<DynamicTest> everyQueryAgrees() {
    return IntStream.rangeClosed(1, 22).mapToObj(n -> dynamicTest("Q" + n, () -> check(n)));
  }

  private static void check(int number) throws IOException {
    String sql =
        Scripts.text("/io/trino/tpch/queries/q" + number + ".sql")
            // The view of Q15 becomes a WITH query.
            .replaceAll("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
    assertThat(oracle.check(sql).state()).as(sql).isEmpty();
  }
}
