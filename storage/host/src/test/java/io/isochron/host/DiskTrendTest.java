package io.isochron.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.nodeapi.HealthCalls.DiskOutlook;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class DiskTrendTest {
  private static final long DAY = 86_400;
  private static final long GB = 1_000_000_000;
  private static final Map<Integer, Table> TABLES =
      Map.of(1, table(1, "large"), 2, table(2, "busy"));

  private static Table table(int id, String name) {
    return new Table(
        id, name, List.of(), List.of(), 0, 1, 0, TableHistory.whole(null, null), List.of());
  }

  /** A disk of 1,000 GB, of which "large" takes 300, and stages up to 50 at half of all moments. */
  private static DiskOutlook after(long seconds, LongUnaryOperator busyBytes) {
    DiskTrend trend = new DiskTrend();
    Random random = new Random(1);
    for (long second = 0; second <= seconds; second += trend.pause().toSeconds()) {
      long busy = busyBytes.applyAsLong(second);
      long passing = Math.max(0, random.nextLong(-50 * GB, 50 * GB));
      trend.add(
          new DiskTrend.Sample(second, 700 * GB - busy - passing, Map.of(1, 300 * GB, 2, busy)));
    }
    return trend.outlook(TABLES);
  }

  @Test
  void steadyGrowthShowsThroughStagesThatComeAndGo() {
    DiskOutlook outlook = after(3 * DAY, second -> 20 * GB * second / DAY);
    assertThat(outlook.bytesADay()).isBetween(19 * GB, 21 * GB);
    assertThat(outlook.daysLeft()).isBetween(29.0, 33.0);
    assertThat(outlook.watchedSeconds()).isBetween(DAY - 600, DAY);
    assertThat(outlook.advice()).startsWith("\"busy\" grows most; set its hot_history");
  }

  @Test
  void aDiskThatHasLevelledOffHasNoLastDay() {
    DiskOutlook outlook = after(3 * DAY, second -> 100 * GB * Math.min(second, DAY) / DAY);
    assertThat(outlook.bytesADay()).isZero();
    assertThat(outlook.daysLeft()).isNull();
    assertThat(outlook.advice()).isNull();
  }

  @Test
  void aNewNodeGivesNoRate() {
    assertThat(after(30, second -> GB * second).bytesADay()).isNull();
  }
}
