package io.isochron.executor.aggregate;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.rows.Collation;
import io.isochron.executor.rows.Cursors;
import io.isochron.executor.rows.FewKeys;
import io.isochron.executor.rows.KeyTable;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowHashes;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.value.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one GROUP BY. An engine node adds rows and gives partial groups: the keys, then the
 * saved state of each call. The gateway merges those, or adds rows itself.
 */
public final class Groups {
  private final List<DataType> keyTypes;
  private final List<AggregateCall> calls;
  private final KeyTable table;
  private final FewKeys numbers;
  private final List<Accumulator> accumulators;

  /** The keys of each group, as they were first seen. */
  private final Vector[] keys;

  /** For a key whose equal values can look different, the one to show, whichever came first. */
  private final @Nullable Extreme[] spellings;

  private int capacity;

  public Groups(List<DataType> keyTypes, List<AggregateCall> calls) {
    this(keyTypes, calls, calls.stream().map(Accumulators::create).toList());
  }

  Groups(List<DataType> keyTypes, List<AggregateCall> calls, List<Accumulator> accumulators) {
    this.keyTypes = keyTypes;
    this.calls = calls;
    table = new KeyTable(keyTypes);
    numbers = new FewKeys(table, keyTypes.size());
    this.accumulators = accumulators;
    keys = Rows.empty(keyTypes).columns();
    spellings = new Extreme[keys.length];
    for (int i = 0; i < keys.length; i++) {
      spellings[i] = ValueOrder.isLoose(keyTypes.get(i)) ? Extreme.greatest(keyTypes.get(i)) : null;
    }
    if (keys.length == 0) {
      int[] _ = number(Rows.ONE);
    }
  }

  /** The columns that {@link #add} takes: the keys, then the arguments of each call. */
  public static List<Expr> inputs(List<Expr> keys, List<AggregateCall> calls) {
    return Stream.concat(
            keys.stream(), calls.stream().flatMap(it -> Accumulators.arguments(it).stream()))
        .toList();
  }

  public void add(Rows inputs) {
    int[] groups = number(inputs);
    int next = keys.length;
    for (int i = 0; i < calls.size(); i++) {
      int from = next;
      next += Accumulators.arguments(calls.get(i)).size();
      accumulators.get(i).add(groups, inputs.columnRange(from, next), 0, groups.length);
    }
  }

  public void merge(Rows partial) {
    combine(partial, call -> ((Accumulator.Mergeable) call)::merge);
  }

  /** The inverse of {@link #merge}. The accumulators must all be invertible. */
  void subtract(Rows partial) {
    combine(partial, call -> ((Accumulator.Invertible) call)::subtract);
  }

  private interface StateReader {
    void read(int group, ByteSource state);
  }

  private void combine(Rows partial, Function<Accumulator, StateReader> readers) {
    int[] groups = number(partial);
    for (int i = 0; i < calls.size(); i++) {
      StateReader reader = readers.apply(accumulators.get(i));
      BytesVector states = (BytesVector) partial.column(keys.length + i);
      for (int row = 0; row < groups.length; row++) {
        reader.read(groups[row], new ByteSource(states.data(), states.start(row), states.end(row)));
      }
    }
  }

  private int[] number(Rows rows) {
    int next = table.size();
    int[] groups = numbers.add(rows);
    int[] firsts = new int[table.size() - next];
    for (int row = 0, found = 0; found < firsts.length; row++) {
      firsts[found] = row;
      found += groups[row] == next + found ? 1 : 0;
    }
    for (int i = 0; firsts.length > 0 && i < keys.length; i++) {
      keys[i].appendRows(rows.column(i), firsts, 0, firsts.length);
    }
    growAccumulators(table.size());
    for (int i = 0; i < keys.length; i++) {
      Extreme spelling = spellings[i];
      if (spelling != null) {
        spelling.add(groups, rows.columnRange(i, i + 1), 0, groups.length);
      }
    }
    return groups;
  }

  /** Saves finding out that the keys have many values. */
  void expectMany() {
    numbers.bypass();
  }

  /** Makes room for so many groups in all. */
  void reserve(int groups) {
    table.reserve(groups);
    growAccumulators(groups);
  }

  private void growAccumulators(int groups) {
    if (groups > capacity) {
      capacity = Bytes.grown(capacity, groups);
      everyAccumulator().forEach(accumulator -> accumulator.grow(capacity));
    }
  }

  private Stream<Accumulator> everyAccumulator() {
    return Stream.concat(accumulators.stream(), Arrays.stream(spellings).filter(Objects::nonNull));
  }

  public int size() {
    return table.size();
  }

  public long byteSize() {
    return table.byteSize()
        + new Rows(table.size(), keys).byteSize()
        + everyAccumulator().mapToLong(Accumulator::byteSize).sum();
  }

  /** Every group, with the state of each call. They must all be mergeable. */
  public Rows partial() {
    Vector[] states = new Vector[calls.size()];
    for (int i = 0; i < states.length; i++) {
      ByteSink out = new ByteSink();
      int[] offsets = new int[table.size() + 1];
      for (int group = 0; group < table.size(); group++) {
        ((Accumulator.Mergeable) accumulators.get(i)).save(group, out);
        offsets[group + 1] = out.size();
      }
      states[i] = new BytesVector(out.array(), offsets, table.size());
    }
    return keys().beside(new Rows(table.size(), states));
  }

  /** Every group with its results, in the order of the keys. */
  public RowCursor inKeyOrder(Memory memory) {
    Rows shown = keys();
    return results(shown, Collation.ascending(keyTypes).sort(shown, memory));
  }

  /**
   * Every group with its results, in the order of the keys' {@link RowHashes}, then of the keys.
   */
  RowCursor inHashOrder() {
    Rows shown = keys();
    return results(shown, RowHashes.order(shown, keyTypes));
  }

  private RowCursor results(Rows shown, int[] order) {
    Vector[] results = new Vector[calls.size()];
    Arrays.setAll(results, i -> results(accumulators.get(i), calls.get(i).type()));
    return Cursors.inOrder(shown.beside(new Rows(order.length, results)), order, order.length);
  }

  private Rows keys() {
    Vector[] shown = keys.clone();
    for (int i = 0; i < shown.length; i++) {
      Extreme spelling = spellings[i];
      if (spelling != null) {
        shown[i] = results(spelling, keyTypes.get(i));
      }
    }
    return new Rows(table.size(), shown);
  }

  private Vector results(Accumulator accumulator, DataType type) {
    Vector out = type.newVector(table.size());
    for (int group = 0; group < table.size(); group++) {
      accumulator.appendResult(group, out);
    }
    return out;
  }
}
