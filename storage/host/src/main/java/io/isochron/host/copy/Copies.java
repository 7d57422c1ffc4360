package io.isochron.host.copy;

import io.isochron.catalog.Catalog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Change;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.Signal;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies on this node. It follows the catalog, and wakes those that an entry concerns. */
public final class Copies {
  /** Reading back files takes at most one part in this many of one thread's time. */
  private static final int VERIFY_DUTY = 20;

  /** The pauses of one round add up to no more than so many, however many the copies are. */
  private static final int VERIFY_PAUSES = 60;

  /** While the redo log has room, a round of checkpoints takes this many checkpoint delays... */
  private static final int REDO_ROUND = 300;

  /** ...but with few copies to visit, each gets no more than one part in this many of that. */
  private static final int LEAST_REDO_TURNS = 120;

  private final HostServices context;
  private final ConcurrentNavigableMap<CopyId, ApplyLoop> followers = new ConcurrentSkipListMap<>();
  private final Signal advanced = new Signal();

  public Copies(HostServices context, Duration verifyPause) {
    this.context = context;
    context.engine().stored().forEach(this::wake);
    context.scheduler().start(this::followCatalog);
    context.scheduler().start(() -> verifyInTurn(verifyPause));
    RetryingTask.repeat(
        context.scheduler(), "trimming the redo log", context.checkpointDelay(), this::trimRedo);
  }

  /** A copy to read from, until the handle is closed. Refuses if it is not serving. */
  public CopyHandle acquire(CopyId id) {
    ApplyLoop follower = followers.get(id);
    if (follower == null) {
      throw SqlState.UNAVAILABLE.error("it keeps no such copy");
    }
    return follower.slot.acquire();
  }

  /** The same, or null if it is not serving. */
  public @Nullable CopyHandle tryAcquire(CopyId id) {
    ApplyLoop follower = followers.get(id);
    return follower == null ? null : follower.slot.tryAcquire();
  }

  /** Whether a copy has yet to be {@linkplain Completion completed}. */
  public boolean isProvisional(CopyId id) {
    return context.rebuilds().isProvisional(id);
  }

  /** Fences a copy that others contradict, with all that it has applied in files that are kept. */
  public void dispute(CopyId id, String reason) {
    try (CopyHandle handle = acquire(id)) {
      Optional.ofNullable(followers.get(id)).ifPresent(follower -> follower.upkeep.checkpoint());
      context.rebuilds().dispute(id);
      handle.fence(reason);
    }
  }

  public Map<CopyId, HealthCalls.CopyReport> report() {
    Map<CopyId, HealthCalls.CopyReport> reports = new LinkedHashMap<>();
    followers.forEach((id, follower) -> reports.put(id, follower.report()));
    return reports;
  }

  /** What keeps copies from applying as fast as the machine can, if anything does. */
  public Optional<String> holdUp() {
    return followers.values().stream()
        .flatMap(loop -> loop.holdUp().stream())
        .findFirst()
        .or(context.throttle()::holdUp);
  }

  public Map<CopyId, Long> sizes() {
    return context.scheduler().call(Scheduler.Pool.SYNC, context.engine()::sizes);
  }

  /**
   * Waits until those of some copies that are placed here can answer at a delta without the stage.
   */
  public boolean awaitApplied(Stream<CopyId> ids, long delta, Deadline deadline) {
    if (!ids.allMatch(
        id -> hasApplied(id, delta) || advanced.await(() -> hasApplied(id, delta), deadline))) {
      return false;
    }
    context.followed().confirm(delta);
    return true;
  }

  /** Waits until any of some copies can, and gives all that can. One that has left is not given. */
  public List<CopyId> awaitAny(List<CopyId> ids, long delta, Deadline deadline) {
    Predicate<CopyId> has = id -> hasApplied(id, delta) && context.tableIfPlacedHere(id) != null;
    advanced.await(() -> ids.stream().anyMatch(has), deadline);
    List<CopyId> applied = ids.stream().filter(has).toList();
    context.followed().confirm(delta);
    return applied;
  }

