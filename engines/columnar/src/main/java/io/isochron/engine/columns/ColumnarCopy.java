package io.isochron.engine.columns;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeyMerge;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.DeltaGroup;
import io.isochron.engine.Scan;
import io.isochron.engine.files.FileSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A copy as current pieces in some layout, and history runs. */
final class ColumnarCopy<P extends Piece> implements Copy {
  private final FileSet<Manifest> files;
  private final RunStore store;
  private final Layout<P> layout;
  private final RunSet<P> shelf;
  private final Upkeep<P> upkeep;
  private volatile Manifest saved;

  /** Opens the files that {@code start} names. */
  ColumnarCopy(FileSet<Manifest> files, RunStore store, Layout<P> layout, Manifest start) {
    this.files = files;
    this.store = store;
    this.layout = layout;
    saved = files.found().orElse(Manifest.EMPTY);
    shelf = new RunSet<>(store, load(start));
    upkeep = new Upkeep<>(store, layout, shelf);
  }

  private Contents<P> load(Manifest manifest) {
    List<Run> current = new ArrayList<>();
    List<Run> history = new ArrayList<>();
    try {
      manifest.current().forEach(number -> current.add(store.open(number)));
      manifest.history().forEach(number -> history.add(store.open(number)));
      List<P> pieces = layout.load(current, manifest.sideFiles());
      return new Contents<>(manifest.applied(), manifest.floor(), pieces, List.copyOf(history));
    } catch (RuntimeException e) {
      current.forEach(Run::release);
      history.forEach(Run::release);
      throw e;
    }
  }

  /** Fills a copy that has no rows yet, and writes its first manifest. */
  void restore(BatchCursor versions) {
    upkeep.replace(List.of(), versions, shelf.peek());
    shelf.keepingFiles(contents -> save(contents, true));
  }

  @Override
  public long applied() {
    return shelf.peek().applied();
  }

  @Override
  public long durable() {
    return saved.applied();
  }

  @Override
  public long historyFloor() {
    return shelf.peek().floor();
  }

  @Override
  public void apply(long delta, Schema schema, BatchCursor changes) {
    invariant(delta > applied(), "deltas are applied in order");
    apply(delta, pieces -> layout.apply(delta, pieces), changes, null);
  }

  @Override
  public void applyAll(Schema schema, List<Delta> deltas) {
    DeltaGroup group = DeltaGroup.of(deltas);
    invariant(group.first() > applied(), "deltas are applied in order");
    apply(
        group.last(),
        pieces -> layout.apply(group, pieces),
        BatchCursor.of(List.of(group.lastChanges())),
        group.ended().rows() > 0 ? group.ended() : null);
  }

  private void apply(
      long delta,
      Function<List<P>, Layout.Apply<P>> begin,
      BatchCursor changes,
      @Nullable Batch ended) {
    upkeep.makeRoom();
    try (RunSet.Pinned<P> loan = shelf.borrow()) {
      Layout.Apply<P> apply = begin.apply(loan.contents().current());
      List<Run> written =
          store.write(
              changes,
              ended == null
                  ? List.of(apply::accept)
                  : List.of(apply::accept, _ -> Picked.all(ended)));
      shelf.publish(
          written,
          now -> {
            List<P> pieces = new ArrayList<>(apply.finish(now.current()));
            if (written.getFirst().rows() > 0) {
              pieces.add(layout.piece(written.getFirst()));
            }
            List<Run> history =
                Stream.concat(now.history().stream(), written.stream().skip(1)).toList();
            return new Contents<>(delta, now.floor(), List.copyOf(pieces), history);
          });
    }
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys) {
    return answer(new Lookup(delta, keys, Run::ids));
  }

  @Override
  public List<StoredRow> lookup(long delta, BytesVector keys, int[] columns) {
    int[] wanted = ColumnIds.union(columns, ColumnIds.SYS_FROM);
    return answer(new Lookup(delta, keys, _ -> wanted));
  }

  private List<StoredRow> answer(Lookup lookup) {
    try (RunSet.Pinned<P> loan = shelf.borrow()) {
      layout.lookup(loan.contents().current(), lookup);
      History.lookup(loan.contents().history(), lookup);
    }
    return lookup.answers();
  }

