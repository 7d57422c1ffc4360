package io.isochron.gateway.change;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.LongVector;
import io.isochron.core.schema.Constraint;
import io.isochron.executor.Query;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.constraint.Expressions;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.UniqueConflicts;
import io.isochron.gateway.read.Run;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.Planned;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Chooses the rows that an INSERT with ON CONFLICT writes. One thread at a time; it blocks. */
final class Conflicts implements AutoCloseable {
  private final Planned.Change change;
  private final Run run;
  private final TableWriter writer;
  private final ChangeLayout layout;
  private final LatestRows latest;

  /** How many columns of their own runs the rows end with. The written ones keep those. */
  private final int carried;

  private final List<UniqueConflicts> uniques = new ArrayList<>();

  /** For each of those, the values that the statement has written. */
  private final List<KeySet> written = new ArrayList<>();

  Conflicts(
      SessionState session,
      Planned.Change change,
      Run run,
      TableWriter writer,
      ChangeLayout layout,
      int carried) {
    this.carried = carried;
    this.change = change;
    this.run = run;
    this.writer = writer;
    this.layout = layout;
    latest = new LatestRows(session);

    for (Constraint.Unique unique : change.arbiters().uniques()) {
      uniques.add(new UniqueConflicts(session, latest, writer.table().id(), unique));
      written.add(new KeySet(session, uniques.getLast().types()));
    }
  }

  /**
   * Writes what comes of some of the plan's rows, and returns the whole rows that it has written.
   */
  Rows write(Rows proposed) {
    if (change.conflict() == Planned.Conflict.SKIP) {
      return writeNew(proposed);
    }
    Plan merge = change.arbiters().merge();
    if (merge != null) {
      return writeMerged(proposed, merge);
    }
    int width = change.columns().size();
    Batch offered = changes(proposed.columnRange(width, 2 * width));
    writer.test(offered, ChangeLayout.Locator.NOWHERE);
    int[] chosen = writer.claimOnce(offered.keys(), wanted(proposed));
    Rows kept = notLate(whole(proposed).select(chosen, chosen.length));
    if (kept.count() > 0) {
      writer.add(changes(kept));
    }
    return kept;
  }

  private Rows writeNew(Rows proposed) {
    List<UniqueConflicts.Found> found =
        IntStream.range(0, uniques.size())
            .mapToObj(i -> uniques.get(i).find(proposed, written.get(i)::number))
            .toList();
    IntPredicate claims = row -> claimValues(found, row);
    Batch all = changes(proposed);
    writer.test(all, ChangeLayout.Locator.NOWHERE);
    int[] chosen =
        change.arbiters().key()
            ? writer.claimAbsent(all.keys(), claims)
            : IntStream.range(0, proposed.count()).filter(claims).toArray();
    Rows kept = proposed.select(chosen, chosen.length);
    if (kept.count() > 0 && change.arbiters().key()) {
      writer.add(changes(kept));
    } else if (kept.count() > 0) {
      writer.insert(changes(kept), layout);
    }
    return kept;
  }

  /** Takes a row's values for it, unless another row has one of them. */
  private boolean claimValues(List<UniqueConflicts.Found> found, int row) {
    for (int i = 0; i < found.size(); i++) {
      int number = found.get(i).numbers()[row];
      if (number != UniqueConflicts.EXEMPT
          && (found.get(i).isPresent(row) || written.get(i).contains(number))) {
        return false;
      }
    }
    for (int i = 0; i < found.size(); i++) {
      if (found.get(i).numbers()[row] != UniqueConflicts.EXEMPT) {
        written.get(i).add(found.get(i).numbers()[row]);
      }
    }
    return true;
  }

  private Rows writeMerged(Rows proposed, Plan merge) {
    writer.test(changes(proposed), ChangeLayout.Locator.NOWHERE);
    UniqueConflicts.Found found = uniques.getFirst().find(proposed, written.getFirst()::number);
    Rows offered = proposed.columnRange(0, change.columns().size());
    Run both =
        run.with(Planned.Arbiters.MET, offered.beside(found.present()).beside(runs(proposed)));
    Rows merged = Expressions.gather(merge.types(), Query.prepare(merge).run(both)::drain);
    LongVector wanted = wanted(merged);
    for (int row = 0; row < merged.count(); row++) {
      int number = found.numbers()[row];
      if (number != UniqueConflicts.EXEMPT) {
        if (written.getFirst().contains(number)) {
          throw TableWriter.affectedTwice();
        }
        if (!wanted.isNull(row) && wanted.get(row) != 0) {
          written.getFirst().add(number);
        }
      }
    }
    Selection kept = new Selection(merged.count());
    kept.keepTrue(wanted);
    Rows whole = whole(merged);
    if (writer.mayBeLate(layout)) {
      Selection updates = kept.copy().keep(at -> found.isPresent(kept.get(at)));
      BitSet late = new BitSet();
      IntStream.range(0, updates.size()).forEach(at -> late.set(updates.get(at)));
      Selection timely = writer.notLate(changes(updates.of(whole)), layout);
      IntStream.range(0, timely.size()).forEach(at -> late.clear(updates.get(timely.get(at))));
      kept.keep(at -> !late.get(kept.get(at)));
    }
    Rows inserted = kept.copy().keep(at -> !found.isPresent(kept.get(at))).of(whole);
    Rows updated = kept.copy().keep(at -> found.isPresent(kept.get(at))).of(whole);
    if (inserted.count() > 0) {
      writer.insert(changes(inserted), layout);
    }
    if (updated.count() > 0) {
      writer.add(changes(updated));
    }
    return kept.of(whole);
  }

  private Rows notLate(Rows whole) {
    return writer.mayBeLate(layout) ? writer.notLate(changes(whole), layout).of(whole) : whole;
  }

  private Rows whole(Rows merged) {
    return merged.columnRange(0, change.columns().size()).beside(runs(merged));
  }

  private Rows runs(Rows rows) {
    return rows.columnRange(rows.width() - carried, rows.width());
  }

  private LongVector wanted(Rows merged) {
    return (LongVector) merged.column(merged.width() - 1 - carried);
  }

  private Batch changes(Rows whole) {
    return layout.arrange(whole, ColumnIds.UPSERT);
  }

  @Override
  public void close() {
    latest.close();
    written.forEach(KeySet::close);
  }
}
