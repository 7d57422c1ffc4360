package io.isochron.engine.columns;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.KeyMerge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Merges a copy's runs, and moves ended versions to history. A merge claims its inputs, so an apply
 * can merge small runs while the background rewrites large ones.
 */
final class Upkeep<P extends Piece> {

  /** An apply that finds this many pieces or history runs merges some first. */
  private static final int MOST_RUNS = MergePolicy.CROWD + 8;

  /** A history run is rewritten once about one part in this many lies below the floor. */
  private static final int EXPIRED_SHARE = 4;

  private final RunStore store;
  private final Layout<P> layout;
  private final RunSet<P> shelf;

  /** Guarded by this. */
  private final List<Run> claimed = new ArrayList<>();

  Upkeep(RunStore store, Layout<P> layout, RunSet<P> shelf) {
    this.store = store;
    this.layout = layout;
    this.shelf = shelf;
  }

  /** Does one merge, or else builds one locator, if any is due. */
  boolean step() {
    return mergeCurrent(layout::overdue)
        || mergeHistory(Upkeep::expired)
        || mergeCurrent(this::alikeCurrent)
        || mergeHistory(this::alikeHistory)
        || locate();
  }

  private boolean locate() {
    return merge(
        contents ->
            runs(contents.current()).stream()
                .filter(run -> isFree(run) && store.wantsLocator(run))
                .limit(1)
                .toList(),
        run -> run,
        (_, chosen) -> store.locate(chosen.getFirst()));
  }

  /** Bounds the open files and the cost of reads when the background does not keep up. */
  void makeRoom() {
    boolean merged = true;
    while (merged) {
      Contents<P> contents = shelf.peek();
      merged =
          contents.current().size() >= MOST_RUNS && mergeCurrent(this::alikeCurrent)
              || contents.history().size() >= MOST_RUNS && mergeHistory(this::alikeHistory);
    }
  }

  /** Merges the newest runs that are in memory, so that a checkpoint writes few files. */
  void gatherSmall() {
    mergeCurrent(pieces -> newestInMemory(pieces, Piece::run));
    mergeHistory(contents -> newestInMemory(contents.history(), run -> run));
  }

  /** Stores ordered versions that may have ended, in place of some pieces. */
  void replace(List<P> inputs, BatchCursor versions, Contents<P> basis) {
    List<Run> written =
        store.write(versions, List.of(Versions::current, it -> Versions.ended(it, basis.floor())));
    Run current = written.getFirst();
    Run history = written.getLast();
    List<Run> inputRuns = runs(inputs);
    shelf.publish(
        written,
        now -> {
          int from = inputs.isEmpty() ? 0 : runs(now.current()).indexOf(inputRuns.getFirst());
          List<P> pieces = new ArrayList<>(now.current());
          List<P> replaced = pieces.subList(from, from + inputs.size());
          P merged = layout.catchUp(layout.piece(current), replaced, basis.applied());
          replaced.clear();
          if (current.rows() > 0) {
            pieces.add(from, merged);
          }
          List<Run> ended = spliced(now.history(), now.history().size(), 0, history);
          return new Contents<>(now.applied(), now.floor(), List.copyOf(pieces), ended);
        });
  }

  private boolean mergeCurrent(UnaryOperator<List<P>> choice) {
    return merge(
        contents -> choice.apply(contents.current()),
        Piece::run,
        (basis, inputs) -> {
          boolean oldest = inputs.getFirst().equals(basis.current().getFirst());
          replace(inputs, layout.merge(inputs, basis.everythingIn(runs(inputs)), oldest), basis);
        });
  }

  private boolean mergeHistory(Function<Contents<P>, List<Run>> choice) {
    return merge(
        choice,
        run -> run,
        (basis, inputs) -> {
          BatchCursor versions =
              KeyMerge.versions(
                  History.scan(inputs, basis.everythingIn(inputs), HeldBytes.UNCOUNTED));
          List<Run> written = store.write(versions, List.of(Picked::all));
          shelf.publish(
              written,
              now -> {
                int from = now.history().indexOf(inputs.getFirst());
                List<Run> ended = spliced(now.history(), from, inputs.size(), written.getFirst());
                return new Contents<>(now.applied(), now.floor(), now.current(), ended);
              });
        });
  }

  private <T> boolean merge(
      Function<Contents<P>, List<T>> choice,
      Function<T, Run> runOf,
      BiConsumer<Contents<P>, List<T>> merge) {
    RunSet.Pinned<P> loan;
    List<T> inputs;
    List<Run> runs;
    synchronized (this) {
      loan = shelf.borrow();
      List<T> chosen = choice.apply(loan.contents());
      inputs = chosen.stream().map(runOf).allMatch(this::isFree) ? chosen : List.of();
      runs = inputs.stream().map(runOf).toList();
      claimed.addAll(runs);
    }
    try (loan) {
      if (!inputs.isEmpty()) {
        store
            .mergeRoom()
            .admit(runs, count -> merge.accept(loan.contents(), inputs.subList(0, count)));
      }
      return !inputs.isEmpty();
    } finally {
      synchronized (this) {
        claimed.removeAll(runs);
      }
    }
  }

  private boolean isFree(Run run) {
    return !claimed.contains(run);
  }

  private List<P> alikeCurrent(List<P> pieces) {
    return store.policy().choose(pieces, Piece::weight, it -> isFree(it.run()));
  }

  private List<Run> alikeHistory(Contents<P> contents) {
    return store.policy().choose(contents.history(), Run::rows, this::isFree);
  }

  /** Waits for a fair share, or a floor that creeps up would rewrite a large run at every step. */
  private static List<Run> expired(Contents<?> contents) {
    for (Run run : contents.history()) {
      MinMax ends = run.sysTo();
      if (contents.floor() - ends.min() >= (ends.max() - ends.min()) / EXPIRED_SHARE) {
        return List.of(run);
      }
    }
    return List.of();
  }

  private static <T> List<T> newestInMemory(List<T> all, Function<T, Run> runOf) {
    long count = all.reversed().stream().takeWhile(it -> runOf.apply(it).number() == 0).count();
    return count < 2 ? List.of() : all.subList(all.size() - (int) count, all.size());
  }

  private static List<Run> runs(List<? extends Piece> pieces) {
    return pieces.stream().map(Piece::run).toList();
  }

  private static List<Run> spliced(List<Run> runs, int from, int count, Run replacement) {
    List<Run> result = new ArrayList<>(runs);
    result.subList(from, from + count).clear();
    if (replacement.rows() > 0) {
      result.add(from, replacement);
    }
    return List.copyOf(result);
  }
}
