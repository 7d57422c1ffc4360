package io.isochron.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Age;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.history.Pace;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A client that archives and truncates history, by hand and by policy, while others read it. */
final class Historian {
  private final Sessions sessions;
  private final SplittableRandom random;

  Historian(Sessions sessions, SplittableRandom random) {
    this.sessions = sessions;
    this.random = random;
  }

  Done moveSomething(SimNode.Gateway gateway) {
    CatalogState state = sessions.latest(gateway);
    Table table = sessions.any(List.copyOf(state.tables().values()));
    DeltaGaps gaps = state.gaps();
    long latest = gaps.countUpTo(state.lastDelta());
    switch (random.nextInt(10)) {
      case 0 ->
          gateway
              .writes()
              .run(
                  new Command.RaiseFloor(
                      table.id(), gaps.numberOf(random.nextLong(1 + latest / 2))),
                  Sessions.MAX_WAIT);
      case 1 ->
          gateway
              .writes()
              .run(
                  new Command.SetPolicies(table.id(), anyAge(0), anyAge(Referee.LEAST_RETAINED)),
                  Sessions.MAX_WAIT);
      default -> archive(gateway, table, gaps.numberOf(latest - random.nextInt(4)));
    }
    return Done.DONE;
  }

  private void archive(SimNode.Gateway gateway, Table table, long horizon) {
    Pace pace =
        new Pace(
            random.nextInt(1, 6), random.nextInt(1, 4), 0, Sessions.MAX_WAIT, () -> false, _ -> {});
    try {
      gateway.archiver().archive(table.id(), horizon, pace);
      assertThat(gateway.catalog().state().tables().get(table.id()).history().oldestHot())
          .isGreaterThanOrEqualTo(horizon);
    } catch (IsochronException e) {
      throw e.state() == SqlState.IO_ERROR ? SqlState.UNAVAILABLE.error(e.getMessage(), e) : e;
    }
  }

  private Age anyAge(int least) {
    return random.nextBoolean()
        ? null
        : new Age(least + random.nextInt(8), random.nextBoolean() ? null : ChronoUnit.SECONDS);
  }

  /** Gives up the moves that died, as the sweeper would in time, and requires their files gone. */
  static Done requireNoOrphans(CatalogState state, SimNode.Gateway gateway, SimColdStore cold) {
    List<String> listed =
        state.tables().values().stream()
            .flatMap(table -> table.history().stored())
            .flatMap(range -> names(range, cold))
            .sorted()
            .toList();
    List<String> stored = files(cold);
    if (!listed.equals(stored)) {
      gateway.process().sleep(Duration.ofSeconds(5));
      // A policy's move that is still adding files is alive, however long it takes.
      if (files(cold).equals(stored)) {
        for (Table table : state.tables().values()) {
          gateway
              .writes()
              .run(new Command.EndEpoch(table.id(), table.history().epoch()), Sessions.MAX_WAIT);
          gateway
              .writes()
              .run(
                  new Command.EndEpoch(table.id(), table.history().compactionEpoch()),
                  Sessions.MAX_WAIT);
        }
        gateway.process().sleep(Duration.ofSeconds(5));
      }
      throw SqlState.UNAVAILABLE.error("the cold store has %s, not %s".formatted(stored, listed));
    }
    return Done.DONE;
  }

  private static Stream<String> names(ColdRange range, SimColdStore cold) {
    return Stream.concat(
        range.names(),
        range.listings().stream().flatMap(it -> cold.filesIn(it).stream()).map(ColdFile::name));
  }

  private static List<String> files(SimColdStore cold) {
    return cold.disk.files().stream().filter(it -> !it.startsWith(".owner")).toList();
  }
}