  /** The same, out of turn, for just the serving copies that lack only small changes. */
  public void applySmallChanges(long delta, Deadline deadline) {
    List<CopyId> resting =
        followers.keySet().stream().filter(id -> lacksLittle(id, delta)).toList();
    resting.forEach(id -> Optional.ofNullable(followers.get(id)).ifPresent(ApplyLoop::wake));
    resting.forEach(id -> advanced.await(() -> hasApplied(id, delta), deadline));
  }

  private boolean lacksLittle(CopyId id, long delta) {
    Table table = context.tableIfPlacedHere(id);
    ApplyLoop follower = followers.get(id);
    if (table == null || follower == null) {
      return false;
    }
    HealthCalls.CopyReport now = follower.slot.report();
    List<Change> missing = table.shards().get(id.shard()).between(now.applied(), delta);
    return now.condition() == HealthCalls.Condition.SERVING
        && !missing.isEmpty()
        && missing.getFirst().previous() == now.applied()
        && missing.stream().allMatch(Change::isSmall);
  }

  /** The same for one copy. */
  public boolean awaitApplied(CopyId id, long delta, Deadline deadline) {
    if (!hasApplied(id, delta)) {
      Optional.ofNullable(followers.get(id)).ifPresent(ApplyLoop::wake);
    }
    return advanced.await(() -> hasApplied(id, delta), deadline);
  }

  /** How many serving copies of a table have yet to build one of its indexes. */
  public int lackingIndexes(Table table) {
    int lacking = 0;
    for (ApplyLoop follower :
        followers.subMap(new CopyId(table.id(), 0), new CopyId(table.id() + 1, 0)).values()) {
      try (CopyHandle handle = follower.slot.tryAcquire()) {
        if (handle != null && !table.indexKeys().stream().allMatch(handle.copy()::hasIndex)) {
          lacking++;
        }
      }
    }
    return lacking;
  }

  private boolean hasApplied(CopyId id, long delta) {
    Table table = context.tableIfPlacedHere(id);
    ApplyLoop follower = followers.get(id);
    long applied = follower == null ? 0 : follower.slot.report().applied();
    return table == null || applied >= table.shards().get(id.shard()).neededFor(delta);
  }

  private void followCatalog() {
    Catalog catalog = context.catalog();
    Map<Integer, Table> seen = Map.of();
    while (true) {
      CatalogState state = catalog.state();
      for (Table table : state.tables().values()) {
        Table before = seen.get(table.id());
        if (before != null && before.history().keptHot() != table.history().keptHot()) {
          context.deletions().want(state.index()); // In time for the copies' next checkpoint.
        }
        wakeChanged(before, table);
      }
      for (int table : seen.keySet()) {
        if (!state.tables().containsKey(table)) {
          followers
              .subMap(new CopyId(table, 0), new CopyId(table + 1, 0))
              .keySet()
              .forEach(this::wake);
        }
      }
      seen = state.tables();
      catalog
          .changed()
          .await(
              () -> catalog.state().index() != state.index(),
              context.scheduler().deadline(Duration.ofHours(1)));
    }
  }

  @SuppressWarnings("ReferenceEquality") // What an entry leaves alone stays the same object.
  private void wakeChanged(@Nullable Table before, Table table) {
    for (int number = 0; before != table && number < table.shardCount(); number++) {
      CopyId id = new CopyId(table.id(), number);
      Shard shard = table.shards().get(number);
      if (before != null && before.droppable(number) != table.droppable(number)) {
        Optional.ofNullable(followers.get(id)).ifPresent(follower -> follower.upkeep.soon());
      }
      if (before != null && !before.indexes().equals(table.indexes())) {
        Optional.ofNullable(followers.get(id)).ifPresent(follower -> follower.upkeep.now());
      }
      Shard earlier = before == null ? null : before.shards().get(number);
      if (earlier == shard) {
        continue;
      }
      ApplyLoop follower = followers.get(id);
      if (follower != null && earlier != null && differsLittle(earlier, shard)) {
        context.rounds().wakeSoon(follower);
      } else if (follower != null || context.isPlacedHere(shard)) {
        wake(id);
      }
    }
  }

