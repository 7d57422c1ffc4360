package io.isochron.cli.kestrel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "1, 20000, 4000, BIGINT, USUAL, false",
    "2, 5003, 5003, UUID, USUAL, false",
    "3, 30011, 2999, UUID, NARROW, true",
    "4, 3001, 3001, TEXT, SPARSE, true"
  })
  void theModelIsWhatReplayingTheFilesGives(
      long seed, long baseRows, long deltaRows, Key key, Width width, boolean even)
      throws IOException {
    Workload workload = new Workload(seed, baseRows, deltaRows, new Shape(key, width, 35, even));
    Map<String, String> table = new HashMap<>();
    Totals totals = Totals.NONE;
    for (int version = 0; version <= 4; version++) {
      Set<String> changed = new HashSet<>();
      long deletes = 0;
      for (Path file : workload.write(version, 3, folder)) {
        for (String line : Files.readAllLines(file)) {
          List<String> fields = List.of(line.split(",", -1));
          String id = fields.subList(0, fields.size() - width.definitions.size() - 1).toString();
          changed.add(id);
          if (line.endsWith(",1")) {
            table.remove(id);
            deletes++;
          } else {
            table.put(id, line.substring(0, line.length() - ",0".length()));
          }
        }
      }
      totals = totals.plus(workload.change(version));

      assertThat(changed).hasSize((int) workload.rows(version));
      assertThat((double) deletes / deltaRows).isCloseTo(version == 0 ? 0 : 0.05, within(0.015));
      assertThat(modelRows(workload, version)).isEqualTo(Set.copyOf(table.values()));
      assertThat(totals)
          .isEqualTo(
              table.values().stream()
                  .map(row -> totals(row, width))
                  .reduce(Totals.NONE, Totals::plus));
    }
  }

  private static Set<String> modelRows(Workload workload, int version) {
    return LongStream.range(0, workload.ids(version + 1))
        .mapToObj(id -> workload.row(id, version))
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  private static Totals totals(String row, Width width) {
    List<String> fields = List.of(row.split(",", -1));
    Map<String, String> values = new HashMap<>();
    for (int i = 1; i <= width.definitions.size(); i++) {
      values.put(
          width.definitions.get(width.definitions.size() - i), fields.get(fields.size() - i));
    }
    return new Totals(
        1,
        Long.parseLong(values.getOrDefault("charge DECIMAL(12,2)", "").replace(".", "")),
        Long.parseLong(values.getOrDefault("weight_kg DECIMAL(10,3)", "").replace(".", "")),
        values.getOrDefault("reference VARCHAR(24)", "").isEmpty() ? 0 : 1);
  }
}
