package io.isochron.testkit.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static org.assertj.core.api.Assertions.assertThat;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.StepsAhead;
import io.isochron.core.run.SystemScheduler;
import io.isochron.core.schema.Schema;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.EngineProvider;
import io.isochron.engine.Scan;
import io.isochron.engine.Snapshot;
import io.isochron.testkit.sim.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One copy on a simulated disk, driven as a host would drive it, beside the model. */
final class Trial implements AutoCloseable {
  /** Its threads only compute, so a trial stays repeatable. */
  private static final Scheduler HELPERS = new SystemScheduler(2, _ -> {});

  private int restores;
  static final CopyId ID = new CopyId(7, 3);
  static final long AMPLE_MEMORY = 256 << 20;

  /** No test leaves this much work for {@link Copy#maintain}. */
  private static final int MOST_UPKEEP_STEPS = 10_000;

  final long seed;
  final SimDisk disk;
  final Workload workload;
  final Reader reader;
  final SplittableRandom random;

  private final EngineProvider provider;
  private final long memoryBytes;
  private Engine engine;
  private @Nullable Copy copy;

  // What the copy has promised, and so what it may come back with.
  private volatile long applied;
  private volatile long floor;
  private long durable;
  private long attempted;
  private long highestFloor;
  private long restoring = -1;

  Trial(EngineProvider provider, long seed, long diskSeed, long memoryBytes) {
    this.provider = provider;
    this.seed = seed;
    this.memoryBytes = memoryBytes;
    disk = new SimDisk(diskSeed);
    workload = new Workload(seed);
    random = new SplittableRandom(~seed);
    reader = new Reader(workload, random.split());
    engine = provider.open(disk.mount(), memoryBytes);
    copy = engine.open(ID);
  }

  Engine engine() {
    return engine;
  }

  Copy copy() {
    return requireNonNull(copy);
  }

  long applied() {
    return applied;
  }

  long floor() {
    return floor;
  }

  /** The highest delta that a host may read: the shard has not changed since the applied one. */
  long readable() {
    Workload.Delta next = workload.after(applied);
    return next == null ? applied : next.number() - 1;
  }

  /** The delta that the copy needs next; a new one of about this many rows if it has them all. */
  Workload.Delta next(int rows) {
    Workload.Delta next = workload.after(applied);
    return next != null ? next : workload.addRandom(rows);
  }

  void apply(int rows) {
    apply(next(rows));
  }

  void apply(Workload.Delta delta) {
    apply(delta, BatchCursor.of(delta.batches()));
  }

  void apply(Workload.Delta delta, BatchCursor changes) {
    attempted = delta.number();
    copy()
        .apply(
            delta.number(),
            delta.schema(),
            changes.onClose(
                () -> {
                  throw new AssertionError("the engine closed its caller's cursor");
                }));
    assertThat(copy().applied()).as("the applied delta").isEqualTo(delta.number());
    applied = delta.number();
  }

  /** Applies the next few deltas at once, as far as they have one schema. */
  void applyGroup(int count, int rows) {
    Workload.Delta delta = next(rows);
    Schema schema = delta.schema();
    List<Copy.Delta> group = new ArrayList<>();
    while (group.size() < count && delta.schema().equals(schema) && !delta.batches().isEmpty()) {
      group.add(new Copy.Delta(delta.number(), Batch.concat(delta.batches())));
      delta = requireNonNullElseGet(workload.after(delta.number()), () -> workload.addRandom(rows));
    }
    if (!group.isEmpty()) {
      attempted = group.getLast().delta();
      copy().applyAll(schema, group);
      assertThat(copy().applied()).as("the applied delta").isEqualTo(attempted);
      applied = attempted;
    }
  }

  void catchUp() {
    while (applied < workload.last()) {
      apply(0);
    }
  }

  void checkpoint() {
    long before = applied;
    copy().checkpoint();
    durable = copy().durable();
    assertThat(durable).as("the durable delta").isBetween(before, copy().applied());
  }

  void maintainFully() {
    for (int steps = 0; copy().maintain(); steps++) {
      assertThat(steps).as("steps of upkeep").isLessThan(MOST_UPKEEP_STEPS);
    }
  }

  void dropHistory(long newFloor) {
    highestFloor = Math.max(highestFloor, newFloor);
    copy().dropHistory(newFloor);
    floor = Math.max(floor, newFloor);
    assertThat(copy().historyFloor()).as("the history floor").isEqualTo(floor);
  }

  /** The versions with which a snapshot is restored. */
  BatchCursor versions(long delta, long newFloor) {
    return BatchCursor.of(
        Cells.batches(
            workload.model().rows(Scan.history(newFloor, delta, workload.valueIds())),
            Batch.ROWS >> random.nextInt(6)));
  }

