package io.isochron.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Long statements do not keep small ones from running. */
class BusyGatewayTest extends GatewayTest {
  private static final int CARRIERS = 2;
  private static final String ENDLESS =
      "SELECT count(*) FROM generate_series(1, 1000000000000) i WHERE i % 7 = 9";

  @Test
  void aCommitIsAnsweredWhileEndlessReportsOutnumberTheThreads() throws Exception {
    VirtualThreadSchedulerMXBean threads =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int usual = threads.getParallelism();
    threads.setParallelism(CARRIERS);
    List<Sql> reports = new ArrayList<>();
    List<Thread> clients = new ArrayList<>();
    try {
      for (int i = 0; i < 2 * CARRIERS; i++) {
        reports.add(open(0, "options=-c+statement_timeout=100s"));
      }
      for (Sql report : reports) {
        // Its write shows that it has begun.
        String endless =
            "BEGIN; SET LOCAL label = '#_" + clients.size() + "'; SELECT write_id();" + ENDLESS;
        clients.add(
            Thread.ofPlatform()
                .start(
                    () -> {
                      var _ = catchThrowable(() -> report.run(endless));
                    }));
      }
      while (!one.run("SELECT count(*) FROM sys.writes WHERE label LIKE '#_%'")
          .equals("" + reports.size())) {
        Thread.sleep(20);
      }
      one.run("BEGIN; DELETE FROM # WHERE id = 1; COMMIT");
      assertThat(one.rows()).isEqualTo("2,b,20");
      assertThat(clients).allMatch(Thread::isAlive);
    } finally {
      threads.setParallelism(usual);
      for (int i = 0; i < clients.size(); i++) {
        while (!clients.get(i).join(Duration.ofMillis(100))) {
          reports.get(i).connection().unwrap(PGConnection.class).cancelQuery();
        }
      }
    }
  }
}
