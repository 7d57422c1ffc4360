package io.isochron.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.bytes.Format;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.ScanColumn;
import io.isochron.executor.plan.TableRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One key's versions outgrow a node's memory, and its scan often resumes on another copy. */
class LongHistoriesTest {
  private static final String PADDING = "x".repeat(1 << 20);

  private final History table = new History(1, DataType.BIGINT, DataType.TEXT);
  private final List<String> versions = new ArrayList<>();
  private final List<String> changes = new ArrayList<>();

  @BeforeEach
  void editOneRow() {
    Format.adopt(Format.CURRENT, "a test");
    for (int delta = 1; delta <= 30; delta++) {
      if (delta % 7 == 0) {
        table.write("1");
        changes.add("1|null|" + delta);
      } else {
        table.write("1|" + delta + PADDING);
        versions.add("1|%d|%<d".formatted(delta));
        changes.add(versions.getLast());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void eachVersionComesOnce(long seed) {
    assertThat(read(table.ref(TableRef.Period.HISTORY), seed)).isEqualTo(versions);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void eachChangeComesOnce(long seed) {
    assertThat(read(table.ref(TableRef.Period.EACH_CHANGE, 0, 30), seed)).isEqualTo(changes);
  }

  private List<String> read(TableRef ref, long seed) {
    FakeCluster cluster = new FakeCluster(table, seed);
    cluster.nodeMemory = new MemoryBudget(32 << 20);
    cluster.mostBatchRows = 3;
    Plan plan = table.scan(ref, ScanColumn.Hidden.SYS_FROM);
    return cluster.run(plan).stream().map(row -> row.replace(PADDING, "")).toList();
  }
}