  /** Restores the copy, and returns the earlier instance, if any, for the caller to close. */
  Optional<Copy> restore(long delta, long newFloor, BatchCursor versions) {
    restoring = delta;
    highestFloor = Math.max(highestFloor, newFloor);
    Optional<Copy> earlier = Optional.ofNullable(copy);
    Snapshot snapshot = new Snapshot(delta, newFloor, workload.schemaAt(delta));
    Supplier<Copy> build = () -> engine.restore(ID, snapshot, versions);
    copy = restores++ % 2 == 0 ? StepsAhead.offering(HELPERS, build) : build.get();
    assertThat(List.of(copy.applied(), copy.durable(), copy.historyFloor()))
        .as("a restored copy's applied delta, durable delta and floor")
        .containsExactly(delta, delta, newFloor);
    restoring = -1;
    applied = delta;
    durable = delta;
    attempted = delta;
    floor = newFloor;
    return earlier;
  }

  /** Restores to a random delta, which may be older or newer than the applied one. */
  void restore() {
    long delta = workload.lastChange(reader.delta(0, workload.last()));
    if (delta > 0) {
      long newFloor = random.nextBoolean() ? 0 : reader.delta(0, delta);
      restore(delta, newFloor, versions(delta, newFloor)).ifPresent(Copy::close);
    }
  }

  /** Gives the copy the history down to a floor, while some other work goes on. */
  void addHistory(long newFloor, Runnable meanwhile) {
    BatchCursor ended =
        versions(floor, newFloor)
            .map(it -> it.filter(row -> it.longs(ColumnIds.SYS_TO).get(row) != ColumnIds.CURRENT));
    copy()
        .addHistory(
            newFloor,
            ended,
            adopt -> {
              meanwhile.run();
              adopt.run();
            });
    floor = newFloor;
    assertThat(copy().historyFloor()).as("the history floor").isEqualTo(floor);
  }

  /** Opens the copy afresh, and returns the earlier instance, if any, for the caller to close. */
  Optional<Copy> openAfresh() {
    Optional<Copy> earlier = Optional.ofNullable(copy);
    copy = engine.open(ID);
    applied = copy.applied();
    if (applied != restoring) {
      assertThat(applied)
          .as("the delta that the copy came back with")
          .isBetween(durable, attempted);
    }
    assertThat(workload.lastChange(applied)).as("a delta that was applied").isEqualTo(applied);
    assertThat(copy.durable()).as("the durable delta").isLessThanOrEqualTo(applied);
    assertThat(copy.historyFloor()).as("the history floor").isLessThanOrEqualTo(highestFloor);
    durable = copy.durable();
    attempted = applied;
    floor = copy.historyFloor();
    restoring = -1;
    return earlier;
  }

  /** Ends the process, and starts another that has not yet opened the copy. */
  void crash(SimDisk.Crash kind) {
    if (copy != null) {
      durable = Math.max(durable, copy.durable());
    }
    disk.crash(kind);
    close();
    engine = provider.open(disk.mount(), memoryBytes);
  }

  void restart(SimDisk.Crash kind) {
    crash(kind);
    openAfresh();
  }

  /** Does one random thing that a host may do, short of a restart. */
  void step(int mostRows) {
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> apply(1 + random.nextInt(mostRows));
      case 3, 4, 5, 6, 7 -> apply(1 + random.nextInt(1 << random.nextInt(7)));
      case 8, 9 -> checkpoint();
      case 10, 11 -> copy().maintain();
      case 12 -> maintainFully();
      case 13 -> dropHistory(reader.delta(0, random.nextInt(4) == 0 ? workload.last() : applied));
      case 14 -> copy().verify();
      default -> {
        if (random.nextBoolean()) {
          restore();
        }
      }
    }
  }

  void checkSome() {
    if (floor <= readable()) {
      reader.checkSome(copy(), floor, readable());
    }
  }

  void checkAll() {
    assertThat(copy().applied()).as("the applied delta").isEqualTo(applied);
    if (floor <= readable()) {
      reader.checkAll(copy(), floor, readable());
    }
  }

  /** Checks that a copy that has been through trouble can still do everything. */
  void checkRecovered() {
    checkAll();
    catchUp();
    apply(30);
    maintainFully();
    checkpoint();
    restart(SimDisk.Crash.POWER_LOSS);
    copy().verify();
    checkAll();
  }

  /** Runs a call, and returns whether it succeeded. It may fail only in this state. */
  static boolean survives(SqlState allowed, Runnable call) {
    try {
      call.run();
      return true;
    } catch (IsochronException e) {
      if (e.state() != allowed) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public void close() {
    if (copy != null) {
      copy.close();
      copy = null;
    }
    engine.close();
  }
}
