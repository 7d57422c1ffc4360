package io.isochron.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimingsTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void aRequestCountsInTheWindowInWhichItFellDueWithoutTheClientsDelay(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("results");
    AtomicLong now = new AtomicLong();
    Timings timings = new Timings(new Results("day", 0, file), "reads", now::get);

    timings.begin("first");
    now.set(1000 * MILLISECOND);
    timings.begin("second");
    now.set(1500 * MILLISECOND);
    timings.answered("quick:1", 200 * MILLISECOND, MILLISECOND);
    timings.unsent(300 * MILLISECOND);
    timings.end();
    now.set(4000 * MILLISECOND);
    timings.answered("slow:1", 0, 3500 * MILLISECOND);
    timings.failed(MILLISECOND);
    timings.report();

    assertThat(Files.readAllLines(file))
        .satisfiesExactly(
            line -> assertThat(line).contains("window=first count=1 per_s=1 ", "unsent=0"),
            line ->
                assertThat(line)
                    .contains("window=second count=1 per_s=2 p50_ms=1.00")
                    .contains("errors=0 unsent=1 late_p99_ms=200."),
            line -> assertThat(line).endsWith("gateway=slow:1 count=1 longest_ms=3500"));
  }
}
