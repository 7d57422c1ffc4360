package io.isochron.executor.aggregate;

import static java.util.Objects.requireNonNull;

import io.isochron.core.schema.DataType;
import io.isochron.executor.exchange.Exchange;
import io.isochron.executor.exchange.HashPartitions;
import io.isochron.executor.exchange.Lookahead;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.exchange.Stage;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.operator.ExternalSort;
import io.isochron.executor.plan.AggregateCall;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.rows.KeyForecast;
import io.isochron.executor.rows.Memory;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowHashes;
import io.isochron.executor.rows.Rows;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One GROUP BY whose calls can all be merged. Each thread folds its rows into groups of its own for
 * as long as that pays. What outgrows those meets in partitions.
 *
 * <p>Few groups come in the order of their keys, and more in that of their hashes. So the order
 * does not show how much was folded on the way, which differs between engines.
 */
public final class HashAggregation implements HashPartitions.Operator {
  private static final int PARTIAL = 0;
  private static final int RAW = 1;

  private final List<DataType> keyTypes;
  private final List<AggregateCall> calls;
  private final Task leader;
  private final boolean givesStates;

  /** The tables that no thread is using, which are paid for by {@link #spare}. */
  private final Queue<Table> idle = new ConcurrentLinkedQueue<>();

  private final Memory.Share spare;
  private List<Exchange> exchanges = List.of();
  private volatile boolean hasSent;
  private volatile boolean hasMany;

  /** Whether rows go straight to their partitions, since few of them share a group. */
  private volatile boolean bypasses;

  private final class Table {
    final Groups groups = new Groups(keyTypes, calls);
    long rows;
    long paid;
  }

  private HashAggregation(
      List<DataType> keyTypes, List<AggregateCall> calls, Task leader, boolean givesStates) {
    this.givesStates = givesStates;
    this.keyTypes = keyTypes;
    this.calls = calls;
    this.leader = leader;
    spare = leader.buffers().share("grouping");
  }

  /**
   * Reads the inputs now, and closes them.
   *
   * @param partial for {@link Groups#merge}
   * @param raw for {@link Groups#add}
   */
  public static Parts run(
      Task task, List<DataType> keyTypes, List<AggregateCall> calls, Parts partial, Parts raw) {
    return run(new HashAggregation(keyTypes, calls, task, false), partial, raw);
  }

  private static Parts run(HashAggregation aggregation, Parts partial, Parts raw) {
    try (partial;
        raw;
        Memory.Share _ = aggregation.spare) {
      return aggregation.run(partial, raw);
    } catch (RuntimeException e) {
      aggregation.exchanges.forEach(Exchange::close);
      throw e;
    }
  }

  private Parts run(Parts partial, Parts raw) {
    int sources = partial.count() + raw.count();
    exchanges =
        List.of(
            new Exchange(leader, sources + leader.threads(), HashPartitions.FAN_OUT),
            new Exchange(leader, sources, HashPartitions.FAN_OUT));
    int first = partial.count();
    Stage.run(leader, first, (part, task) -> feed(partial.open(part, task), PARTIAL, part, task));
    Stage.run(
        leader, raw.count(), (part, task) -> feed(raw.open(part, task), RAW, first + part, task));
    List<Table> tables = List.copyOf(idle);
    idle.clear();
    int few = leader.sizes().fewRows();
    if (!hasSent
        && (tables.size() == 1
            || keyTypes.isEmpty()
            || tables.stream().mapToLong(it -> it.groups.size()).sum() <= few)) {
      Groups all = tables.isEmpty() ? new Groups(keyTypes, calls) : tables.getFirst().groups;
      tables.stream().skip(1).forEach(it -> all.merge(it.groups.partial()));
      spare.close();
      return Parts.of(results(all, all.size() <= few, leader));
    }
    Stage.run(leader, tables.size(), (i, task) -> send(tables.get(i).groups, sources + i, task));
    Parts hashed = HashPartitions.of(exchanges, this);
    return hasMany || givesStates ? hashed : inKeyOrderIfFew(hashed);
  }

  /** As {@link #run}, but gives the groups in any order, for {@link Groups#merge}. */
  public static Parts partially(
      Task task, List<DataType> keyTypes, List<AggregateCall> calls, Parts raw) {
    return run(new HashAggregation(keyTypes, calls, task, true), Parts.none(), raw);
  }

