package io.isochron.gateway.change;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.isochron.catalog.state.Patch;
import io.isochron.catalog.state.Table;
import io.isochron.coordinator.write.ChangeStream;
import io.isochron.coordinator.write.PatchStream;
import io.isochron.core.batch.Batch;
import io.isochron.core.batch.ByShard;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.KeySort;
import io.isochron.core.batch.Sharding;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.run.MemoryBudget.Need;
import io.isochron.core.run.Scheduler;
import io.isochron.gateway.read.TableAccess;
import io.isochron.gateway.session.Cancellation;
import io.isochron.gateway.session.Overlay;
import io.isochron.gateway.session.SessionState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Makes whole rows of any number of changes that name only some columns. It gathers them, and while
 * more arrive has each shard's copy give the other columns of its keys. One thread at a time.
 */
final class PatchWriter {
  private static final long LEAST_BYTES = 4 << 20;

  /**
   * While the copies are busy it gathers up to this much, so that more keys share each page that
   * they read.
   */
  private static final long MOST_BYTES = 64 << 20;

  private static final int SHARDS_AT_ONCE = 16;

  /** Some changes, put in order of shard while they are still in the cache. */
  private record Part(Batch changes, ByShard byShard, ChangeLayout.Locator locator) {
    static Part of(Batch changes, Sharding sharding, ChangeLayout.Locator locator) {
      ByShard byShard = ByShard.of(changes.keys(), sharding);
      return new Part(changes.select(byShard.rows(), 0, changes.rows()), byShard, locator);
    }

    int rowsOf(int shard) {
      return byShard.end(shard) - byShard.start(shard);
    }
  }

  /** One shard's changes from all the parts, in the order of their keys. */
  private record Sorted(Batch changes, ChangeLayout.Locator locator) {
    static Sorted of(List<Part> parts, int shard) {
      int rows = parts.stream().mapToInt(part -> part.rowsOf(shard)).sum();
      Batch first = parts.getFirst().changes;
      Vector[] columns = new Vector[first.ids().length];
      for (int i = 0; i < columns.length; i++) {
        columns[i] = first.vectors()[i].emptyLike(rows);
        for (Part part : parts) {
          columns[i].appendRange(
              part.changes.vectors()[i], part.byShard.start(shard), part.byShard.end(shard));
        }
      }
      Batch collected = new Batch(rows, first.ids(), columns);
      int[] order = KeySort.order(collected.keys());
      return new Sorted(
          collected.select(order, 0, rows),
          (error, row, column) -> {
            int part = 0;
            int place = order[row];
            while (place >= parts.get(part).rowsOf(shard)) {
              place -= parts.get(part++).rowsOf(shard);
            }
            ByShard byShard = parts.get(part).byShard;
            return parts
                .get(part)
                .locator
                .locate(error, byShard.rows()[byShard.start(shard) + place], column);
          });
    }
  }

  private final SessionState session;
  private final Cancellation cancellation;
  private final TableAccess committed;
  private final ChangeLayout layout;
  private final PatchStream stream;
  private final CommittedRows stored;
  private final Overlay.Layer layer;
  private final Hold memory;

  /** Is shown the whole rows, if they are final. */
  private final BiConsumer<Batch, ChangeLayout.Locator> watch;

  /** Whether no earlier change of the write can have made a row that the committed table lacks. */
  private final boolean isFirst;

  /**
   * Whether each row stands by itself. A key that comes twice has had its defaults computed twice,
   * and a chunk keeps only the later row. No such statement has deletes.
   */
  private final boolean areFinal;

  private List<CompletableFuture<Part>> gathered = new ArrayList<>();
  private long gatheredBytes;
  private long fillingBytes;
  private CompletableFuture<Done> filling = completedFuture(Done.DONE);

