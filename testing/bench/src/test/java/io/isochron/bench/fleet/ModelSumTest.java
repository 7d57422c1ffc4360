package io.isochron.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.cli.kestrel.Key;
import io.isochron.cli.kestrel.Workload;
import io.isochron.torture.history.Checksum;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ModelSumTest {
  private final Workload workload = new Workload(7, 3001, 1000, Key.BIGINT);

  private Checksum ofEveryRow(int version) {
    Checksum sum = Checksum.EMPTY;
    for (long id = 0; id < workload.baseRows() + version * workload.deltaRows(); id++) {
      String row = workload.row(id, version);
      if (row != null) {
        sum =
            sum.plus(
                Stream.of(row.split(",", -1))
                    .map(value -> value.isEmpty() ? "\\N" : value)
                    .collect(Collectors.joining("\t")));
      }
    }
    return sum;
  }

  @Test
  void theClientsSharesOfEveryVersionAddUpToTheChecksumOfTheLast() {
    Checksum sum = Checksum.EMPTY;
    for (int version = 0; version <= 3; version++) {
      for (Lines share : new Lines(0, workload.rows(version)).split(7)) {
        sum = sum.plus(ModelSum.of(workload, version, share));
      }
      assertThat(sum).isEqualTo(ofEveryRow(version));
    }
  }
}
