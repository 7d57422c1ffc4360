package io.isochron.host.summary;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.View;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.DataType;
import io.isochron.engine.fragment.Fragments;
import io.isochron.engine.fragment.Summarizer;
import io.isochron.nodeapi.Route;
import io.isochron.nodeapi.SummaryCalls;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The materialized views that this node has been asked for. While there are any, it follows their
 * copies. So no commit or apply waits for a view, and a node without one does nothing. Thread-safe.
 */
final class KeptViews {
  private static final int MOST_VIEWS = 1024;
  private static final int MOST_DEFINITION_BYTES = 64 << 10;

  /** How long an unread view stays, where this node or this definition is not its usual one. */
  private static final Duration IDLE = Duration.ofMinutes(10);

  /** Between two rounds: so many times the last, within limits. */
  private static final int REST_A_UNIT_OF_WORK = 8;

  private static final Duration SHORTEST_REST = Duration.ofMillis(50);
  private static final Duration LONGEST_REST = Duration.ofMillis(500);

  /** A table that has not changed is looked at this often, for copies that came or went. */
  private static final Duration QUIET_VISITS = Duration.ofSeconds(2);

  private record Key(int table, ByteBuffer definition) {}

  /** Its fields are guarded by the enclosing object. */
  private static final class Use {
    final Key key;
    final String name;
    final KeptView view;
    long readAt;
    long readDelta;
    boolean wasDefined;

    // Used only by the follower: the table's last delta if all copies had it, and when that was.
    long levelAt;
    long visitedAt;

    Use(Key key, String name, KeptView view) {
      this.key = key;
      this.name = name;
      this.view = view;
    }
  }

  private final SummaryServices services;
  private final Fragments fragments;
  private final RetryingTask following;

  /** The least recently read first. */
  private final LinkedHashMap<Key, Use> uses = new LinkedHashMap<>(16, 0.75f, true);

  KeptViews(SummaryServices services, Fragments fragments) {
    this.services = services;
    this.fragments = fragments;
    following = new RetryingTask(services.scheduler(), "keeping materialized views", this::follow);
  }

  /** The view that a read asks for, which is kept from now on; null if it is too long for that. */
  synchronized @Nullable KeptView forRead(SummaryCalls.Read read) {
    SummaryCalls.Definition definition = read.definition();
    byte[] bytes = Codec.of(SummaryCalls.Definition.class).encode(definition);
    if (bytes.length > MOST_DEFINITION_BYTES) {
      return null;
    }
    Key key = new Key(read.target().table(), ByteBuffer.wrap(bytes));
    Use use = uses.get(key);
    if (use == null) {
      Summarizer summarizer = fragments.summarizer(definition.program().bytes());
      use =
          new Use(
              key, definition.view(), new KeptView(services, key.table, definition, summarizer));
      if (uses.size() == MOST_VIEWS) {
        drop(uses.firstEntry().getValue());
      }
      uses.put(key, use);
      following.wake();
    }
    use.readAt = services.scheduler().nanoTime();
    use.readDelta = Math.max(use.readDelta, read.target().delta());
    return use.view;
  }

  /** For each view of a table that has wrong summaries, their shards. */
  Map<String, List<Integer>> verify(SummaryCalls.Target target, Runnable check) {
    all().stream()
        .filter(use -> use.key.table == target.table())
        .forEach(use -> use.view.requireApplied(target));
    Map<String, List<Integer>> wrong = new TreeMap<>();
    for (Use use : all()) {
      if (use.key.table == target.table() && suits(use, target.delta())) {
        List<Integer> shards = use.view.verify(target, check);
        if (!shards.isEmpty()) {
          wrong.put(use.name, shards);
        }
      }
    }
    return wrong;
  }

  private synchronized List<Use> all() {
    return List.copyOf(uses.values());
  }

  /** Whether a definition can read the rows of a delta. An enum may have other labels there. */
  private synchronized boolean suits(Use use, long delta) {
    Table table = services.catalog().state().tables().get(use.key.table);
    if (table == null) {
      return false;
    }
    Table.Columns known = table.columnsAt(use.readDelta);
    Table.Columns other = table.columnsAt(delta);
    if (known.since() == other.since()) {
      return true;
    }
    Map<Integer, DataType> types =
        known.schema().columns().stream().collect(Collectors.toMap(Column::id, Column::type));
    return other.schema().columns().stream()
        .allMatch(it -> it.type().equals(types.getOrDefault(it.id(), it.type())));
  }

  private synchronized boolean suitsFrom(Use use, long delta) {
    return delta <= use.readDelta || suits(use, delta);
  }

  private void follow() {
    Scheduler scheduler = services.scheduler();
    for (long spent = 0; !all().isEmpty(); ) {
      scheduler.sleep(
          Duration.ofNanos(
              Math.clamp(
                  REST_A_UNIT_OF_WORK * spent, SHORTEST_REST.toNanos(), LONGEST_REST.toNanos())));
      long began = scheduler.nanoTime();
      Set<Map.Entry<Integer, String>> met = new HashSet<>();
      for (Use use : all().reversed()) {
        visit(use, met.add(Map.entry(use.key.table, use.name)));
      }
      spent = scheduler.nanoTime() - began;
    }
  }

  /** Only the engine that is asked first follows. Any other catches up when it is asked. */
  private void visit(Use use, boolean isLastRead) {
    CatalogState state = services.catalog().state();
    Table table = state.tables().get(use.key.table);
    String self = services.catalog().boot().node();
    Node node = state.nodes().get(self);
    boolean isAskedFirst =
        table != null
            && node != null
            && node.role().equals(Route.firstEngine(table, Route.FOR_SCANS));
    if (!isStillWanted(use, state, isAskedFirst && isLastRead) || table == null) {
      return;
    }
    long now = services.scheduler().nanoTime();
    if (table.lastDelta() == use.levelAt && now - use.visitedAt < QUIET_VISITS.toNanos()) {
      return;
    }
    use.visitedAt = now;
    List<Integer> placed =
        IntStream.range(0, table.shards().size())
            .filter(shard -> table.shards().get(shard).holders().contains(self))
            .boxed()
            .toList();
    use.view.keepOnly(new HashSet<>(placed));
    boolean moreComes =
        isAskedFirst
            && isDefined(use, state)
            && use.view.follow(
                table, placed, delta -> suitsFrom(use, delta), () -> requireDefined(use));
    use.levelAt = moreComes ? 0 : table.lastDelta();
  }

  /** A view is first read before its definition commits. */
  private synchronized boolean isStillWanted(Use use, CatalogState state, boolean isUsual) {
    boolean defined = isDefined(use, state);
    boolean idle = services.scheduler().nanoTime() - use.readAt > IDLE.toNanos();
    boolean wanted =
        defined ? isUsual || !idle : !use.wasDefined && !idle && !state.isPurged(use.key.table);
    use.wasDefined |= defined;
    if (!wanted) {
      drop(use);
    }
    return wanted;
  }

  private void requireDefined(Use use) {
    if (!isDefined(use, services.catalog().state())) {
      throw SqlState.UNAVAILABLE.error("the view has been dropped");
    }
  }

  private static boolean isDefined(Use use, CatalogState state) {
    View view = state.views().get(use.name);
    return view != null && view.summarizes(use.key.table);
  }

  private void drop(Use use) {
    uses.remove(use.key, use);
    use.view.close();
  }
}