  @Override
  public BatchCursor scan(Scan scan) {
    return scan(scan, HeldBytes.UNCOUNTED);
  }

  @Override
  public BatchCursor scan(Scan scan, LongConsumer memory) {
    Scan sortable = scan.ordered() ? withSortColumns(scan) : scan;
    RunSet.Pinned<P> loan = shelf.borrow();
    List<BatchCursor> cursors =
        new ArrayList<>(History.scan(loan.contents().history(), sortable, memory));
    cursors.addAll(
        layout.scan(loan.contents().current(), sortable, loan.contents().applied(), memory));
    BatchCursor rows =
        scan.ordered()
            ? KeyMerge.versions(cursors).map(batch -> batch.project(scan.columns()))
            : inTurn(new ArrayDeque<>(cursors));
    AtomicBoolean open = new AtomicBoolean(true);
    return rows.onClose(
        () -> {
          if (open.getAndSet(false)) {
            loan.close();
          }
        });
  }

  private static Scan withSortColumns(Scan scan) {
    return scan.withColumns(ColumnIds.union(scan.columns(), ColumnIds.SYS_FROM, ColumnIds.KEY));
  }

  private static BatchCursor inTurn(Deque<BatchCursor> cursors) {
    return () -> {
      for (; !cursors.isEmpty(); cursors.removeFirst()) {
        Batch batch = cursors.getFirst().next();
        if (batch != null) {
          return batch;
        }
      }
      return null;
    };
  }

  @Override
  public void checkpoint() {
    upkeep.gatherSmall();
    shelf.keepingFiles(contents -> save(contents, false));
  }

  /** Writes whatever is only in memory, and commits it all unless that would change nothing. */
  private void save(Contents<P> contents, boolean evenIfSame) {
    List<Long> current =
        contents.current().stream().map(piece -> store.persist(piece.run())).toList();
    List<Long> history = contents.history().stream().map(store::persist).toList();
    layout.save(
        contents.current(),
        contents.applied(),
        saved.sideFiles(),
        sideFiles -> {
          Manifest next =
              new Manifest(contents.applied(), contents.floor(), current, history, sideFiles);
          if (evenIfSame || !next.equals(saved)) {
            commit(next);
          }
        });
  }

  private void commit(Manifest next) {
    Manifest earlier = saved;
    try {
      files.commit(next, next.files());
    } catch (IsochronException e) {
      retireSideFiles(next, earlier);
      throw e;
    }
    saved = next;
    retireSideFiles(earlier, next);
  }

  private void retireSideFiles(Manifest from, Manifest kept) {
    from.sideFiles().stream()
        .filter(file -> !kept.sideFiles().contains(file))
        .forEach(file -> files.retire(file.number()));
  }

  @Override
  public boolean maintain() {
    return upkeep.step();
  }

  @Override
  public void dropHistory(long floor) {
    shelf.publish(
        List.of(),
        now ->
            new Contents<>(
                now.applied(), Math.max(floor, now.floor()), now.current(), now.history()));
  }

  @Override
  public void addHistory(long floor, BatchCursor ended, Consumer<Runnable> asUpkeep) {
    List<Run> written = store.write(ended, List.of(Picked::all));
    Stream<Run> added = written.stream().filter(run -> run.rows() > 0);
    asUpkeep.accept(
        () ->
            shelf.publish(
                written,
                now ->
                    new Contents<>(
                        now.applied(),
                        floor,
                        now.current(),
                        Stream.concat(added, now.history().stream()).toList())));
  }

  @Override
  public List<Extent> extents() {
    return shelf.peek().runs().stream()
        .flatMap(run -> run.chunks().stream())
        .map(chunk -> new Extent(chunk.firstKey(), chunk.rows()))
        .toList();
  }

  @Override
  public void verify() {
    files.verify();
    List<Long> verified = saved.files();
    try (RunSet.Pinned<P> loan = shelf.borrow()) {
      for (Run run : loan.contents().runs()) {
        for (int i = 0; i < run.chunks().size() && !verified.contains(run.number()); i++) {
          run.chunk(i).read(run.ids());
        }
      }
    }
  }

  @Override
  public void close() {
    shelf.close();
  }
}
