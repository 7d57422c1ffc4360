package io.isochron.executor;

import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.executor.context.Peer;
import io.isochron.executor.context.QueryContext;
import io.isochron.executor.context.Slice;
import io.isochron.executor.exchange.ChunkStore;
import io.isochron.executor.exchange.Parts;
import io.isochron.executor.exchange.Spool;
import io.isochron.executor.plan.Plan;
import io.isochron.executor.plan.TableRef;
import io.isochron.executor.rows.RowCursor;
import io.isochron.executor.rows.RowErrors;
import io.isochron.executor.scan.TableRead;
import io.isochron.executor.slice.Cut;
import io.isochron.executor.slice.Portability;
import io.isochron.executor.slice.Slicer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has other gateways compute slices of a query. An operator begins alone, so that a short query
 * pays nothing. Once the query has run long enough to get {@link QueryContext#peers}, the outermost
 * operator that they would speed up is stopped, and begun again in slices.
 */
final class Slices {
  /**
   * An operator that takes its input's rows in any order, and reads them all before it gives any.
   *
   * @param head what each slice does with its part of the input, to make it small
   * @param isPartial as in {@link Slice}
   */
  record Operator(Plan input, UnaryOperator<Plan> head, boolean isPartial) {}

  private static final class Attempt {
    final Run run;
    final Plan input;
    @Nullable Cut cut;

    Attempt(Run run, Plan input) {
      this.run = run;
      this.input = input;
    }
  }

  /** The running operators that have yet to be judged, the outermost first. */
  private final Deque<Attempt> unjudged = new ArrayDeque<>(0);

  private boolean isStopping;

  private boolean isAllowed;

  /** Slices are not allowed in a run that is repeated for each row or round. */
  Slices(boolean isAllowed) {
    this.isAllowed = isAllowed;
  }

  /**
   * Runs an operator in one of two ways, which must give the same result.
   *
   * @param combine gets the rows of all the slices, and closes them
   */
  <T> T run(Run run, Operator operator, Supplier<T> alone, Function<Parts, T> combine) {
    if (!isAllowed) {
      return alone.get();
    }
    Attempt attempt = new Attempt(run, operator.input);
    unjudged.add(attempt);
    try {
      return alone.get();
    } catch (IsochronException e) {
      if (attempt.cut == null) {
        throw e;
      }
    } finally {
      unjudged.remove(attempt);
      isStopping &= attempt.cut == null;
    }
    Parts rows;
    try {
      rows = without(() -> collect(run, operator, requireNonNull(attempt.cut)));
    } catch (IsochronException e) {
      if (!RowErrors.include(e) && !RowErrors.mayQuoteValue(e)) {
        throw e;
      }
      // Only the whole knows which of the failing rows comes first.
      return without(alone);
    }
    return combine.apply(rows);
  }

  /** Stops the operator that is to be sliced, just as a cancellation would. */
  void check(QueryContext context) {
    while (isAllowed && !isStopping && !unjudged.isEmpty() && !context.peers().isEmpty()) {
      Attempt attempt = unjudged.remove();
      attempt.cut = without(() -> judge(attempt, 1 + context.peers().size())).orElse(null);
      isStopping = attempt.cut != null;
    }
    if (isStopping) {
      throw SqlState.CANCELLED.error("the operator begins again in slices");
    }
  }

  /** Does work that is neither stopped nor sliced. */
  <T> T without(Supplier<T> work) {
    boolean wasAllowed = isAllowed;
    isAllowed = false;
    try {
      return work.get();
    } finally {
      isAllowed = wasAllowed;
    }
  }

  /** A row that fails in a sample might never be reached. */
  private static Optional<Cut> judge(Attempt attempt, int gateways) {
    Run run = attempt.run;
    try {
      return new Slicer(run.statistics(), run.sizes().fewRows(), gateways).choose(attempt.input);
    } catch (IsochronException e) {
      run.context().checkCancelled();
      return Optional.empty();
    }
  }

  private static Parts collect(Run run, Operator operator, Cut cut) {
    List<Peer> peers = run.context().peers();
    int count = cut.slicesFor(1 + peers.size());
    List<Plan> plans =
        IntStream.range(0, count).mapToObj(i -> operator.head.apply(cut.slice(i, count))).toList();
    List<RowCursor> started = new ArrayList<>();
    ChunkStore store = new ChunkStore(run);
    try {
      for (Plan plan : plans.subList(0, count - 1)) {
        Plan bound = Portability.bind(plan, run.evaluators()::value, it -> deltaOf(it, run));
        Slice slice = new Slice(bound, operator.isPartial, run.zone().getId());
        started.add(peers.get(started.size()).start(slice));
      }
      Function<Plan, Spool> here = plan -> save(run.open(step(plan, operator.isPartial)), store);
      List<Spool> saved = new ArrayList<>(List.of(here.apply(plans.getLast())));
      for (int i = 0; i < started.size(); i++) {
        Spool rows = receive(run, peers.get(i), started.get(i), store);
        saved.add(rows != null ? rows : here.apply(plans.get(i)));
      }
      return Parts.light(count, (slice, task) -> saved.get(slice).drain(task))
          .onClose(store::close);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    } finally {
      started.forEach(RowCursor::close);
    }
  }

  private static long deltaOf(TableRef table, Run run) {
    return run.context().open(table, TableRead.arguments(table, run.evaluators())).last();
  }

  /**
   * Null if the peer has failed. The query meanwhile offers its turn among reports, which a slice
   * of that peer's own query may be waiting for.
   */
  private static @Nullable Spool receive(Run run, Peer peer, RowCursor rows, ChunkStore store) {
    run.resources().setIdle(true);
    try {
      return save(run.open(Step.serial("Slice on " + peer.name(), List.of(), _ -> rows)), store);
    } catch (IsochronException e) {
      run.checkCancelled();
      return null;
    } finally {
      run.resources().setIdle(false);
    }
  }

  private static Spool save(RowCursor rows, ChunkStore store) {
    Spool saved = new Spool();
    rows.drain(batch -> saved.add(batch, store));
    return saved;
  }

  /** The step that computes one slice. */
  static Step step(Plan plan, boolean isPartial) {
    return isPartial ? AggregateSteps.partial((Plan.Aggregate) plan) : Steps.of(plan);
  }
}
