package io.isochron.host.copy;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.DeltaGaps;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.RetryingTask;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.server.ServerEngine;
import io.isochron.engine.server.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells a server's own users which deltas its copies can answer. Only the catalog knows that: a
 * copy takes no note of a delta that leaves its shard alone.
 */
public final class ServerViews {
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Defining a view locks all its shards' tables, which applies need in order to add a column. */
  private static final int REST_A_UNIT_OF_WORK = 4;

  private static final Duration LONGEST_REST = Duration.ofSeconds(5);

  private final HostServices context;
  private final ServerEngine engine;
  private final Copies copies;

  private ServerViews(HostServices context, ServerEngine engine, Copies copies) {
    this.context = context;
    this.engine = engine;
    this.copies = copies;
  }

  public static void start(HostServices context, ServerEngine engine, Copies copies) {
    ServerViews views = new ServerViews(context, engine, copies);
    RetryingTask.repeat(
        context.scheduler(), "publishing the server's views", PAUSE, views::publish);
  }

  private void publish() {
    long began = context.scheduler().nanoTime();
    CatalogState state = context.catalog().state();
    List<Table> living =
        state.tables().values().stream().filter(it -> it.existsAt(state.lastDelta())).toList();
    Function<Table, String> names = names(living);
    engine.publish(
        living.stream()
            .filter(table -> table.shards().stream().anyMatch(context::isPlacedHere))
            .map(table -> viewOf(table, names.apply(table), state))
            .toList());
    long rest = REST_A_UNIT_OF_WORK * (context.scheduler().nanoTime() - began);
    context.scheduler().sleep(Duration.ofNanos(Math.min(rest, LONGEST_REST.toNanos())));
  }

  /** A name that the server takes for those of several tables is given to none of them. */
  private Function<Table, String> names(List<Table> living) {
    Map<String, Boolean> shared = new HashMap<>();
    living.forEach(it -> shared.merge(engine.nameAsRead(it.name()), false, (_, _) -> true));
    return it ->
        shared.getOrDefault(engine.nameAsRead(it.name()), false)
            ? "sys_table_" + it.id()
            : it.name();
  }

  private TableView viewOf(Table table, String name, CatalogState state) {
    long last = state.lastDelta();
    List<TableView.Part> parts = new ArrayList<>();
    for (int number = 0; number < table.shards().size(); number++) {
      Shard shard = table.shards().get(number);
      if (context.isPlacedHere(shard)) {
        try (CopyHandle handle = copies.tryAcquire(new CopyId(table.id(), number))) {
          if (handle == null) {
            return view(table, name, state, List.of(), List.of());
          }
          Copy copy = handle.copy();
          long applied = Math.min(copy.applied(), shard.lastChange());
          last = Math.min(last, reach(shard, applied));
          engine.partOf(copy, applied).ifPresent(parts::add);
        }
      }
    }
    long first = Math.max(table.createdAt(), table.history().oldestHot());
    return view(table, name, state, readable(state.gaps(), first, last), parts);
  }

  /** The last delta at which a copy is sure to have every change of its shard. */
  private static long reach(Shard shard, long applied) {
    if (applied < shard.released()) {
      return applied;
    }
    List<Change> missing = shard.between(applied, Long.MAX_VALUE);
    return missing.isEmpty() ? Long.MAX_VALUE : missing.getFirst().delta() - 1;
  }

  /** The ends of the ranges from first to last that no recovery has skipped. */
  static List<Long> readable(DeltaGaps skipped, long first, long last) {
    List<Long> ends = new ArrayList<>();
    long from = first;
    for (DeltaGaps.Gap gap : skipped.gaps()) {
      addRange(ends, from, Math.min(last, gap.confirmed()));
      from = Math.max(from, gap.next());
    }
    addRange(ends, from, last);
    return ends;
  }

  private static void addRange(List<Long> ends, long first, long last) {
    if (first <= last) {
      ends.addAll(List.of(first, last + 1));
    }
  }

  private static TableView view(
      Table table, String name, CatalogState state, List<Long> deltas, List<TableView.Part> parts) {
    return new TableView(
        table.id(), name, table.schema(), table.backfillsAt(state.lastDelta()), deltas, parts);
  }
}
