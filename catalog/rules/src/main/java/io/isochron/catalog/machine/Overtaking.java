package io.isochron.catalog.machine;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.core.packed.PackedBatch;
import io.isochron.core.schema.IndexKey;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whether others have changed what a statement read without a lock. The recent commits' rows are in
 * the state until they are released, so any leader can tell, and no writer has to say what it
 * wrote. A change whose rows are not there counts for its whole shard.
 */
final class Overtaking {
  /** One check looks through no more of a table's rows, since all other requests wait for it. */
  private static final int MOST_ROWS = 8192;

  private static final int[] ONLY_OPS = {ColumnIds.OP};

  private final Table table;
  private final long since;
  private long room = MOST_ROWS;

  Overtaking(Table table, long since) {
    this.table = table;
    this.since = since;
  }

  static void requireNone(Draft draft, Command.IfUnchanged reads) {
    reads
        .shards()
        .forEach((id, shards) -> require(draft, id, reads.since(), it -> it.ofShards(shards)));
    for (Command.RowsRead rows : reads.rows()) {
      require(draft, rows.table(), reads.since(), it -> it.ofRows(rows));
    }
    for (int id : reads.unheld()) {
      require(draft, id, reads.since(), it -> it.table.lockedBy() != 0 || it.ofShards(0));
    }
  }

  private static void require(Draft draft, int id, long since, Predicate<Overtaking> isOvertaken) {
    Table table = draft.tables.get(id);
    if (table == null || table.droppedAt() != 0 || isOvertaken.test(new Overtaking(table, since))) {
      throw SqlState.TABLE_BUSY.error("rows that the statement read have changed meanwhile; retry");
    }
  }

  boolean ofShards(long shards) {
    return ofAny(shards, _ -> true);
  }

  private boolean ofRows(Command.RowsRead read) {
    return ofAny(
        read.shards(),
        shard ->
            shard.released() > since
                || shard.between(since, Long.MAX_VALUE).stream().anyMatch(it -> touches(it, read)));
  }

  /** Whether the columns have changed, or one of some shards has in a way that counts. */
  private boolean ofAny(long shards, Predicate<Shard> counts) {
    if (table.schemas().getLast().since() > since) {
      return true;
    }
    for (long rest = shards; rest != 0; rest &= rest - 1) {
      // As in Shards.bit, a bit stands for every 64th shard.
      for (int at = Long.numberOfTrailingZeros(rest); at < table.shardCount(); at += Long.SIZE) {
        Shard shard = table.shards().get(at);
        if (shard.lastChange() > since && counts.test(shard)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean touches(Change change, Command.RowsRead read) {
    byte[] carried = change.rows();
    room -= change.manifest().rows();
    if (carried == null || room < 0) {
      return true;
    }
    PackedBatch rows = PackedBatch.wrap(new ByteSource(carried));
    long[] hashes = hashes(rows, read.by());
    for (int row = 0; row < hashes.length; row++) {
      if (Arrays.binarySearch(read.hashes(), hashes[row]) >= 0
          && (!read.onlyPresence()
              || rows.unpack(ONLY_OPS).longs(ColumnIds.OP).get(row) == ColumnIds.DELETE)) {
        return true;
      }
    }
    return false;
  }

  private long[] hashes(PackedBatch rows, @Nullable IndexKey by) {
    return by == null
        ? rows.keyHashes()
        : Arrays.stream(by.hashes(rows.unpack(by.storedIds(table.schema())), table.schema()))
            .asLongStream()
            .toArray();
  }
}