  private void feed(RowCursor input, int kind, int source, Task task) {
    Exchange.Writer writer = requireNonNull(exchanges.get(kind)).new Writer(source, task.sizes());
    Table table = null;
    try (input;
        Memory.Share share = task.memory().share("grouping")) {
      for (Rows rows = input.next(); rows != null; rows = input.next()) {
        if (bypasses) {
          writer.add(rows, HashPartitions.firstPartitions(RowHashes.of(rows, keyTypes)));
          continue;
        }
        table = table == null ? takeTable() : table;
        add(rows, kind, table.groups);
        table.rows += rows.count();
        long bytes = table.groups.byteSize();
        task.admit(bytes);
        if (isFull(table, bytes)) {
          send(table.groups, source, task);
          table = null;
        }
        share.set(table == null ? 0 : bytes);
      }
    }
    writer.flush();
    if (table != null) {
      putAside(table, source, task);
    }
  }

  private static void add(Rows rows, int kind, Groups groups) {
    if (kind == PARTIAL) {
      groups.merge(rows);
    } else {
      groups.add(rows);
    }
  }

  /**
   * If hardly any of the first rows share a group, there will be more groups than a table holds.
   */
  private boolean isFull(Table table, long bytes) {
    int size = table.groups.size();
    boolean many = size > leader.sizes().fewRows();
    boolean isFull =
        !keyTypes.isEmpty() && bytes > leader.sizes().leaf()
            || many && table.rows < size + size / 8;
    if (isFull && table.rows < 2L * size) {
      hasSent = true;
      bypasses = true;
    }
    return isFull;
  }

  private Table takeTable() {
    Table table = idle.poll();
    if (table == null) {
      return new Table();
    }
    spare.add(-table.paid);
    return table;
  }

  private void putAside(Table table, int source, Task task) {
    long bytes = table.groups.byteSize();
    boolean isFree = keyTypes.isEmpty() || task.equals(leader);
    if (isFree || spare.tryAdd(bytes)) {
      table.paid = isFree ? 0 : bytes;
      idle.add(table);
    } else {
      send(table.groups, source, task);
    }
  }

  private void send(Groups groups, int source, Task task) {
    hasSent = true;
    if (groups.size() > task.sizes().fewRows()) {
      hasMany = true;
    }
    Rows rows = groups.partial();
    Exchange.Writer writer = exchanges.get(PARTIAL).new Writer(source, task.sizes());
    writer.add(rows, HashPartitions.firstPartitions(RowHashes.of(rows, keyTypes)));
    writer.flush();
  }

  private Parts inKeyOrderIfFew(Parts hashed) {
    List<DataType> types =
        Stream.concat(keyTypes.stream(), calls.stream().map(AggregateCall::type)).toList();
    List<SortKey> keys = ExprTrees.columns(keyTypes).stream().map(SortKey::ascending).toList();
    Lookahead ahead = new Lookahead(hashed, leader);
    return Parts.lazy(
            () ->
                ahead.isAtMost(leader.sizes().fewRows(), Long.MAX_VALUE)
                    ? Parts.of(ExternalSort.sort(leader, ahead, types, keys, 0, Long.MAX_VALUE))
                    : ahead)
        .onClose(ahead::close);
  }

  private RowCursor results(Groups groups, boolean byKey, Task task) {
    Memory.Share share = task.memory().share("grouping");
    RowCursor rows =
        givesStates
            ? RowCursor.of(groups.partial())
            : byKey ? groups.inKeyOrder(task.memory()) : groups.inHashOrder();
    share.set(groups.byteSize());
    return rows.onClose(share::close);
  }

  @Override
  public Function<Rows, long[]> hasher(int input, Task task) {
    return rows -> RowHashes.of(rows, keyTypes);
  }

  @Override
  public long load(List<Spool> inputs) {
    return inputs.get(PARTIAL).weight() + inputs.get(RAW).weight();
  }

  @Override
  public RowCursor open(List<Spool> inputs, Task task) {
    Groups groups = new Groups(keyTypes, calls);
    if (bypasses) {
      groups.expectMany();
    }
    KeyForecast forecast =
        new KeyForecast(
            load(inputs) > task.sizes().leaf()
                ? 0
                : inputs.get(PARTIAL).rows() + inputs.get(RAW).rows(),
            groups::reserve);
    try (Memory.Share share = task.memory().share("grouping")) {
      for (int kind : List.of(PARTIAL, RAW)) {
        inputs
            .get(kind)
            .drain(task)
            .drain(
                rows -> {
                  add(rows, kind, groups);
                  forecast.note(rows.count(), groups.size());
                  share.set(groups.byteSize());
                });
      }
    }
    return results(groups, false, task);
  }
}
