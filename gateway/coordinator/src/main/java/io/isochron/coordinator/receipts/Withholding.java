package io.isochron.coordinator.receipts;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.LogicalTable;
import io.isochron.catalog.state.SaltTree;
import io.isochron.catalog.state.Salts;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.Tag;
import io.isochron.catalog.state.TagSeal;
import io.isochron.catalog.state.Withheld;
import io.isochron.core.batch.Batch;
import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Works out what the receipts must keep of the versions that an erasure is about to change. */
public final class Withholding {
  /** They must fit one entry of the catalog's log, and every node keeps them. */
  private static final int MOST_STUBS = 20_000;

  private Withholding() {}

  /**
   * Reads each sealed span of a table.
   *
   * @param erasure gives some versions of a generation as they will be: in the same order, but for
   *     those that go, and with NULL for each erased value
   */
  public static Withheld of(
      CatalogState state,
      LogicalTable table,
      BiFunction<Table, Batch, Batch> erasure,
      Evidence evidence,
      Effort effort) {
    Map<Integer, Table> generations = new HashMap<>();
    table.generations().forEach(it -> generations.put(it.id(), it));
    List<Runnable> walks = new ArrayList<>();
    List<Withheld.OfSpan> all = new ArrayList<>();
    AtomicInteger count = new AtomicInteger();
    for (Tag tag : state.tags().values()) {
      for (TagSeal.Span span : tag.seal() == null ? List.<TagSeal.Span>of() : tag.seal().spans()) {
        Table generation = generations.get(span.table());
        if (generation != null) {
          List<Salts.Stub> stubs = new ArrayList<>();
          all.add(new Withheld.OfSpan(tag.name(), span.table(), span.through(), stubs));
          Consumer<List<Salts.Stub>> sink =
              more -> {
                requireRoom(count.addAndGet(more.size()));
                stubs.addAll(more);
              };
          walks.add(() -> walk(span, generation, erasure, evidence, effort, sink));
        }
      }
    }
    effort.forEach(walks, Runnable::run);
    return new Withheld(all);
  }

  private static void walk(
      TagSeal.Span span,
      Table generation,
      BiFunction<Table, Batch, Batch> erasure,
      Evidence evidence,
      Effort effort,
      Consumer<List<Salts.Stub>> sink) {
    Long reach = span.reach(generation);
    if (reach != null) {
      SpanWalk walk =
          new SpanWalk(
              generation.schemaAt(span.through()),
              reach,
              span.through(),
              new SaltTree(span.after(), span.through(), span.salts()),
              span.salts().stubs());
      effort.drain(
          evidence.versions(generation, walk.scan(generation)),
          batch -> batch,
          batch -> sink.accept(walk.stubs(batch, erasure.apply(generation, batch))));
    }
  }

  private static void requireRoom(int stubs) {
    if (stubs > MOST_STUBS) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "one ERASE may change %,d sealed versions, counting each once for every receipt that has it; erase fewer rows at a time"
              .formatted(MOST_STUBS));
    }
  }
}
