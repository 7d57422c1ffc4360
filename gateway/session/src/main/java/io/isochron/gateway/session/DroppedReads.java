package io.isochron.gateway.session;

import io.isochron.catalog.ColumnChange;
import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * What a transaction may have read of the tables and columns that it drops. A pending drop takes no
 * lock, so it must not go through if they have since had rows that the transaction has missed. Nor
 * may a change that rests on the transaction's own tag, which was made ahead of the lock. One
 * thread at a time.
 */
public final class DroppedReads {
  private static final long NEVER = Long.MAX_VALUE;

  private final Map<String, Long> pastReadAt = new HashMap<>();
  private final Set<String> readAtTag = new HashSet<>();
  private long readAhead = NEVER;
  private long taggedAt = NEVER;
  private long lastOwnDelta;

  DroppedReads() {}

  /** The transaction has read at a delta, ahead of a definition. */
  void readAhead(long delta) {
    readAhead = Math.min(readAhead, delta);
  }

  /** It has tagged what was then the latest delta. */
  public void tagged(long delta) {
    taggedAt = Math.min(taggedAt, delta);
  }

  /** Some of its definitions have taken effect, and made deltas up to this one. */
  void defined(long delta) {
    lastOwnDelta = delta;
  }

  /** After a definition, a statement whose own delta is this one reads a table's past. */
  public void readPast(String table, long delta) {
    pastReadAt.merge(table, Math.min(delta, taggedAt), Math::min);
  }

  /** A statement reads a table at a delta that it names. */
  public void readAt(String table, long delta) {
    if (delta >= taggedAt) {
      readAtTag.add(table);
    }
  }

  /** Refuses if one of the tables that its write holds had changed since it was read at the tag. */
  void requireUnchangedSinceTag(Supplier<List<Table>> held) {
    if (!readAtTag.isEmpty()) {
      held.get().stream()
          .filter(table -> readAtTag.contains(table.name()))
          .forEach(table -> requireUnchanged(table, taggedAt));
    }
  }

  /** For each such table, the last delta that may have changed it. Refuses if a later one has. */
  Map<Integer, Long> unchangedSince(List<Command.As> definitions, CatalogState state) {
    Map<Integer, Long> bounds = new TreeMap<>();
    for (Command.As definition : definitions) {
      Table table =
          switch (definition.command()) {
            case Command.DropTable it -> state.tables().get(it.table());
            case Command.ChangeColumns it when it.change() instanceof ColumnChange.Drop ->
                state.tables().get(it.table());
            default -> null;
          };
      long seen =
          table == null ? NEVER : Math.min(readAhead, pastReadAt.getOrDefault(table.name(), NEVER));
      if (table != null && seen != NEVER) {
        requireUnchanged(table, seen);
        bounds.put(table.id(), table.lastDelta());
      }
    }
    return bounds;
  }

  private void requireUnchanged(Table table, long seen) {
    if (table.lastDelta() > Math.max(seen, lastOwnDelta)
        || table.lastDelta() > seen
            && table.shards().stream().anyMatch(shard -> shard.lastChange() > seen)) {
      throw SqlState.ROLLED_BACK
          .error(
              "table \"%s\" was changed by delta %d, after this transaction's delta %d, and nothing was saved; retry the transaction"
                  .formatted(table.name(), table.lastDelta(), seen))
          .with(IsochronException.Field.TABLE, table.name());
    }
  }

  void forget() {
    pastReadAt.clear();
    readAtTag.clear();
    readAhead = NEVER;
    taggedAt = NEVER;
    lastOwnDelta = 0;
  }
}
