package io.isochron.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.ReadOptions;
import io.isochron.coordinator.read.Reads;
import io.isochron.core.batch.KeyedRow;
import io.isochron.engine.Scan;
import io.isochron.executor.context.FewRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The ways to a few rows without a scan: an index, and then the key's first columns. */
record FewRowsRead(Reads reads, Table table, FewRows wanted, ReadOptions options) {
  boolean isPossible() {
    return wanted.fixesPrefix()
        || !Reads.indexesFor(table, wanted.values().keySet(), options).isEmpty();
  }

  /** As {@link #at}, but the gateway may remember the answer. */
  CompletableFuture<Optional<List<KeyedRow>>> cachedAt(long delta) {
    Scan scan = wanted.scan().over(delta, delta, false);
    return reads
        .cached()
        .fewRows(table, scan, wanted.values(), wanted.shards(), options, () -> at(delta, _ -> {}));
  }

  /** The rows by shard and then by key, and perhaps others; or nothing, if a scan is needed. */
  CompletableFuture<Optional<List<KeyedRow>>> at(long delta, Consumer<Node> served) {
    Scan scan = wanted.scan().over(delta, delta, false);
    return reads
        .rowsByIndex(table, scan, wanted.values(), wanted.shards(), options, served)
        .thenCompose(
            rows ->
                rows.isEmpty() && wanted.fixesPrefix()
                    ? reads.fewRows(table, scan, wanted.shards(), options, served)
                    : completedFuture(rows));
  }
}
