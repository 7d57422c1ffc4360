package io.isochron.executor.operator;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.executor.eval.Evaluators;
import io.isochron.executor.exchange.Task;
import io.isochron.executor.plan.Expr;
import io.isochron.executor.plan.ExprTrees;
import io.isochron.executor.plan.Narrowing;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.rows.Rows;
import io.isochron.executor.rows.Selection;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Streams one input of a join past a {@link JoinTable} of the other. Without keys, every pair is
 * tried.
 *
 * <p>Rows come in the order of the streamed input, however it is cut into batches, and then the
 * held rows that the kind of join keeps on their own.
 */
final class HashJoin implements RowCursor {
  /** Which of the join's rows are given. */
  enum Scope {
    ALL,
    /** The table is only a part of its side, so it cannot tell that a streamed row has no match. */
    NO_STREAMED_ALONE,
    ONLY_HELD_ALONE
  }

  /** When a row of one side is given without a partner. */
  private enum Alone {
    NEVER,
    IF_MATCHED,
    IF_UNMATCHED;

    static Alone left(Plan.JoinKind kind) {
      return kind == Plan.JoinKind.SEMI
          ? IF_MATCHED
          : kind.keepsUnmatchedLeft() ? IF_UNMATCHED : NEVER;
    }

    static Alone right(Plan.JoinKind kind) {
      return kind.keepsUnmatchedRight() ? IF_UNMATCHED : NEVER;
    }

    boolean keeps(boolean matched) {
      return this == (matched ? IF_MATCHED : IF_UNMATCHED);
    }
  }

  private final boolean holdsLeft;
  private final boolean givesPairs;
  private final Scope scope;
  private final Alone heldAlone;
  private final Alone streamedAlone;
  private final List<DataType> streamedTypes;
  private final JoinTable table;
  private final long widestHeld;
  private final BitSet heldMatched = new BitSet();

  private final Narrowing residualInputs;
  private final @Nullable Function<Rows, Selection> residual;

  /** Its columns, and then its keys. */
  private final RowCursor streamed;

  private final Runnable check;

  // The streamed batch in hand: each row's next candidate, and whether it has matched.
  private Rows batch = new Rows(0);
  private int[] candidates = new int[0];
  private boolean[] matched = new boolean[0];
  private int row;
  private boolean startsChain = true;
  private int pairsAtOnce;
  private Pairs tried = new Pairs(0);

  private boolean streamEnded;
  private int nextHeld;

  /** The error of a pair, to be raised once the rows before it are given. */
  private @Nullable IsochronException failure;

  /** It does not close the streamed input. */
  HashJoin(
      Plan.Join join,
      JoinCondition condition,
      JoinTable table,
      boolean holdsLeft,
      RowCursor input,
      Scope scope,
      Task task) {
    Evaluators evaluators = task.evaluators();
    this.table = table;
    this.holdsLeft = holdsLeft;
    this.scope = scope;
    givesPairs = join.kind() != Plan.JoinKind.SEMI && join.kind() != Plan.JoinKind.ANTI;
    heldAlone = holdsLeft ? Alone.left(join.kind()) : Alone.right(join.kind());
    streamedAlone =
        scope != Scope.ALL
            ? Alone.NEVER
            : holdsLeft ? Alone.right(join.kind()) : Alone.left(join.kind());
    streamedTypes = (holdsLeft ? join.right() : join.left()).types();
    widestHeld = table.widestRow();
    UnaryOperator<Rows> streamedKeys =
        evaluators.projection(holdsLeft ? condition.rightKeys() : condition.leftKeys());
    residualInputs = new Narrowing(condition.residual());
    residual =
        condition.residual().isEmpty()
            ? null
            : evaluators.matcher(ExprTrees.map(condition.residual(), residualInputs::apply));
    streamed = input.map(rows -> rows.beside(streamedKeys.apply(rows)));
    streamEnded = table.size() == 0 && streamedAlone == Alone.NEVER;
    check = task::checkCancelled;
  }

  /** Whether a join gives rows of one side without a partner, so that it must see all the other. */
  static boolean givesAlone(Plan.JoinKind kind, boolean left) {
    return (left ? Alone.left(kind) : Alone.right(kind)) != Alone.NEVER;
  }

  @Override
  public @Nullable Rows next() {
    while (!streamEnded) {
      check.run();
      if (failure != null) {
        throw failure;
      } else if (row == batch.count()) {
        nextBatch();
      } else {
        Rows rows = residual == null && table.isUnique() ? joinByUniqueKey() : joinSome();
        if (rows.count() > 0 && scope != Scope.ONLY_HELD_ALONE) {
          return rows;
        }
      }
    }
    return heldAlone == Alone.NEVER ? null : nextHeldAlone();
  }

  private void nextBatch() {
    Rows rows = streamed.next();
    streamEnded = rows == null;
    if (rows != null) {
      batch = rows.columnRange(0, streamedTypes.size());
      candidates = table.firstMatches(rows.columnRange(batch.width(), rows.width()));
      matched = new boolean[rows.count()];
      pairsAtOnce = Rows.perBatch(widestHeld + rows.widestRow());
      row = 0;
    }
  }

  /** As {@link #joinSome}, where a row has at most one candidate, and that is a match. */
  private Rows joinByUniqueKey() {
    int end = Math.min(batch.count(), row + pairsAtOnce);
    Pairs out = new Pairs(end - row);
    boolean givesMatched = givesPairs || streamedAlone.keeps(true);
    boolean givesUnmatched = streamedAlone.keeps(false);
    for (; row < end; row++) {
      int heldRow = candidates[row];
      if (heldRow != JoinTable.END) {
        markMatched(row, heldRow);
      }
      if (heldRow == JoinTable.END ? givesUnmatched : givesMatched) {
        out.add(row, heldRow == JoinTable.END ? table.size() : heldRow);
      }
    }
    return output(out.count == batch.count() ? batch : batch.select(out.streamed, out.count), out);
  }

