package io.isochron.gateway.session;

import static java.util.Objects.requireNonNull;

import io.isochron.core.batch.Vector;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.schema.DataType;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values that some rows have in some columns. Once they outgrow its memory it forgets
 * them, and stands for all values. One thread at a time.
 */
public final class ValueSet implements AutoCloseable {
  private final List<DataType> types;
  private final long maxBytes;
  private final Hold memory;
  private @Nullable KeyTable seen;
  private Vector[] columns;
  private boolean hasRepeats;

  public ValueSet(SessionState session, List<DataType> types) {
    this.types = types;
    maxBytes = session.cluster().queryMemoryBytes();
    memory = session.memory().hold("the values that a constraint is checked for");
    seen = new KeyTable(types);
    columns = Rows.empty(types).columns();
  }

  public List<DataType> types() {
    return types;
  }

  public void add(Rows rows) {
    KeyTable table = seen;
    if (table == null || rows.count() == 0) {
      return;
    }
    Rows added = table.addNew(rows).of(rows);
    hasRepeats |= added.count() < rows.count();
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRange(added.column(i), 0, added.count());
    }
    long bytes = table.byteSize() + rows().byteSize();
    if (bytes > maxBytes || !memory.trySet(bytes, Need.LASTING)) {
      addEverything();
    }
  }

  public void addAll(ValueSet other) {
    if (other.isEverything() || !types.equals(other.types)) {
      addEverything();
    } else {
      RowCursor.of(other.rows()).drain(this::add);
      hasRepeats |= other.hasRepeats;
    }
  }

  /** 0 if it {@link #isEverything}. */
  int size() {
    return seen == null ? 0 : seen.size();
  }

  /** Forgets the values that came after so many, unless it has come to stand for all. */
  void keepFirst(int count) {
    if (count < size()) {
      Rows kept = rows().slice(0, count);
      addEverything();
      seen = new KeyTable(types);
      RowCursor.of(kept).drain(this::add);
    }
  }

  public void addEverything() {
    seen = null;
    columns = Rows.empty(types).columns();
    memory.set(0);
  }

  public boolean isEverything() {
    return seen == null;
  }

  public boolean isEmpty() {
    return seen != null && seen.size() == 0;
  }

  /** Whether a value may have been added twice. */
  public boolean mayHaveRepeats() {
    return hasRepeats || seen == null;
  }

  public boolean mayHaveAny(Rows values) {
    return seen == null || IntStream.of(seen.find(values)).anyMatch(it -> it != KeyTable.ABSENT);
  }

  /** The values, unless it {@link #isEverything}. */
  public Rows rows() {
    return new Rows(requireNonNull(seen).size(), columns);
  }

  @Override
  public void close() {
    memory.close();
  }
}
