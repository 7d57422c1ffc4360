package io.isochron.host.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.ColumnIds;
import io.isochron.core.batch.Vector;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.Scheduler;
import io.isochron.core.run.SystemScheduler;
import io.isochron.engine.fragment.Page;
import io.isochron.engine.fragment.PageCursor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What an engine's cursor holds counts against a node's memory for scans. */
@Timeout(120)
class RunningScanTest {
  private static final long MB = 1 << 20;
  private static final long SCAN_BYTES = 64 * MB;

  @AutoClose private final SystemScheduler scheduler = new SystemScheduler(8, _ -> {});
  private final ScanMemory memory = new ScanMemory(new MemoryBudget(2 * SCAN_BYTES), SCAN_BYTES);
  private final AtomicLong held = new AtomicLong();
  private final AtomicLong mostHeld = new AtomicLong();

  @Test
  void scansThatDoNotFitTogetherAllGetTheirTurn() {
    ScanMemory.Share gate = memory.admit(0, false);
    Futures.join(gate.awaitTurn());
    gate.addForCursor(60 * MB);
    List<RunningScan> scans = Stream.generate(() -> start(50)).limit(40).toList();
    gate.close();

    List<CompletableFuture<RunningScan.Step>> steps = scans.stream().map(this::finish).toList();

    assertThat(steps).allMatch(step -> Futures.join(step).ended());
    assertThat(mostHeld.get()).isBetween(50 * MB, 100 * MB);
  }

  @Test
  void aScanOfLongRowsWaitsForRoomForTheirCopies() {
    try (ScanMemory.Share one = memory.admit(0, false);
        ScanMemory.Share other = memory.admit(0, false)) {
      Futures.join(one.awaitTurn());
      Futures.join(other.awaitTurn());
      one.addForCursor(21 * MB);

      assertThatThrownBy(() -> other.addForCursor(21 * MB)).hasMessageContaining("no memory");
      assertThat(other.startsAgain()).isTrue();
      assertThat(other.awaitTurn()).isNotDone();
    }
  }

  @Test
  void aMoveOfHistoryHasRoomForWhatAQueryHas() {
    try (ScanMemory.Share move = memory.admitMove()) {
      Futures.join(move.awaitTurn());
      assertThatCode(() -> move.addForCursor(90 * MB)).doesNotThrowAnyException();
    }
  }

  @Test
  void aReadOfColdHistoryHasThatRoomTooAndLeavesQueriesSomeTurns() {
    try (ScanMemory.Share cold = memory.admit(0, true);
        ScanMemory.Share query = memory.admit(0, false)) {
      Futures.join(cold.awaitTurn());
      cold.addForCursor(96 * MB);
      assertThat(query.awaitTurn()).isDone();
      assertThatThrownBy(() -> cold.addForCursor(MB)).hasMessageContaining("give it more memory");
    }
    assertThat(Futures.join(finish(start(96))).ended()).isTrue();
  }

  @Test
  void aSmallQueryDoesNotWaitForAMoveOfHistory() {
    try (ScanMemory.Share move = memory.admitMove()) {
      Futures.join(move.awaitTurn());
      move.addForCursor(70 * MB);
      ScanMemory.Share large = memory.admit(0, false);
      Futures.join(large.awaitTurn());
      var _ = catchThrowable(() -> large.addForCursor(30 * MB));
      var _ = large.startsAgain();
      var _ = large.awaitTurn();

      assertThat(memory.admit(0, false).awaitTurn()).isDone();
    }
  }

  @Test
  void aLargeQueryThatWasPassedIsFirstOnceTheMoveEnds() {
    ScanMemory.Share move = memory.admitMove();
    Futures.join(move.awaitTurn());
    move.addForCursor(70 * MB);
    ScanMemory.Share large = memory.admit(0, false);
    Futures.join(large.awaitTurn());
    assertThatThrownBy(() -> large.addForCursor(30 * MB)).hasMessageContaining("no memory");
    assertThat(large.startsAgain()).isTrue();
    CompletableFuture<Done> largeTurn = large.awaitTurn();
    ScanMemory.Share passing = memory.admit(0, false);
    assertThat(passing.awaitTurn()).isDone();

    move.close();
    CompletableFuture<Done> laterTurn = memory.admit(0, false).awaitTurn();
    passing.close();

    assertThat(largeTurn).isDone();
    assertThat(laterTurn).isNotDone();
    large.close();
    assertThat(laterTurn).isDone();
  }