  private Rows joinSome() {
    int firstRow = row;
    tried = candidatePairs();
    Selection passed = residual == null ? new Selection(tried.count) : passing(residual);
    Pairs out = new Pairs(passed.size() + row - firstRow);
    int next = 0;
    // The last row may have more candidates to come; only those before it are finished.
    for (int streamedRow = firstRow; streamedRow <= row; streamedRow++) {
      for (; next < passed.size() && tried.streamed[passed.get(next)] == streamedRow; next++) {
        int heldRow = tried.held[passed.get(next)];
        markMatched(streamedRow, heldRow);
        if (givesPairs) {
          out.add(streamedRow, heldRow);
        }
      }
      if (streamedRow < row && streamedAlone.keeps(matched[streamedRow])) {
        out.add(streamedRow, table.size());
      }
    }
    return output(batch.select(out.streamed, out.count), out);
  }

  private Selection passing(Function<Rows, Selection> test) {
    Rows columns = residualColumns(tried);
    try {
      return test.apply(columns);
    } catch (IsochronException e) {
      if (!RowErrors.include(e)) {
        throw e;
      }
      return new Selection(tried.count)
          .keep(
              pair ->
                  failure == null
                      && passesAlone(pair, () -> test.apply(columns.slice(pair, pair + 1))));
    }
  }

  /**
   * Tries a pair only if it would be tried in batches of one. Ends the join at a pair that fails.
   */
  private boolean passesAlone(int pair, Supplier<Selection> test) {
    int streamedRow = tried.streamed[pair];
    if (isKnown(streamedRow, tried.held[pair])) {
      return false;
    }
    try {
      if (test.get().size() == 0) {
        return false;
      }
    } catch (IsochronException e) {
      failure = e;
      row = streamedRow;
      return false;
    }
    markMatched(streamedRow, tried.held[pair]);
    return true;
  }

  /** Whether a pair can tell a semi or anti join nothing new. */
  private boolean isKnown(int streamedRow, int heldRow) {
    return !givesPairs && (holdsLeft ? heldMatched.get(heldRow) : matched[streamedRow]);
  }

  private void markMatched(int streamedRow, int heldRow) {
    matched[streamedRow] = true;
    if (heldAlone != Alone.NEVER) {
      heldMatched.set(heldRow);
    }
  }

  /** The next pairs with equal keys, less those that can tell a semi or anti join nothing new. */
  private Pairs candidatePairs() {
    Pairs pairs = tried.emptied(pairsAtOnce);
    while (row < batch.count() && pairs.count < pairsAtOnce) {
      int candidate = candidates[row];
      boolean known = candidate != JoinTable.END && isKnown(row, candidate);
      // Without a residual, the held rows of one key all match at once.
      if (candidate == JoinTable.END || known && (!holdsLeft || residual == null && startsChain)) {
        row++;
        startsChain = true;
        continue;
      }
      if (!known) {
        pairs.add(row, candidate);
      }
      startsChain = false;
      candidates[row] =
          !givesPairs && !holdsLeft && residual == null ? JoinTable.END : table.next(candidate);
    }
    return pairs;
  }

  private Rows residualColumns(Pairs pairs) {
    int leftWidth = (holdsLeft ? table.rows() : batch).width();
    List<Expr.Input> inputs = residualInputs.inputs();
    Vector[] columns = new Vector[inputs.size()];
    for (int i = 0; i < columns.length; i++) {
      int index = inputs.get(i).index();
      int inSide = index < leftWidth ? index : index - leftWidth;
      columns[i] =
          (index < leftWidth) == holdsLeft
              ? table.rows().column(inSide).select(pairs.held, pairs.count)
              : batch.column(inSide).select(pairs.streamed, pairs.count);
    }
    return new Rows(pairs.count, columns);
  }

  private @Nullable Rows nextHeldAlone() {
    Pairs out = new Pairs(Rows.perBatch(widestHeld));
    for (; nextHeld < table.size() && out.count < out.held.length; nextHeld++) {
      if (heldAlone.keeps(heldMatched.get(nextHeld))) {
        out.add(0, nextHeld);
      }
    }
    return out.count == 0
        ? null
        : output(Rows.ofNulls(streamedTypes).select(out.streamed, out.count), out);
  }

  /** The streamed rows are those of the pairs. */
  private Rows output(Rows streamedRows, Pairs pairs) {
    if (!givesPairs && !holdsLeft) {
      return streamedRows;
    }
    Rows held = table.rows().select(pairs.held, pairs.count);
    return !givesPairs ? held : holdsLeft ? held.beside(streamedRows) : streamedRows.beside(held);
  }

  /** Rows of the streamed batch, each with a held row. */
  private static final class Pairs {
    final int[] streamed;
    final int[] held;
    int count;

    Pairs(int capacity) {
      streamed = new int[capacity];
      held = new int[capacity];
    }

    /** No pairs, with room for so many, in these arrays if they do. */
    Pairs emptied(int capacity) {
      count = 0;
      return capacity <= held.length ? this : new Pairs(capacity);
    }

    void add(int streamedRow, int heldRow) {
      streamed[count] = streamedRow;
      held[count++] = heldRow;
    }
  }
}
