package io.isochron.host.cold;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ColdRange;
import io.isochron.catalog.state.Table;
import io.isochron.cold.ColdName;
import io.isochron.cold.ColdReader;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Frees a reader's cached indexes of the files that were truncated, rewritten or purged. */
public final class IndexEviction {
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private IndexEviction() {}

  public static void start(Catalog catalog, Scheduler scheduler, ColdReader reader) {
    RetryingTask.repeat(
        scheduler,
        "evicting the indexes of deleted cold files",
        PAUSE,
        () -> {
          if (reader.hasIndexes()) {
            reader.keepOnly(recordedIn(catalog.state()));
          }
        });
  }

  /** A listing's files are known by their epoch, so that no listing has to be read. */
  private static Predicate<String> recordedIn(CatalogState state) {
    Set<String> names = new HashSet<>();
    Set<ColdName> listed = new HashSet<>();
    for (Table table : state.tables().values()) {
      table.history().stored().flatMap(ColdRange::names).forEach(names::add);
      table
          .history()
          .listings()
          .forEach(it -> listed.add(new ColdName(state.clusterId(), table.id(), it.epoch())));
    }
    return name ->
        names.contains(name)
            || ColdName.parse(state.clusterId(), name).filter(listed::contains).isPresent();
  }
}
