package io.isochron.bench.tpch;

import io.isochron.client.Sql;
import io.isochron.testkit.tools.Tools;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Times the queries in DuckDB's shell, over tables in its memory, with its default settings. */
final class DuckDb {
  private static final Pattern TIME = Pattern.compile("Run Time \\(s\\): real ([0-9.]+)");

  private DuckDb() {}

  /** For each query, the seconds of each try. */
  static List<List<Double>> time(Dataset data, int tries) throws IOException {
    List<String> script = new ArrayList<>();
    for (TpchTable<?> table : Dataset.tables()) {
      script.add(Dataset.create(table, false) + ";");
      script.add(
          "COPY %s FROM %s (DELIMITER '|', HEADER false);"
              .formatted(table.getTableName(), Sql.literal(data.file(table).toString())));
    }
    script.addAll(List.of(".mode trash", ".timer on"));
    for (int number = 1; number <= Dataset.QUERIES; number++) {
      script.addAll(Collections.nCopies(tries, Dataset.query(number) + "\n;"));
    }
    Path file = Files.write(data.folder().resolve("duckdb.sql"), script);
    String output =
        Tools.run(
            data.folder(),
            List.of(Tools.find("duckdb", "duckdb-cli").toString(), "-bail", "-f", file.toString()));
    List<Double> seconds =
        TIME.matcher(output).results().map(time -> Double.parseDouble(time.group(1))).toList();
    if (seconds.size() != Dataset.QUERIES * tries) {
      throw new IOException("DuckDB did not time each query once:\n" + output);
    }
    return seconds.stream().gather(Gatherers.windowFixed(tries)).toList();
  }
}