  PatchWriter(
      SessionState session,
      TableAccess committed,
      ChangeLayout layout,
      ChangeStream statement,
      Overlay.Layer layer,
      BiConsumer<Batch, ChangeLayout.Locator> watch) {
    this.watch = watch;
    this.layer = layer;
    this.session = session;
    this.committed = committed;
    this.layout = layout;
    Table table = committed.table();
    cancellation = session.cancellation();
    stored = new CommittedRows(committed);
    isFirst = !session.transaction().overlay().mayHaveChanged(table.id());
    areFinal = isFirst && !table.schema().defaults().isEmpty();

    stream =
        statement.patch(
            new Patch(
                table.id(),
                areFinal ? List.of() : IntStream.of(layout.omittedIds()).boxed().toList()));
    if (!statement.notePatch(layout.asFilled()) && areFinal) {
      session.transaction().dependsOnRowsOf(table.id());
    }
    memory = session.memory().hold("changes of only some columns");
  }

  void add(Batch changes, ChangeLayout.Locator locator) {
    gathered.add(
        scheduler()
            .compute(
                Scheduler.Pool.WRITE,
                () -> Part.of(changes, committed.table().sharding(), locator)));
    gatheredBytes += changes.byteSize();
    // A locator keeps about as much again.
    if (gatheredBytes >= (filling.isDone() ? LEAST_BYTES : MOST_BYTES)
        || !memory.trySet(3 * (gatheredBytes + fillingBytes), Need.SPARE)) {
      flush();
    }
  }

  /** Returns once the stream has every row. */
  void finish() {
    flush();
    cancellation.await(filling);
  }

  /** As {@link PatchStream#cut}. */
  void cut() {
    finish();
    stream.cut();
  }

  void close() {
    memory.close();
  }

  private void flush() {
    cancellation.await(filling);
    List<CompletableFuture<Part>> parts = gathered;
    gathered = new ArrayList<>();
    fillingBytes = gatheredBytes;
    gatheredBytes = 0;
    if (!parts.isEmpty()) {
      filling =
          scheduler()
              .spawn(Futures.asSupplier(() -> fill(parts.stream().map(Futures::join).toList())));
    }
  }

  private Scheduler scheduler() {
    return session.cluster().scheduler();
  }

  private <T> T compute(Supplier<T> work) {
    return scheduler().call(Scheduler.Pool.WRITE, work);
  }

  private void fill(List<Part> parts) {
    List<Integer> shards =
        IntStream.range(0, committed.table().shardCount())
            .filter(shard -> parts.stream().anyMatch(part -> part.rowsOf(shard) > 0))
            .boxed()
            .toList();
    Futures.inParallel(
        scheduler(),
        shards,
        SHARDS_AT_ONCE,
        shard -> {
          Sorted sorted = compute(() -> Sorted.of(parts, shard));
          layout.inPieces(
              sorted.changes, sorted.locator, (piece, within) -> fill(shard, piece, within));
        });
  }

  /**
   * Goes through a shard's changes in the order of their keys, as far at a time as a copy answers.
   */
  private void fill(int shard, Batch changes, ChangeLayout.Locator locator) {
    int[] upserts = ChangeLayout.upserts(changes);
    Batch keys = changes.project(ColumnIds.KEY);
    for (int done = 0, answered = 0, asked = upserts.length; done < changes.rows(); ) {
      cancellation.check();
      Batch replaced =
          stored.read(
              shard,
              keys.select(upserts, answered, Math.min(upserts.length, answered + asked)),
              layout.omittedIds());
      answered += replaced.rows();
      asked = 2 * replaced.rows();
      int from = done;
      done = answered < upserts.length ? upserts[answered] : changes.rows();
      ChangeLayout.Locator within = locator.from(from);
      int to = done;
      Batch computed = layout.computeDefaults(replaced);
      Batch whole = compute(() -> layout.fill(changes.slice(from, to), replaced, computed, within));
      if (isFirst) {
        layout.requireOmitted(whole, within);
        watch.accept(whole, within);
      }
      stream.add(whole);
      if (areFinal) {
        layer.add(whole);
      } else {
        layer.addPatch(whole, layout::over);
      }
    }
  }
}