  @Test
  void aMoveThatFindsNoSpareTurnsOfQueriesIsTriedAgain() {
    try (ScanMemory.Share query = memory.admit(0, false);
        ScanMemory.Share move = memory.admitMove()) {
      Futures.join(query.awaitTurn());
      query.addForCursor(30 * MB);
      Futures.join(move.awaitTurn());
      assertThatThrownBy(() -> move.addForCursor(90 * MB))
          .hasMessageContaining("no memory for another scan");
    }
  }

  @Test
  void aScanWaitsForRoomForALongRowThatItsEngineDoesNotCount() {
    Batch row =
        new Batch(1, new int[] {ColumnIds.KEY}, new Vector[] {BytesVector.of(new byte[7 << 20])});
    CompletableFuture<Done> letGo = new CompletableFuture<>();
    CompletableFuture<RunningScan.Step> step;
    try (ScanMemory.Share other = memory.admit(0, false)) {
      Futures.join(other.awaitTurn());
      other.addForCursor(20 * MB);
      ScanMemory.Share share = memory.admit(0, false);
      step =
          finish(
              new RunningScan(
                  scheduler,
                  Scheduler.Pool.QUERY,
                  () -> {},
                  share,
                  true,
                  () ->
                      share
                          .withRoomForLongRows(BatchCursor.of(List.of(row)))
                          .onClose(() -> letGo.complete(Done.DONE)),
                  (_, _) -> {
                    held.set(row.byteSize());
                    return new NoPages();
                  }));
      Futures.join(letGo);
      assertThat(held).hasValue(0);
    }
    assertThat(Futures.join(step).ended()).isTrue();
  }

  @Test
  void aScanThatCanNeverFitFailsAndLeavesItsMemory() {
    assertThatThrownBy(() -> Futures.join(finish(start(200))))
        .hasMessageContaining("give it more memory");
    assertThat(Futures.join(finish(start(90))).ended()).isTrue();
  }

  @Test
  void aScanIsNotKeptOpenForAnIdleClientWithMoreThanCanBeSpared() {
    try (ScanMemory.Share share = memory.admit(0, false)) {
      Futures.join(share.awaitTurn());
      share.addForCursor(40 * MB);
      assertThat(share.tryToRest(0, true)).isFalse();
      share.addForCursor(-30 * MB);
      assertThat(share.tryToRest(0, true)).isTrue();
    }
  }

  private CompletableFuture<RunningScan.Step> finish(RunningScan scan) {
    CompletableFuture<RunningScan.Step> step = Objects.requireNonNull(scan.stepAfter(0));
    Futures.always(step, scan::close);
    return step;
  }

  /** A scan whose cursor fills so many inputs of a megabyte, and finds nothing. */
  private RunningScan start(int inputs) {
    ScanMemory.Share share = memory.admit(0, false);
    return new RunningScan(
        scheduler,
        Scheduler.Pool.QUERY,
        () -> {},
        share,
        true,
        () -> cursor(share, inputs),
        (_, _) -> new NoPages());
  }

  private BatchCursor cursor(ScanMemory.Share share, int inputs) {
    AtomicLong own = new AtomicLong();
    BatchCursor rows =
        () -> {
          while (own.get() < inputs * MB) {
            share.addForCursor(MB);
            own.addAndGet(MB);
            mostHeld.accumulateAndGet(held.addAndGet(MB), Math::max);
          }
          held.addAndGet(-own.getAndSet(0));
          share.addForCursor(-inputs * MB);
          return null;
        };
    return rows.onClose(() -> held.addAndGet(-own.get()));
  }

  private static final class NoPages implements PageCursor {
    @Override
    public @Nullable Page next() {
      return null;
    }

    @Override
    public void close() {}
  }
}
