package io.isochron.console.health;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A catalog member's. The leader alone speaks for the cluster, so that each thing is said once. */
public record MemberVitals(Catalog catalog, Scheduler scheduler, BooleanSupplier isLeader)
    implements Vitals {
  private static final Duration LONG_WRITE = Duration.ofMinutes(10);

  @Override
  public void check(Checkup checkup) {
    boolean leads = isLeader.getAsBoolean();
    checkup.put(Metric.CATALOG_LEADER, leads);
    if (leads) {
      CatalogState state = catalog.state();
      checkNodes(state, checkup);
      checkWrites(state, checkup);
      checkColdHistory(state, checkup);
      checkStandby(state, checkup);
      checkup.put(Metric.UPGRADE_PENDING, state.formatVersion() < Format.CURRENT);
    }
  }

  private void checkStandby(CatalogState state, Checkup checkup) {
    Site.Upstream upstream = state.site().upstream();
    checkup.put(
        Metric.STANDBY_LAG_SECONDS, upstream == null ? 0 : upstream.lagSeconds(scheduler.now()));
    String advice = upstream == null ? null : upstream.advice();
    if (advice != null) {
      checkup.add(new Trouble("This standby is not following its primary", advice, false));
    }
  }

  private static void checkNodes(CatalogState state, Checkup checkup) {
    for (Node node : state.nodes().values()) {
      checkup.put(Metric.NODE_UP, node.name(), node.up() ? 1 : 0);
      if (!node.up()) {
        checkup.add(
            new Trouble(
                "Node %s is down".formatted(node.name()),
                "it does not answer at %s, so %s; start it, or remove it with `isochron cluster remove`"
                    .formatted(node.address(), cost(node)),
                false));
      }
    }
  }

  private static String cost(Node down) {
    return switch (down.role()) {
      case Node.CATALOG ->
          down.spare()
              ? "the catalog has a spare fewer, and would wait for it after a full stop"
              : "the catalog has a vote fewer";
      case Node.GATEWAY -> "its clients must use another gateway";
      default -> "its copies fall behind and other nodes keep their stages for it";
    };
  }

  private void checkWrites(CatalogState state, Checkup checkup) {
    long oldest = 0;
    for (OpenWrite write : state.writes().values()) {
      Duration age = Duration.between(write.openedAt(), scheduler.now());
      oldest = Math.max(oldest, age.toSeconds());
      if (age.compareTo(LONG_WRITE) > 0) {
        checkup.add(
            new Trouble(
                "Write %d is still open".formatted(write.id()),
                "\"%s\" opened it through %s %d minutes ago, and other writes to %s are refused; SELECT cancel_write('%d') ends it"
                    .formatted(
                        write.user(),
                        write.gateway().node(),
                        age.toMinutes(),
                        write.tables().stream()
                            .map(id -> requireNonNull(state.tables().get(id)).name())
                            .toList(),
                        write.id()),
                false));
      }
    }
    checkup.put(Metric.OPEN_WRITES, state.writes().size());
    checkup.put(Metric.OLDEST_WRITE_SECONDS, (double) oldest);
    checkup.put(Metric.UNRELEASED_WRITES, state.stages().size());
  }

  private static void checkColdHistory(CatalogState state, Checkup checkup) {
    long bytes = 0;
    long damaged = 0;
    for (Table table : state.tables().values()) {
      bytes += table.history().sum(ColdRange::bytes);
      damaged += table.history().sum(ColdRange::damagedFiles);
    }
    checkup.put(Metric.COLD_BYTES, (double) bytes);
    checkup.put(Metric.DAMAGED_COLD_FILES, (double) damaged);
    if (damaged > 0) {
      checkup.add(
          new Trouble(
              "Cold history is damaged",
              "put back good copies of the %d files that sys.cold_files marks".formatted(damaged),
              false));
    }
  }
}
