package io.isochron.coordinator.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.Done;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.nodeapi.ReadCalls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Looks up keys of many shards, whose rows may be of any size. All the shards are asked at once,
 * each for a light reply. Those that had more to give are then asked one at a time.
 */
final class KeyListLookup {
  /** Gets the rows of as many of a shard's first keys as fit in some bytes. */
  interface Asker {
    CompletableFuture<ReadCalls.Rows> ask(int shard, List<byte[]> keys, ReplyRoom room);
  }

  private final BytesVector keys;
  private final Hold memory;
  private final Asker asker;
  private final ByShard byShard;
  private final StoredRow[] rows;

  /** For each shard, the place in {@link #byShard} of its first key with no answer. */
  private final int[] next;

  /** For each shard, the size of that key's row. */
  private final int[] nextBytes;

  private KeyListLookup(BytesVector keys, Sharding sharding, Hold memory, Asker asker) {
    this.keys = keys;
    this.memory = memory;
    this.asker = asker;
    byShard = ByShard.of(keys, sharding);
    next = new int[sharding.count()];
    nextBytes = new int[sharding.count()];
    rows = new StoredRow[keys.size()];
    Arrays.setAll(next, byShard::start);
  }

  static CompletableFuture<List<StoredRow>> start(
      BytesVector keys, Sharding sharding, Hold memory, Asker asker) {
    return new KeyListLookup(keys, sharding, memory, asker).askAll();
  }

  private CompletableFuture<List<StoredRow>> askAll() {
    List<CompletableFuture<Done>> parts = new ArrayList<>();
    for (int shard = 0; shard < next.length; shard++) {
      if (next[shard] < byShard.end(shard)) {
        parts.add(ask(shard, ReplyRoom.LIGHT));
      }
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> askTheRest());
  }

  private CompletableFuture<List<StoredRow>> askTheRest() {
    for (int shard = 0; shard < next.length; shard++) {
      if (next[shard] < byShard.end(shard)) {
        long alike = (long) nextBytes[shard] * (byShard.end(shard) - next[shard]);
        int mostBytes = Math.clamp(alike, ReplyRoom.LIGHT.mostBytes(), ReadCalls.Lookup.MOST_BYTES);
        return ask(shard, new ReplyRoom(mostBytes, memory)).thenCompose(_ -> askTheRest());
      }
    }
    return completedFuture(List.of(rows));
  }

  private CompletableFuture<Done> ask(int shard, ReplyRoom room) {
    List<byte[]> wanted =
        Arrays.stream(byShard.rows(), next[shard], byShard.end(shard)).mapToObj(keys::get).toList();
    return asker
        .ask(shard, wanted, room)
        .thenApply(
            found -> {
              memory.add(StoredRow.bytesOf(found.rows()));
              for (StoredRow row : found.rows()) {
                rows[byShard.rows()[next[shard]++]] = row;
              }
              nextBytes[shard] = found.nextBytes();
              return Done.DONE;
            });
  }
}
