package io.isochron.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.read.RowCache.Ticket;
import io.isochron.core.batch.KeyedRow;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Hash;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryFile;
import io.isochron.engine.CopyId;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.MappedCopy;
import io.isochron.nodeapi.Peers;
import io.isochron.nodeapi.RangeCalls;
import io.isochron.nodeapi.ReadCalls;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.StageFilters;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks keys and prefixes up in the memory engine's copies on this machine, without waking their
 * nodes. For each shard that is read often it fetches the copy's layout, which serves every key
 * that has not changed since. Thread-safe.
 */
final class LocalCopies {
  private static final String ENGINE = Route.FOR_KEYS.getFirst();

  /** A layout is fetched once so many lookups have wanted it... */
  private static final int FEWEST_MISSES = 8;

  /** ...or, doubling up to this many, as long as there has been none to have. */
  private static final int MOST_MISSES = 2048;

  /** A node reads more, so that a loop is not held up. */
  private static final int MOST_ROWS = 256;

  private record View(MappedCopy copy, StageFilters filters, long delta, Ticket ticket) {}

  private static final class Local {
    volatile @Nullable View view;

    /** The thread that brings it to zero fetches, and has the fields below until it is reset. */
    final AtomicInteger missesLeft = new AtomicInteger(FEWEST_MISSES);

    int patience = FEWEST_MISSES;
    int turn;
  }

  private final Peers peers;
  private final Mappings mappings;
  private final Map<CopyId, Local> shards = new ConcurrentHashMap<>();
  private final @Nullable EngineProvider engine =
      ServiceLoader.load(EngineProvider.class).stream()
          .map(ServiceLoader.Provider::get)
          .filter(provider -> provider.name().equals(ENGINE))
          .findFirst()
          .orElse(null);

  LocalCopies(Peers peers) {
    this.peers = peers;
    mappings = new Mappings(peers.scheduler());
  }

  /** A key's stored row at a delta, or null if a node must be asked. */
  @Nullable StoredRow find(Table table, int shard, long delta, byte[] key, ChangedKeys changes) {
    View view = viewFor(table, shard, delta);
    if (view == null) {
      return null;
    }
    if (table.shards().get(shard).lastChange() <= view.delta) {
      return view.copy.find(key);
    }
    Predicate<Change> lacksKey =
        staged -> {
          missed(table, shard, delta);
          return view.filters.lacks(new CopyId(table.id(), shard), staged, Hash.of(key));
        };
    int slot = ChangedKeys.slotOf(table, key);
    return changes.areUnchanged(table, shard, slot, view.delta, delta, lacksKey)
        ? view.copy.find(key)
        : null;
  }

  /** The same for a range's rows, by shard and then by key. It notes its own misses. */
  @Nullable List<KeyedRow> find(
      Table table,
      List<Integer> numbers,
      long delta,
      MappedCopy.Prefix prefix,
      ChangedKeys changes) {
    int slot = ChangedKeys.slotOf(table, prefix);
    List<MappedCopy> copies = new ArrayList<>(numbers.size());
    for (int shard : numbers) {
      View view = viewFor(table, shard, delta);
      if (view == null || !changes.areUnchanged(table, shard, slot, view.delta, delta)) {
        // One shard at a time, since a single one on another machine makes the rest of no use.
        missed(table, shard, delta);
        return null;
      }
      copies.add(view.copy);
    }
    List<KeyedRow> rows = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < copies.size(); i++) {
      List<KeyedRow> found = copies.get(i).find(prefix);
      if (found == null) {
        if (copies.get(i).isGone()) {
          missed(table, numbers.get(i), delta);
        }
        return null;
      }
      for (KeyedRow row : found) {
        rows.add(row);
        bytes += row.byteSize();
      }
      if (rows.size() > MOST_ROWS || bytes > RangeCalls.MOST_BYTES) {
        return null;
      }
    }
    return rows;
  }

  /** A layout of a delta no later than this one, which is renewed before it runs out. */
  private @Nullable View viewFor(Table table, int shard, long delta) {
    Ticket now = Ticket.now(peers, table.id(), List.of(shard));
    Local local = shards.get(new CopyId(table.id(), shard));
    View view = local == null ? null : local.view;
    if (view == null || view.delta > delta || !view.ticket.isValidAt(now)) {
      return null;
    }
    if (view.ticket.endsSoonAfter(now)) {
      missed(table, shard, delta);
    }
    return view;
  }

  /** Notes that a lookup would have gained by a newer layout. */
  void missed(Table table, int shard, long delta) {
    if (engine == null || !table.copies().contains(ENGINE)) {
      return;
    }
    CopyId id = new CopyId(table.id(), shard);
    Local local = shards.computeIfAbsent(id, _ -> new Local());
    View view = local.view;
    if ((view == null || view.delta <= delta) && local.missesLeft.decrementAndGet() == 0) {
      fetch(id, lastStaged(table.shards().get(shard)), local);
    }
  }

  /** {@link ChangedKeys} knows the keys of the changes after this one. */
  private static long lastStaged(Shard shard) {
    for (Change change : shard.pending().reversed()) {
      if (change.rows() == null) {
        return change.delta();
      }
    }
    return shard.released();
  }

  private void fetch(CopyId id, long needed, Local local) {
    List<Node> holders = Peers.holders(peers.catalog().state(), id);
    holders.removeIf(node -> !node.role().equals(ENGINE) || !node.up());
    if (holders.isEmpty()) {
      local.missesLeft.set(local.patience);
      return;
    }
    Node node = holders.get(Math.floorMod(local.turn, holders.size()));
    View before = local.view;
    MappedCopy earlier = before == null ? null : before.copy;
    Ticket began = Ticket.now(peers, id.table(), List.of(id.shard()));
    ReadCalls.LayoutOf request =
        new ReadCalls.LayoutOf(id, needed, earlier == null ? new long[0] : earlier.partIds());
    Futures.when(
        peers
            .call(node, ReadCalls.LAYOUT, request, ReadCalls.LAYOUT_PATIENCE.multipliedBy(5))
            .thenApply(layout -> peers.scheduler().contain(() -> view(layout, earlier, began))),
        view -> {
          local.view = view;
          local.patience = FEWEST_MISSES;
          local.missesLeft.set(local.patience);
        },
        _ -> {
          local.turn++;
          local.patience = Math.min(2 * local.patience, MOST_MISSES);
          local.missesLeft.set(local.patience);
        });
  }

  private View view(ReadCalls.Shared shared, @Nullable MappedCopy earlier, Ticket ticket) {
    MappedCopy.Layout layout = shared.rows();
    MappedCopy copy = requireNonNull(engine).map(mapped(layout.memory()), layout, earlier);
    return new View(copy, new StageFilters(mapped(shared.filters())), layout.delta(), ticket);
  }

  private MemorySegment mapped(MemoryFile.Name name) {
    return mappings
        .of(name)
        .orElseThrow(() -> SqlState.UNAVAILABLE.error("the copy is on another machine"));
  }

  /** Forgets the shards of all other tables. */
  void keepOnly(Set<Integer> tables) {
    shards.keySet().removeIf(shard -> !tables.contains(shard.table()));
  }
}
