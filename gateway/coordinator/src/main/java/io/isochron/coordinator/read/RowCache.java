package io.isochron.coordinator.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Hash;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Answers that engines have given, each packed into one array. An answer is used again only at a
 * delta at which every engine would give it too. Thread-safe.
 */
final class RowCache {
  /** A kind of read, and how its answers are packed. */
  record Kind<V>(int number, Codec<V> codec, Predicate<V> isWorthKeeping) {}

  /** A faulty copy that is put right in place before it is ever compared is never fenced. */
  static final Duration LONGEST_KEPT = Duration.ofMinutes(1);

  private static final int ENTRY_BYTES = 320;

  /** No answer may take more than one part in this many. */
  private static final int LEAST_ENTRIES = 256;

  /** A read of a table, at no particular delta. */
  record Key(int kind, int table, byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && kind == key.kind
          && table == key.table
          && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      return table + (int) Hash.of(bytes);
    }
  }

  private static final class Entry {
    final byte[] answer;
    final Table.Columns columns;
    final Ticket ticket;

    /** The answer holds at every delta from this one... */
    final long from;

    /** ...through this one. A race may lower it, which costs only a miss. */
    volatile long through;

    volatile boolean wasUsed;

    Entry(byte[] answer, Table.Columns columns, Ticket ticket, long from, long through) {
      this.answer = answer;
      this.columns = columns;
      this.ticket = ticket;
      this.from = from;
      this.through = through;
    }
  }

  /**
   * Taken before an engine is asked, so that no answer outlives the copy that gave it, whether that
   * is fenced, moved or lost.
   *
   * @param holders a hash of those of the shards that are read
   */
  record Ticket(long lastFence, Map<String, Node> nodes, int holders, long nanoTime) {
    static Ticket now(Peers peers, int table, List<Integer> shards) {
      CatalogState state = peers.catalog().state();
      Table placed = state.tables().get(table);
      int holders = 0;
      for (int i = 0; placed != null && i < shards.size(); i++) {
        holders = 1_000_003 * holders + placed.shards().get(shards.get(i)).holders().hashCode();
      }
      return new Ticket(state.lastFence(), state.nodes(), holders, peers.scheduler().nanoTime());
    }

    @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
    boolean isValidAt(Ticket now) {
      return lastFence == now.lastFence
          && nodes == now.nodes
          && holders == now.holders
          && now.nanoTime - nanoTime < LONGEST_KEPT.toNanos();
    }

    boolean endsSoonAfter(Ticket now) {
      return now.nanoTime - nanoTime > LONGEST_KEPT.toNanos() / 4 * 3;
    }
  }

  private final Peers peers;
  private final ChangedKeys changes;
  private final Consumer<Kind<?>> onOutdated;
  private final long mostAnswerBytes;
  private final Cache<Key, Entry> entries;

  /** {@code onOutdated} is run whenever an answer that has been of use may no longer hold. */
  RowCache(long bytes, ChangedKeys changes, Peers peers, Consumer<Kind<?>> onOutdated) {
    this.peers = peers;
    this.changes = changes;
    this.onOutdated = onOutdated;
    mostAnswerBytes = bytes / LEAST_ENTRIES;
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run) // Waking another thread costs more than the upkeep does.
            .initialCapacity((int) (bytes / ENTRY_BYTES)) // Growing would stall a loop.
            .maximumWeight(bytes)
            .<Key, Entry>weigher(
                (key, entry) -> ENTRY_BYTES + key.bytes.length + entry.answer.length)
            .build();
  }

  /**
   * The answer at a delta, from here or else from {@code fetch}.
   *
   * @param slot where {@link ChangedKeys} records the changes that can alter it
   */
  <V> CompletableFuture<V> get(
      Kind<V> kind,
      Table table,
      long delta,
      byte[] read,
      List<Integer> shards,
      int slot,
      Supplier<CompletableFuture<V>> fetch) {
    Key key = new Key(kind.number, table.id(), read);
    Ticket now = Ticket.now(peers, table.id(), shards);
    Entry entry = entries.getIfPresent(key);
    if (entry != null && suits(entry, table, delta, now)) {
      if (holdsThrough(entry, table, delta, shards, slot)) {
        if (!entry.wasUsed) {
          entry.wasUsed = true;
        }
        return completedFuture(kind.codec.decode(entry.answer));
      }
      if (entry.wasUsed) {
        onOutdated.accept(kind);
      }
    }
    if (entry != null && delta < entry.from) {
      return fetch.get(); // A reader of the past must not displace the present.
    }
    return fetch
        .get()
        .thenApply(
            answer -> {
              put(kind, read, table, delta, shards, now, answer);
              return answer;
            });
  }

  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  private static boolean suits(Entry entry, Table table, long delta, Ticket now) {
    return delta >= entry.from
        && entry.columns == table.columnsAt(delta)
        && entry.ticket.isValidAt(now);
  }

  private boolean holdsThrough(
      Entry entry, Table table, long delta, List<Integer> shards, int slot) {
    long through = entry.through;
    if (delta <= through) {
      return true;
    }
    for (int shard : shards) {
      if (!changes.areUnchanged(table, shard, slot, through, delta)) {
        return false;
      }
    }
    entry.through = delta;
    return true;
  }

  /** Keeps what an engine has answered at a delta. */
  <V> void put(
      Kind<V> kind,
      byte[] read,
      Table table,
      long delta,
      List<Integer> shards,
      Ticket ticket,
      V answer) {
    byte[] packed = kind.codec.encode(answer);
    if (kind.isWorthKeeping.test(answer) && packed.length <= mostAnswerBytes) {
      long from = 0;
      for (int shard : shards) {
        from = Math.max(from, table.shards().get(shard).neededFor(delta));
      }
      entries.put(
          new Key(kind.number, table.id(), read),
          new Entry(packed, table.columnsAt(delta), ticket, from, delta));
    }
  }

  /** Gives each read that has been answered from here, and the last delta that is known to fit. */
  void forEachUsed(Kind<?> kind, BiConsumer<Key, Long> action) {
    entries
        .asMap()
        .forEach(
            (key, entry) -> {
              if (entry.wasUsed && key.kind == kind.number) {
                action.accept(key, entry.through);
              }
            });
  }
}
