package io.isochron.gateway.change;

import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.Schema;
import io.isochron.executor.function.Functions;
import io.isochron.executor.plan.Comparison;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Exprs;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.SortKey;
import io.isochron.executor.plan.WindowCall;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import io.isochron.gateway.constraint.LatestRows;
import io.isochron.gateway.constraint.Validation;
import io.isochron.gateway.read.OldValues;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.bind.Looks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Restores old rows that lack a part of today's key. Each gets the key that it was given as the key
 * changed, so no row that has come since can be taken for it. It blocks.
 */
final class PairedRows {
  private final TableWriter writer;
  private final OldRows old;
  private final List<Column> shared;
  private final List<Column> key;

  /** The columns that only widened the key, and in which all old rows got one value. */
  private final Map<Column, Expr> fixed = new LinkedHashMap<>();

  /** The other new columns of the key, whose values are read from the history. */
  private final List<Column> sought = new ArrayList<>();

  /** What tells an old row among later ones: its key of then, or all of it if that key is gone. */
  private final List<Column> identity;

  PairedRows(SessionState session, TableWriter writer, OldRows old, List<Column> shared) {
    this.writer = writer;
    this.old = old;
    this.shared = shared;
    key = writer.table().schema().keyColumns();
    Schema then = old.schema();
    List<Column> formerKey =
        shared.stream()
            .filter(it -> then.isKey(OldValues.counterpart(it, then).orElseThrow()))
            .toList();
    boolean isKept = formerKey.size() == then.keyIds().size();
    identity =
        shared.stream()
            .filter(it -> !isKept || formerKey.contains(it) || key.contains(it))
            .toList();
    for (Column column : key) {
      if (isKept && key.containsAll(formerKey) && !shared.contains(column)) {
        Fillings.find(session, old.whole(), column)
            .filter(it -> it.value() != null)
            .ifPresent(it -> fixed.put(column, Fillings.value(it, column)));
      }
      if (!shared.contains(column) && !fixed.containsKey(column)) {
        sought.add(column);
      }
    }
    writer.expectLookups();
  }

  /** Those of {@link #withKeys}. */
  List<Column> columns() {
    return concat(known(), sought);
  }

  private List<Column> known() {
    return concat(shared, List.copyOf(fixed.keySet()));
  }

  /** The old rows with their keys. The sought columns are NULL in a row that never had any. */
  Plan withKeys(LatestRows rows, EarlierRestores earlier) {
    Plan plain = old.in(shared);
    Plan wanted =
        new Plan.Project(
            plain, concat(ExprTrees.columns(plain.types()), List.copyOf(fixed.values())));
    if (sought.isEmpty()) {
      return wanted;
    }
    List<Column> alike = concat(identity, List.copyOf(fixed.keySet()));
    List<Column> read = concat(alike, sought);
    OldRows keyed = whenKeyed(earlier);
    List<Expr> ours = inputs(alike, known(), 0);
    List<Expr> theirs = inputs(alike, read, 0);
    if (!identity.equals(shared) && rows.first(Validation.repeated(wanted, ours)) != null) {
      throw unpaired("several have the same %s in today's types".formatted(names(identity)));
    }
    // Old rows of one identity are alike in every column, so any of them may have any of its keys.
    Plan left = numbered(wanted, ours, List.of());
    Plan right = numbered(keyed.in(read), theirs, inputs(sought, read, 0));
    int width = left.types().size();
    Expr sameNumber =
        Exprs.compare(
            Comparison.NOT_DISTINCT,
            new Expr.Input(width - 1, DataType.BIGINT),
            new Expr.Input(width + read.size(), DataType.BIGINT));
    Expr isPair = Exprs.and(List.of(sameNumber, alike(ours, inputs(alike, read, width))));
    Plan spare =
        new Plan.Join(
            Plan.JoinKind.ANTI,
            right,
            left,
            ExprTrees.mapInputs(
                isPair, it -> ExprTrees.shift(it, it.index() < width ? read.size() + 1 : -width)));
    Expr isAlike = alike(theirs, inputs(alike, known(), read.size() + 1));
    if (rows.first(new Plan.Join(Plan.JoinKind.SEMI, spare, wanted, isAlike)) != null) {
      throw unpaired(
          "by delta %d a later row had the same %s as an old one"
              .formatted(keyed.delta(), names(identity)));
    }
    return new Plan.Project(
        new Plan.Join(Plan.JoinKind.LEFT, left, right, isPair),
        concat(ExprTrees.columns(wanted.types()), inputs(sought, read, width)));
  }

