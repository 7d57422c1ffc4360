package io.isochron.host.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Manifest;
import io.isochron.core.run.Scheduler;
import io.isochron.engine.CopyId;
import io.isochron.testkit.sim.SimDisk;
import io.isochron.testkit.sim.SimProcess;
import io.isochron.testkit.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class RedoLogTest {
  private static final CopyId COPY = new CopyId(1, 0);
  private static final Duration SYNC_DELAY = Duration.ofMillis(100);
  private static final Change CHANGE =
      new Change(7, 0, 70, new Manifest(1, 1, 3, 0), List.of(), new byte[3]);

  private final SimDisk disk = new SimDisk(0);
  private final SimWorld world = new SimWorld(1);

  @Test
  void aChangeWhoseSyncFailedIsNotCountedAsDurableByTheNextRun() {
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          SimProcess first = world.newProcess("first");
          disk.failNextSync("");
          first.start(() -> open(first, List.of()).offer(COPY, List.of(CHANGE)));
          clock.sleep(Duration.ofSeconds(1));
          assertThat(first.isAlive()).isFalse();

          disk.crash(SimDisk.Crash.PROCESS);
          long promised = open(clock, List.of()).reachFrom(COPY, 0);
          disk.powerLoss();
          assertThat(open(clock, List.of()).reachFrom(COPY, 0)).isEqualTo(promised);
        });
  }

  @Test
  void aChangeThatARecoveryLostStaysLostThoughItWasSyncedAfterTheRecovery() {
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          List<Long> recoveries = new ArrayList<>();
          RedoLog log = open(clock, recoveries);
          log.offer(COPY, List.of(CHANGE));
          recoveries.add(CHANGE.delta() - 1);
          clock.sleep(Duration.ofSeconds(1));
          assertThat(log.after(COPY, 0)).hasSize(1);

          assertThat(open(clock, recoveries).after(COPY, 0)).isEmpty();
        });
  }

  @Test
  void aChangeThatIsNotTheCatalogsIsErasedThoughARecoveryKeptItsNumber() {
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          open(clock, List.of()).offer(COPY, List.of(CHANGE));
          clock.sleep(Duration.ofSeconds(1));
          List<Long> recoveries = List.of(CHANGE.delta());
          assertThat(open(clock, recoveries, OptionalLong.of(CHANGE.delta())).after(COPY, 0))
              .hasSize(1);

          assertThat(open(clock, recoveries, OptionalLong.of(CHANGE.delta() - 1)).after(COPY, 0))
              .isEmpty();
          disk.powerLoss();
          assertThat(open(clock, recoveries).after(COPY, 0)).isEmpty();
        });
  }

  @Test
  void aStrayFileIsLeftAlone() {
    world.run(
        Duration.ofMinutes(1),
        clock -> {
          List<String> strays = List.of(".DS_Store", "1.bak", "99999999999999999999");
          strays.forEach(name -> disk.mount().create(name).close());
          open(clock, List.of()).offer(COPY, List.of(CHANGE));
          clock.sleep(Duration.ofSeconds(1));
          assertThat(open(clock, List.of()).after(COPY, 0)).hasSize(1);
          assertThat(disk.mount().list()).containsAll(strays);
        });
  }

  private RedoLog open(Scheduler scheduler, List<Long> recoveries) {
    return open(scheduler, recoveries, OptionalLong.empty());
  }

  private RedoLog open(Scheduler scheduler, List<Long> recoveries, OptionalLong kept) {
    return new RedoLog(recoveries, kept, scheduler, disk.mount(), 1 << 20, SYNC_DELAY, _ -> {});
  }
}
