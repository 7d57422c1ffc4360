package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Schema;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.NewerBy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Sends a statement's changes to a table with {@code newer_by}, in a shared write. Only the commit
 * knows what other streams put before them, and a chunk keeps only a key's last change. So that
 * must be the newest of its chunk, and no delete may lie between an earlier chunk and it unseen.
 * One thread at a time; it blocks.
 */
final class ConditionalUpserts implements AutoCloseable {
  /** It gathers this much, since each round makes up to two chunks for each shard. */
  private static final long ROUND_BYTES = 32 << 20;

  private final TableAccess committed;
  private final Scheduler scheduler;
  private final Consumer<Batch> sink;
  private final int column;
  private final NewerBy row;
  private final Hold memory;
  private final List<Batch> gathered = new ArrayList<>();
  private long gatheredBytes;
  private long count;

  /** The sink stages changes in chunks that no others share. */
  ConditionalUpserts(SessionState session, TableAccess committed, Consumer<Batch> sink) {
    this.committed = committed;
    this.sink = sink;
    scheduler = session.cluster().scheduler();
    Schema schema = committed.table().schema();
    column = schema.newerBy();
    row = new NewerBy(NewerByOption.order(schema));
    memory = session.memory().hold("upserts that may be late");
  }

  void add(Batch changes) {
    gathered.add(changes);
    gatheredBytes += changes.byteSize();
    if (gatheredBytes >= ROUND_BYTES || !memory.trySet(3 * gatheredBytes, Need.SPARE)) {
      flush();
    }
  }

  /** Sends the rest, and returns how many upserts it has left out. */
  long finish() {
    flush();
    return count;
  }

  private void flush() {
    if (gathered.isEmpty()) {
      return;
    }
    Round round = scheduler.call(Scheduler.Pool.WRITE, () -> new Round(Batch.concat(gathered)));
    gathered.clear();
    gatheredBytes = 0;
    round.leaveOutReplaced();
    count += round.late.cardinality();
    round.send(round.early::get);
    round.send(at -> !round.early.get(at));
    memory.set(0);
  }

  /** Some changes, in the order in which they came. */
  private final class Round {
    private final Batch changes;
    private final Vector values;
    private final LongVector ops;
    private final BitSet late = new BitSet();

    /** Those up to a delete that another change of its key follows. */
    private final BitSet early = new BitSet();

    /** The upserts that follow no delete, and that a later change of their key replaces, by key. */
    private final List<int[]> replaced = new ArrayList<>();

    Round(Batch changes) {
      this.changes = changes;
      values = changes.column(column);
      ops = changes.longs(ColumnIds.OP);
      BytesVector keys = changes.keys();
      int[] order = KeySort.order(keys);
      for (int from = 0, to = 0; from < order.length; from = to) {
        do {
          to++;
        } while (to < order.length && keys.compare(order[from], keys, order[to]) == 0);
        if (to - from > 1) {
          follow(Arrays.copyOfRange(order, from, to));
        }
      }
    }

    private boolean isDelete(int change) {
      return ops.get(change) == ColumnIds.DELETE;
    }

    /** Takes the changes of one key. */
    private void follow(int[] all) {
      row.clear();
      int kept = 0;
      int firstDelete = all.length;
      int lastDelete = -1;
      for (int change : all) {
        if (isDelete(change)) {
          row.clear();
          firstDelete = Math.min(firstDelete, kept);
          lastDelete = kept;
        } else if (!row.offer(values, change)) {
          late.set(change);
          continue;
        }
        all[kept++] = change;
      }
      for (int i = 0; lastDelete < kept - 1 && i <= lastDelete; i++) {
        early.set(all[i]);
      }
      if (Math.min(firstDelete, kept - 1) > 0) {
        replaced.add(Arrays.copyOf(all, Math.min(firstDelete, kept - 1)));
      }
    }

    /**
     * They change nothing either way, and the commit will not see them, but they are to be counted.
     */
    void leaveOutReplaced() {
      int[] firsts = replaced.stream().mapToInt(it -> it[0]).toArray();
      Vector stored =
          new CommittedRows(committed)
              .column((BytesVector) changes.keys().select(firsts, firsts.length), column);
      for (int key = 0; key < firsts.length; key++) {
        row.set(stored, key);
        for (int change : replaced.get(key)) {
          late.set(change, !row.offer(values, change));
        }
      }
    }

    void send(IntPredicate isWanted) {
      Batch wanted = changes.filter(at -> !late.get(at) && isWanted.test(at));
      if (wanted.rows() > 0) {
        sink.accept(wanted);
      }
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