  /** The rows as the table got today's key, or as a restore since has given every old row one. */
  private OldRows whenKeyed(EarlierRestores earlier) {
    LogicalTable whole = old.whole();
    long keyedAt =
        whole.generations().reversed().stream()
            .takeWhile(it -> keyPlaces(it).equals(keyPlaces(whole.latest())))
            .toList()
            .getLast()
            .createdAt();
    return Stream.concat(
            earlier.get().reversed().stream()
                .map(EarlierRestores.Restore::delta)
                .filter(it -> it > keyedAt),
            Stream.of(keyedAt))
        .map(it -> new OldRows(whole, it))
        .filter(it -> it.generation().history().isReadable(it.delta()))
        .findFirst()
        .orElseThrow(
            () ->
                unpaired(
                    "delta %d, which made that key, is no longer retained".formatted(keyedAt)));
  }

  private static List<Integer> keyPlaces(Table generation) {
    return generation.schema().keyIds().stream().map(ColumnIds::nth).sorted().toList();
  }

  private IsochronException unpaired(String cause) {
    return SqlState.NOT_SUPPORTED
        .error(
            "cannot tell which %s each row of \"%s\" at delta %d has in today's primary key: %s"
                .formatted(names(sought), writer.table().name(), old.delta(), cause))
        .with(IsochronException.Field.HINT, Undo.byHand(old.delta()));
  }

  private static String names(List<Column> columns) {
    return columns.stream().map(Column::name).collect(Collectors.joining(", ", "(", ")"));
  }

  /** Gives the writer what makes today's rows those of {@link #withKeys}. */
  void stage(LatestRows rows, Plan wanted, NewerColumns newer) {
    List<Column> columns = columns();
    List<Expr> values = ExprTrees.columns(wanted.types());
    Plan marked = new Plan.Project(wanted, concat(values, List.of(Expr.Literal.TRUE)));
    int width = columns.size() + 1;
    Expr sameKey = alike(inputs(key, columns, 0), inputs(key, columns, width));
    Plan pairs = new Plan.Join(Plan.JoinKind.FULL, marked, newer.rows(columns), sameKey);
    Expr isSettled =
        Exprs.coalesce(
            List.of(new Expr.Input(width + columns.size(), DataType.BOOLEAN), Expr.Literal.FALSE));
    Expr isRight = Exprs.and(List.of(alike(values, inputs(columns, columns, width)), isSettled));
    Plan changes =
        new Plan.Project(
            new Plan.Filter(pairs, Exprs.not(isRight)),
            concat(ExprTrees.columns(marked.types()), inputs(key, columns, width)));

    ChangeLayout ofKeys = writer.layout(key);
    ChangeLayout ofKeyed = writer.layout(columns);
    ChangeLayout ofUnkeyed = writer.layout(known());
    rows.run(changes)
        .drain(
            batch -> {
              for (Fate fate : Fate.values()) {
                Rows some =
                    new Selection(batch.count()).keep(row -> fate(batch, row) == fate).of(batch);
                if (some.count() == 0) {
                  continue;
                }
                switch (fate) {
                  case GOES ->
                      writer.vacate(
                          ofKeys.asNewRows(
                              ofKeys.arrange(
                                  some.columnRange(width, some.width()), ColumnIds.DELETE)));
                  case CHANGES -> writer.add(upserts(ofKeyed, some));
                  case RETURNS -> writer.insertInPlace(upserts(ofKeyed, some));
                  case NEEDS_KEY -> writer.insertInPlace(upserts(ofUnkeyed, some));
                }
              }
            });
  }

  private enum Fate {
    GOES,
    CHANGES,
    RETURNS,
    NEEDS_KEY
  }

  /**
   * For an old row, a mark that there is one, and the key of today's row. Either may be missing.
   */
  private Fate fate(Rows changes, int row) {
    int mark = shared.size() + fixed.size() + sought.size();
    if (changes.column(mark).isNull(row)) {
      return Fate.GOES;
    } else if (!changes.column(mark + 1).isNull(row)) {
      return Fate.CHANGES;
    }
    return changes.column(mark - 1).isNull(row) ? Fate.NEEDS_KEY : Fate.RETURNS;
  }

  private static Batch upserts(ChangeLayout layout, Rows rows) {
    return layout.asNewRows(layout.arrange(rows, ColumnIds.UPSERT));
  }

  /** Numbers the rows of each identity, of which there may be several. */
  private static Plan numbered(Plan rows, List<Expr> identity, List<Expr> order) {
    return new Plan.Window(
        rows,
        ExprTrees.map(identity, Looks::asShown),
        order.stream().map(SortKey::ascending).toList(),
        List.of(
            Functions.window(
                "row_number", List.of(), Expr.Literal.TRUE, WindowCall.Frame.DEFAULT)));
  }

  private static Expr alike(List<Expr> some, List<Expr> others) {
    return Exprs.and(
        IntStream.range(0, some.size())
            .mapToObj(i -> Looks.alike(Comparison.NOT_DISTINCT, some.get(i), others.get(i)))
            .toList());
  }

  private static List<Expr> inputs(List<Column> columns, List<Column> among, int first) {
    return columns.stream()
        .<Expr>map(it -> new Expr.Input(first + among.indexOf(it), it.type()))
        .toList();
  }

  private static <T> List<T> concat(List<T> some, List<T> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
