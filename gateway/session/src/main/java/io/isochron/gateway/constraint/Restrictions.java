package io.isochron.gateway.constraint;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.Reference;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.Constraint;
import io.isochron.core.schema.Schema;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * RESTRICT for rows that another foreign key's CASCADE is about to delete. Actions here run key by
 * key, where PostgreSQL's run parent by parent. So such a row is refused if its restricting parent
 * comes first, in the order of the parents' primary key. It blocks.
 */
public final class Restrictions {
  private static final int ROW_OVERHEAD = 256;

  private Restrictions() {}

  /** Whether a cascade may take rows from under a restriction of the same two tables. */
  static boolean compete(Reference cascading, Reference restricting) {
    return cascading.child().id() == restricting.child().id()
        && cascading.key().parent() == restricting.key().parent()
        && cascading.key().onDelete() == Constraint.Action.CASCADE
        && restricting.key().onDelete() == Constraint.Action.RESTRICT;
  }

  /** Refuses before a cascade, given the departures that have yet to be acted on after it. */
  public static void requireNoneBefore(
      SessionState session, Departures cascading, Collection<Departures> later) {
    for (Departures restricting : later) {
      if (compete(cascading.reference(), restricting.reference())) {
        try (LatestRows latest = new LatestRows(session)) {
          require(
              session,
              latest,
              restricting,
              Stream.concat(Stream.of(cascading), later.stream())
                  .filter(it -> compete(it.reference(), restricting.reference()))
                  .toList());
        }
      }
    }
  }

  private static void require(
      SessionState session, LatestRows latest, Departures restricting, List<Departures> cascades) {
    Map<byte[], Rows> parents = new TreeMap<>(Arrays::compareUnsigned);
    try (Hold memory = session.memory().hold("the rows that a constraint is checked for")) {
      forEachChild(
          latest,
          restricting,
          (child, parent) -> {
            memory.set(memory.bytes() + child.length + parent.byteSize() + ROW_OVERHEAD);
            parents.put(child, parent);
          });
      for (Departures cascade : cascades) {
        forEachChild(
            latest,
            cascade,
            (child, parent) ->
                parents.computeIfPresent(
                    child,
                    (_, other) -> keyOf(parent).compare(0, keyOf(other), 0) <= 0 ? null : other));
      }
    }
    for (Rows parent : parents.values()) {
      Checks.requireUnreferenced(
          session,
          latest,
          restricting.reference(),
          new LatestRows.Values(
              restricting.deleted().types(), parent.columnRange(0, parent.width() - 1)));
    }
  }

  private static BytesVector keyOf(Rows parent) {
    return (BytesVector) parent.column(parent.width() - 1);
  }

  /** Gives the key of each row that refers to a deleted one, with that one's values and key. */
  private static void forEachChild(
      LatestRows latest, Departures gone, BiConsumer<byte[], Rows> sink) {
    Table child = latest.table(gone.reference().child().id());
    Schema schema = child.schema();
    Constraint.ForeignKey key = gone.reference().key();
    List<Column> columns =
        Expressions.columns(
            schema,
            Stream.concat(schema.keyIds().stream(), key.columns().stream()).distinct().toList());
    latest.matching(
        child,
        columns,
        key.columns(),
        gone.toFollow(requireNonNull(gone.deletedRows())),
        rows -> {
          BytesVector keys =
              schema.keyCodec().encode(rows.columnRange(0, schema.keyIds().size()).columns());
          Rows parents = rows.columnRange(columns.size(), rows.width());
          for (int row = 0; row < rows.count(); row++) {
            sink.accept(keys.get(row), parents.slice(row, row + 1));
          }
        });
  }
}
