package io.isochron.gateway.consumer;

import static io.isochron.core.error.Invariants.invariant;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.core.schema.Widening;
import io.isochron.gateway.read.Cells;
import io.isochron.gateway.session.Cluster;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.pgwire.ResultColumn;
import io.isochron.sql.statement.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * PEEK CONSUMER: what the next deltas did to each of a consumer's tables, so that it knows which
 * rows to ask for. {@code docs/follow.md} describes the result.
 */
public final class Peek {
  public static final List<ResultColumn> COLUMNS =
      List.of(
          new ResultColumn("delta", DataType.BIGINT),
          new ResultColumn("action", DataType.TEXT),
          new ResultColumn("previous_delta", DataType.BIGINT),
          new ResultColumn("committed_at", DataType.TIMESTAMPTZ),
          new ResultColumn("label", DataType.TEXT),
          new ResultColumn("most_rows", DataType.BIGINT),
          new ResultColumn("table_name", DataType.TEXT),
          new ResultColumn("old_table", DataType.JSON),
          new ResultColumn("new_table", DataType.JSON));

  private enum Action {
    SNAPSHOT,
    CREATE,
    WRITE,
    ALTER,
    REBUILD,
    DROP,
    RECOVERY,
    MORE,
    LATEST,
    FINISHED
  }

  private final SessionState session;
  private final CatalogState state;
  private final Rights rights;

  /** Less any that have been purged. */
  private final List<LogicalTable> followed;

  private final Set<Integer> described = new HashSet<>();
  private final List<List<@Nullable Object>> rows = new ArrayList<>();

  private Peek(SessionState session, CatalogState state, NamedConsumer consumer) {
    this.session = session;
    this.state = state;
    rights = session.rights(state);
    followed = LogicalTable.followedBy(state, consumer).toList();
  }

  public static Result run(SessionState session, Statement.PeekConsumer statement) {
    CatalogState state = session.fresh();
    NamedConsumer stored = state.consumer(statement.name());
    NamedConsumer consumer =
        stored.advancedTo(
            requireNonNullElse(statement.after(), stored.delta()), stored.advancedAt());
    Peek peek = new Peek(session, state, consumer);
    peek.requireReadable(consumer);
    peek.end(
        consumer.delta() < consumer.snapshotAt()
            ? peek.snapshot(consumer.snapshotAt())
            : peek.deltasAfter(consumer.delta()));
    return Cells.result(COLUMNS, peek.rows);
  }

  private void requireReadable(NamedConsumer consumer) {
    if (!rights.owns(consumer)) {
      rights.requireSuperuser("read as another user's consumer");
    }
    if (consumer.isOfCluster()) {
      throw SqlState.WRONG_OBJECT_TYPE.error(
          "consumer \"%s\" is that of a standby or a backup; choose another name"
              .formatted(consumer.name()));
    }
    if (followed.size() < consumer.tables().size()) {
      throw SqlState.UNDEFINED_TABLE.error(
          "a table of consumer \"%s\" has been purged; drop the consumer, and create one for its other tables after delta %d"
              .formatted(consumer.name(), consumer.delta()));
    }
    followed.forEach(table -> rights.require(Right.SELECT, table.latest()));
    state.requireCommitted(consumer.delta());
    consumer.requireRetained(state);
  }

  private long snapshot(long delta) {
    DeltaRecord record = recordsAfter(state.gaps().before(delta, 1), 1).getFirst();
    for (LogicalTable table : followed) {
      table.at(delta).ifPresent(it -> add(Action.SNAPSHOT, record, 0, null, it));
    }
    return delta;
  }

  /**
   * Returns the last delta that it has looked at. The changes of deltas that a recovery has made
   * unreadable count as those of the delta that ends the gap.
   */
  private long deltasAfter(long after) {
    long previous = after;
    long seen = after;
    while (previous == after && seen < state.lastDelta()) {
      for (DeltaRecord record : recordsAfter(seen, CatalogMethods.MOST_DELTAS)) {
        seen = record.delta();
        if (seen <= state.lastDelta() && state.gaps().hiding(seen).isEmpty()) {
          compare(previous, record);
          previous = seen;
        }
      }
    }
    return previous;
  }

  private List<DeltaRecord> recordsAfter(long delta, int most) {
    Cluster cluster = session.cluster();
    List<DeltaRecord> records =
        cluster.catalog().deltas(delta, most, cluster.deadline(session.settings()));
    invariant(!records.isEmpty(), "the catalog's history reaches as far as its state");
    return records;
  }

  private void compare(long previous, DeltaRecord record) {
    long delta = record.delta();
    boolean endsGap = delta != previous + 1;
    if (endsGap) {
      add(Action.RECOVERY, record, previous, null, null);
    }
    for (LogicalTable table : followed) {
      Table was = table.at(previous).orElse(null);
      Table is = table.at(delta).orElse(null);
      if (was == null || is == null) {
        if (was != null || is != null) {
          add(was == null ? Action.CREATE : Action.DROP, record, previous, was, is);
        }
      } else if (was.id() != is.id() || printsOtherwise(is, previous, delta)) {
        add(Action.REBUILD, record, previous, was, is);
      } else if (isAltered(is, previous, delta)) {
        add(Action.ALTER, record, previous, was, is);
      } else if (endsGap || record.tables().contains(is.nameAt(delta))) {
        add(Action.WRITE, record, previous, null, is);
      }
    }
  }

  /** Whether a wider type gives stored values other texts, by which a reader may know its rows. */
  private static boolean printsOtherwise(Table table, long previous, long delta) {
    Schema now = table.schemaAt(delta);
    return table.columnsAt(delta).since() > previous
        && table.schemaAt(previous).columns().stream()
            .filter(was -> Widening.mayChangeText(was.type()))
            .anyMatch(
                was ->
                    now.columns().stream()
                        .anyMatch(is -> is.id() == was.id() && !is.type().equals(was.type())));
  }

  private boolean isAltered(Table table, long previous, long delta) {
    return (table.columnsAt(delta).since() > previous
            || !table.nameAt(previous).equals(table.nameAt(delta)))
        && !TableJson.of(state, table, previous).equals(TableJson.of(state, table, delta));
  }

  private void add(
      Action action, DeltaRecord record, long previous, @Nullable Table was, @Nullable Table is) {
    long delta = record.delta();
    boolean seen = rights.sees(record);
    rows.add(
        Cells.row(
            delta,
            action,
            previous,
            record.committedAt(),
            seen ? record.label() : null,
            delta != previous + 1
                ? null
                : seen ? record.rowCount() : 2 * Long.highestOneBit(record.rowCount() | 64),
            is != null ? is.nameAt(delta) : was != null ? was.nameAt(previous) : null,
            was == null ? null : TableJson.of(state, was, previous),
            is != null && (described.add(is.id()) || action != Action.WRITE)
                ? TableJson.of(state, is, delta)
                : null));
  }

  private void end(long through) {
    boolean allDropped =
        followed.stream()
            .map(LogicalTable::latest)
            .allMatch(it -> it.droppedAt() != 0 && it.droppedAt() <= through);
    Action action =
        allDropped ? Action.FINISHED : through < state.lastDelta() ? Action.MORE : Action.LATEST;
    rows.add(Cells.row(through, action, null, null, null, null, null, null, null));
  }
}
