package io.isochron.catalog.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The heap that pending changes take on every node, and how much of it the nodes can spare.
 *
 * <p>A table may add changes while its own would fit once more beside all that there are. So one
 * whose copies are stuck takes at most half of the room, and the others go on.
 *
 * @param bytes by table, for those that have any
 * @param heaps by node, as its last run reported
 */
public record Backlog(Map<Integer, Long> bytes, Map<String, Long> heaps) {
  public static final Backlog NONE = new Backlog(Map.of(), Map.of());

  /** Roughly what the catalog's state spends on a change, beyond the rows that it carries. */
  private static final long CHANGE_BYTES = 512;

  /** Pending changes may take one part in this many of a heap. */
  private static final int HEAP_PARTS = 6;

  /**
   * Whatever the heaps, the state is written in each snapshot and sent to each node that starts.
   */
  private static final long MOST_BYTES = 200_000_000;

  public Backlog {
    heaps = Heaps.of(heaps);
  }

  public static long weight(Change change) {
    return CHANGE_BYTES + (change.rows() == null ? 0 : change.rows().length);
  }

  /** The backlog of some tables, for a state that was stored without one. */
  public static Backlog of(Collection<Table> tables) {
    Backlog sum = NONE;
    for (Table table : tables) {
      for (Shard shard : table.shards()) {
        sum = sum.plus(table.id(), shard.pending().stream().mapToLong(Backlog::weight).sum());
      }
    }
    return sum;
  }

  public Backlog plus(int table, long added) {
    PSortedMap<Integer, Long> all =
        bytes instanceof PSortedMap<Integer, Long> same ? same : TreePMap.from(bytes);
    long sum = all.getOrDefault(table, 0L) + added;
    return new Backlog(sum == 0 ? all.minus(table) : all.plus(table, sum), heaps);
  }

  /** An engine node's heap counts half, since it indexes each change's stage too. */
  public Backlog withHeap(Node node, long heapBytes) {
    long counted = node.isEngine() ? heapBytes / 2 : heapBytes;
    return new Backlog(bytes, Heaps.of(heaps).with(node.name(), counted));
  }

  public Backlog without(String node) {
    return new Backlog(bytes, Heaps.of(heaps).without(node));
  }

  /** Whether a write to a table may commit. Nodes of format 1 told no heap, and refused none. */
  public boolean admits(int table) {
    Long own = bytes.get(table);
    return heaps.isEmpty() || total() + (own == null ? 0 : own) < room();
  }

  /** Whether some table is close to being held back. */
  public boolean isCrowded() {
    return !bytes.isEmpty() && total() + Collections.max(bytes.values()) > room() * 3 / 4;
  }

  /** Whether every table is far from that. */
  public boolean isRoomy() {
    return bytes.isEmpty() || total() + Collections.max(bytes.values()) < room() * 2 / 3;
  }

  private long total() {
    long total = 0;
    for (long own : bytes.values()) {
      total += own;
    }
    return total;
  }

  private long room() {
    return Math.min(MOST_BYTES, Heaps.of(heaps).least() / HEAP_PARTS);
  }
}
