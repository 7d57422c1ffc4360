package io.isochron.core.run;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Steps whose results one thread needs in order, and which other threads may compute meanwhile. The
 * taker itself computes any that none has begun, so it never waits for a full pool. A step must
 * only compute, since nobody waits for those that are not taken. One thread at a time.
 */
public final class StepsAhead<T> {
  private static final ScopedValue<Scheduler> HELPERS = ScopedValue.newInstance();
  private static final int MOST_STEPS = 8;
  private static final long MOST_BYTES = 4 << 20;

  private record Step<T>(
      AtomicReference<@Nullable Supplier<T>> unclaimed,
      long bytes,
      CompletableFuture<Optional<T>> done) {}

  private final Scheduler scheduler;
  private final Deque<Step<T>> steps = new ArrayDeque<>();
  private long bytes;

  public StepsAhead(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs work that is too long for one core, and lets it have steps computed ahead. */
  public static <R> R offering(Scheduler scheduler, Supplier<R> work) {
    return ScopedValue.where(HELPERS, scheduler).call(work::get);
  }

  /** Whether the caller is part of such work. */
  public static boolean areOffered() {
    return HELPERS.isBound();
  }

  /** Null unless the caller is. */
  public static <T> @Nullable StepsAhead<T> ifOffered() {
    return areOffered() ? new StepsAhead<>(HELPERS.get()) : null;
  }

  /** Takes about how much memory the step holds. */
  public void add(long stepBytes, Supplier<T> step) {
    AtomicReference<@Nullable Supplier<T>> unclaimed = new AtomicReference<>(step);
    bytes += stepBytes;
    steps.add(
        new Step<>(
            unclaimed, stepBytes, scheduler.compute(Scheduler.Pool.AHEAD, () -> claim(unclaimed))));
  }

  /** Whether a result should be taken before another step is added. */
  public boolean isFull() {
    return steps.size() >= MOST_STEPS || bytes >= MOST_BYTES;
  }

  public boolean isEmpty() {
    return steps.isEmpty();
  }

  /** The result of the oldest step. */
  public T take() {
    Step<T> step = requireNonNull(steps.poll());
    bytes -= step.bytes;
    return claim(step.unclaimed).orElseGet(() -> Futures.join(step.done).orElseThrow());
  }

  private static <T> Optional<T> claim(AtomicReference<@Nullable Supplier<T>> unclaimed) {
    return Optional.ofNullable(unclaimed.getAndSet(null)).map(Supplier::get);
  }
}