  private static boolean differsLittle(Shard earlier, Shard shard) {
    return earlier.holders().equals(shard.holders())
        && shard.between(earlier.lastChange(), Long.MAX_VALUE).stream().allMatch(Change::isSmall);
  }

  private void wake(CopyId id) {
    followers
        .computeIfAbsent(id, _ -> new ApplyLoop(context, id, advanced, () -> followers.remove(id)))
        .wake();
  }

  /**
   * Checkpoints the copies that need the redo log's oldest part, one at a time and the faster the
   * fuller the log is. So the syncs that they cost follow the time, and not the commits.
   */
  private void trimRedo() {
    RedoLog redo = context.redo();
    RedoLog.Part oldest;
    do {
      oldest = redo.closeOldest();
      if (oldest == null) {
        return;
      }
      int turns = Math.max(LEAST_REDO_TURNS, oldest.lastDeltas.size());
      Duration turn = context.checkpointDelay().multipliedBy(REDO_ROUND).dividedBy(turns);
      oldest.lastDeltas.forEach((id, delta) -> checkpointThrough(id, delta, turn));
      if (oldest.lastDeltas.entrySet().stream().anyMatch(it -> lacks(it.getKey(), it.getValue()))) {
        throw SqlState.UNAVAILABLE.error("some copies have yet to apply what it holds");
      }
      redo.delete(oldest);
    } while (redo.fullness() > 0.5);
  }

  private void checkpointThrough(CopyId id, long delta, Duration turn) {
    ApplyLoop follower = followers.get(id);
    if (follower != null && lacks(id, delta)) {
      follower.upkeep.tidy();
      double room = Math.max(0, 1 - context.redo().fullness());
      context.scheduler().sleep(Duration.ofNanos((long) (room * room * turn.toNanos())));
    }
  }

  /** Whether a copy may need the redo log to come back with a delta. A rebuild does not. */
  private boolean lacks(CopyId id, long delta) {
    ApplyLoop follower = followers.get(id);
    HealthCalls.CopyReport now = follower == null ? null : follower.slot.report();
    return now == null || now.condition() == HealthCalls.Condition.OPENING
        ? context.tableIfPlacedHere(id) != null
        : now.condition() == HealthCalls.Condition.SERVING && now.durable() < delta;
  }

  /**
   * Finds damage in files that nobody is reading, before it is needed and while peers are whole.
   */
  private void verifyInTurn(Duration pause) {
    Scheduler scheduler = context.scheduler();
    while (true) {
      scheduler.sleep(pause);
      List<ApplyLoop> round = inOrderOfRisk();
      Duration each =
          pause.multipliedBy(VERIFY_PAUSES).dividedBy(Math.max(VERIFY_PAUSES, round.size()));
      for (ApplyLoop follower : round) {
        long began = scheduler.nanoTime();
        follower.upkeep.verify();
        scheduler.sleep(each.plusNanos((scheduler.nanoTime() - began) * VERIFY_DUTY));
      }
    }
  }

  /**
   * Large copies tend to come first, since damage is likeliest there. In a fixed order, a node that
   * restarts often would never reach the last.
   */
  private List<ApplyLoop> inOrderOfRisk() {
    Map<CopyId, Long> sizes = sizes();
    RandomGenerator random = context.scheduler().random();
    List<Map.Entry<Double, ApplyLoop>> drawn = new ArrayList<>();
    followers.forEach(
        (id, loop) ->
            drawn.add(
                Map.entry(random.nextExponential() / (1 + sizes.getOrDefault(id, 0L)), loop)));
    return drawn.stream().sorted(Map.Entry.comparingByKey()).map(Map.Entry::getValue).toList();
  }
}
