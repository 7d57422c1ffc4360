package io.isochron.gateway.read;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Rights;
import io.isochron.gateway.activity.WriteWork;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far an open write has got, by the catalog and by the sessions that work on it.
 *
 * @param phase null if none of their gateways has answered
 */
record WriteStanding(long rows, @Nullable String phase, @Nullable String waitingOn) {
  static WriteStanding of(OpenWrite write, List<WriteWork> all, CatalogState state, Rights rights) {
    List<WriteWork> own = all.stream().filter(it -> it.write() == write.id()).toList();
    long rows =
        write.staged().stream().mapToLong(it -> it.manifest().rows()).sum()
            + own.stream().mapToLong(WriteWork::rows).sum();
    WriteWork foremost =
        own.stream()
            .max(Comparator.comparing(WriteWork::phase).thenComparing(WriteWork::waitsFor))
            .orElse(null);
    if (foremost == null) {
      return new WriteStanding(rows, null, null);
    }
    String forTable =
        own.stream()
            .flatMap(it -> it.awaited().stream())
            .flatMap(id -> Stream.ofNullable(state.tables().get(id)))
            .filter(it -> it.lockedBy() != 0 && it.lockedBy() != write.id())
            .map(
                it ->
                    "write "
                        + it.lockedBy()
                        + (rights.sees(it) ? ", which holds " + it.name() : ""))
            .findFirst()
            .orElse(null);
    return new WriteStanding(
        rows,
        foremost.phase().name().toLowerCase(Locale.ROOT),
        forTable != null
            ? forTable
            : switch (foremost.waitsFor()) {
              case CLIENT -> "client";
              case NODES -> "engine nodes";
              case CATALOG -> "catalog";
              case NOTHING -> null;
            });
  }
}
