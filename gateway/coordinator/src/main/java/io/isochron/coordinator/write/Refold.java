package io.isochron.coordinator.write;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.WriteBasis.Filled;
import io.isochron.core.batch.Batch;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Locks;
import io.isochron.core.run.Scheduler;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stages the final rows of a table's repeated keys, where {@link Settlement} would not know the
 * defaults. It reads all the staged keys back, and seals nothing, so the write can go on.
 */
final class Refold {
  private static final int SHARDS_AT_ONCE = 8;

  private final Table table;
  private final WholeRows rules;
  private final Supplier<ChangeStream> opener;
  private final ReentrantLock staging = new ReentrantLock();
  private @Nullable ChangeStream stream;

  /** It opens a stream only if it has a row to stage. */
  Refold(Table table, WholeRows rules, Supplier<ChangeStream> opener) {
    this.table = table;
    this.rules = rules;
    this.opener = opener;
  }

  /** The tables that need it. */
  static Collection<Table> tables(
      CatalogState seen, Map<Long, Patch> patches, List<Integer> readAlone, FormerDefaults former) {
    Set<Integer> ids = new TreeSet<>(readAlone);
    patches.forEach(
        (stream, patch) -> {
          Table table = seen.tables().get(patch.table());
          if (table != null
              && (patch.generatesKeys()
                  || !Collections.disjoint(table.schema().defaults().keySet(), patch.kept())
                  || former.of(table.id(), stream).isPresent())) {
            ids.add(table.id());
          }
        });
    return ids.stream()
        .flatMap(id -> Stream.ofNullable(seen.tables().get(id)))
        .filter(it -> it.droppedAt() == 0)
        .toList();
  }

  void run(
      Scheduler scheduler,
      StagedChanges staged,
      boolean wasReadAlone,
      Map<Long, Filled> filled,
      Function<byte[], IsochronException> duplicate) {
    try {
      Futures.inParallel(
          scheduler,
          IntStream.range(0, table.shardCount()).boxed().toList(),
          SHARDS_AT_ONCE,
          shard -> {
            staged.refold(shard, wasReadAlone, duplicate, this::add);
            staged.mergeWithParts(shard, filled, this::add);
          });
      if (stream != null) {
        stream.finish();
      }
    } finally {
      if (stream != null) {
        stream.fail();
      }
    }
  }

  private void add(Batch rows) {
    rules.check(rows);
    Locks.holding(
        staging,
        () -> {
          stream = stream == null ? opener.get() : stream;
          stream.add(table, rows);
        });
  }
}
