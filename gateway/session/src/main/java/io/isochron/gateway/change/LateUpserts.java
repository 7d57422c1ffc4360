package io.isochron.gateway.change;

import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.StagedRows;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.SessionState;
import io.isochron.nodeapi.NewerBy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the upserts of one statement that would lower their row's {@code newer_by}, in a write that
 * is not shared. One thread at a time; it blocks.
 */
final class LateUpserts implements AutoCloseable {
  /** Up to so many keys are looked up as rows, which takes no lock. */
  private static final int FEW_KEYS = 256;

  private static final int NO_ROW = -1;

  private final SessionState session;
  private final TableAccess committed;
  private final ChangeStream stream;
  private final int column;
  private final NewerBy row;
  private final Hold memory;

  /** The changes before those whose keys it remembers. */
  private StagedRows earlier;

  private KeyTable numbers = new KeyTable(List.of(DataType.BYTEA));
  private Vector values;

  /** For each key's number, the place of its row's value. */
  private int[] places = {};

  private long count;

  /** The changes of the earlier statements stay the caller's. */
  LateUpserts(
      SessionState session, TableAccess committed, StagedRows earlier, ChangeStream stream) {
    this.session = session;
    this.committed = committed;
    this.earlier = earlier;
    this.stream = stream;
    Schema schema = committed.table().schema();
    column = schema.newerBy();
    row = new NewerBy(NewerByOption.order(schema));
    values = ColumnIds.newVector(column, 0);
    memory = session.memory().hold("the keys of a statement");
  }

  /** The changes that count. The caller must stage them before it calls again. */
  Selection passing(Batch changes) {
    makeRoom();
    int known = numbers.size();
    int[] keys = numbers.add(new Rows(changes.rows(), changes.keys()));
    learn(changes.keys(), keys, known);
    LongVector ops = changes.longs(ColumnIds.OP);
    Vector offered = changes.column(column);
    Selection kept =
        new Selection(changes.rows())
            .keep(at -> take(keys[at], ops.get(at) == ColumnIds.DELETE ? null : offered, at));
    count += changes.rows() - kept.size();
    return kept;
  }

  /** A delete has no values. */
  private boolean take(int key, @Nullable Vector offered, int at) {
    if (offered == null) {
      places[key] = NO_ROW;
      return true;
    }
    if (places[key] == NO_ROW) {
      row.clear();
    } else {
      row.set(values, places[key]);
    }
    if (!row.offer(offered, at)) {
      return false;
    }
    places[key] = values.size();
    values.append(offered, at);
    return true;
  }

  /** What it forgets, it has to read back from the nodes. */
  private void makeRoom() {
    long bytes =
        2 * (numbers.byteSize() + values.byteSize() + (long) Integer.BYTES * places.length);
    if (numbers.size() > FEW_KEYS
        && (bytes > session.cluster().queryMemoryBytes() || !memory.trySet(bytes, Need.LASTING))) {
      numbers = new KeyTable(List.of(DataType.BYTEA));
      values = ColumnIds.newVector(column, 0);
      places = new int[0];
      memory.set(0);
      earlier = stream.staged(committed.table(), ChangeLayout::rulesOf);
    }
  }

  /** Finds the values of the keys that have got the numbers from {@code known} on. */
  private void learn(BytesVector offered, int[] keys, int known) {
    int[] rows = new int[numbers.size() - known];
    if (rows.length == 0) {
      return;
    }
    for (int at = 0; at < keys.length; at++) {
      if (keys[at] >= known) {
        rows[keys[at] - known] = at;
      }
    }
    places = numbers.size() <= places.length ? places : Arrays.copyOf(places, 2 * numbers.size());
    BytesVector unknown = (BytesVector) offered.select(rows, rows.length);
    for (int i = 0; i < rows.length; i++) {
      places[known + i] = values.size() + i;
    }
    values.appendRange(committedValues(unknown), 0, rows.length);
    if (!earlier.isEmpty()) {
      List<@Nullable StoredRow> found = earlier.find(unknown);
      List<StoredRow> changed = new ArrayList<>();
      for (int i = 0; i < rows.length; i++) {
        StoredRow change = found.get(i);
        if (change != null) {
          places[known + i] = values.size() + changed.size();
          changed.add(change);
        }
      }
      values.appendRange(valuesOf(changed), 0, changed.size());
    }
  }

  private Vector committedValues(BytesVector keys) {
    if (keys.size() <= FEW_KEYS) {
      return valuesOf(committed.lookup(keys));
    }
    session.transaction().takeLock();
    return new CommittedRows(committed).column(keys, column);
  }

  private Vector valuesOf(List<StoredRow> rows) {
    return StoredRow.toBatch(rows, new int[] {column}).column(column);
  }

  /** How many it has left out. */
  long count() {
    return count;
  }

  @Override
  public void close() {
    memory.close();
  }
}
