package io.isochron.catalog.member;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.ClockRound.Origin;
import io.isochron.catalog.member.ClockRound.Steady;
import io.isochron.catalog.state.ClockReading;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.SteadyTime;
import io.isochron.catalog.wire.CatalogMethods.Time;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of day that a majority of the catalog's members agree on, so that no one clock decides
 * what a commit is stamped with. Members compare clocks in the background, and reading this waits
 * for nobody. Thread-safe.
 *
 * <p>A clock that a majority confirms is read as it is. Otherwise the time runs on by the monotonic
 * clock, and moves only as far as a majority says it must: at once if they agree or no clock
 * confirms it, and else by a little each round. Each entry says how far it has moved in all, and
 * the catalog's rules decide what that puts in doubt.
 */
public final class ClusterClock implements AgreedTime {
  /** Clocks agree if they are this close, give or take the time that comparing them took. */
  public static final Duration TOLERANCE = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * The result of the comparisons so far, as {@linkplain ClockRound origins}.
   *
   * @param confirmedByAll what every clock showed in the last round that ended, if they agreed
   */
  private record Agreement(
      Instant own, Instant agreed, Steady steady, int voters, @Nullable Instant confirmedByAll) {
    Duration error() {
      return Duration.between(agreed, own);
    }

    ClockReading reading() {
      return new ClockReading(
          steady.scale(),
          Duration.between(steady.origin().middle(), agreed),
          voters,
          confirmedByAll != null && Origin.exactly(confirmedByAll).confirms(agreed));
    }
  }

  private final Network network;
  private final Scheduler scheduler;
  private final UnslewedClock monotonic;
  private final RetryingTask comparing;
  private final AtomicReference<@Nullable Agreement> agreement = new AtomicReference<>();
  private volatile Consumer<ClockReading> listener = _ -> {};

  /**
   * Starts nothing.
   *
   * @param slewNanos how far the scheduler's monotonic clock is ahead of the machine's oscillator
   * @param otherVoters their addresses, or nothing while this member does not run Raft
   */
  public ClusterClock(
      Network network,
      Scheduler scheduler,
      LongSupplier slewNanos,
      Supplier<Optional<Collection<String>>> otherVoters) {
    this.network = network;
    this.scheduler = scheduler;
    monotonic = new UnslewedClock(scheduler::nanoTime, slewNanos);
    comparing =
        new RetryingTask(
            scheduler, "comparing clocks", () -> otherVoters.get().ifPresent(this::compare));
  }

  /** Answers the other members from now on, and keeps asking them. */
  public void start() {
    network.serve(
        CatalogMethods.CLOCK, _ -> CompletableFuture.completedFuture(time(agreement.get())));
    comparing.wake();
    RetryingTask.repeat(scheduler, "timing comparisons", BETWEEN_ROUNDS, comparing::wake);
  }

  /**
   * {@inheritDoc}
   *
   * @throws IsochronException {@code NODE_UNREACHABLE} after a start or a step of this member's
   *     clock, until a majority has answered
   */
  @Override
  public Instant instant() {
    return stamp(new Request.Barrier()).time();
  }

  @Override
  public Entry stamp(Request request) {
    Agreement last = agreement.get();
    Instant agreed = time(last).agreed();
    if (last == null || agreed == null) {
      comparing.wake();
      throw SqlState.NODE_UNREACHABLE.error("this member is comparing its clock with the others'");
    }
    return new Entry(agreed, request).with(last.reading());
  }

  @Override
  public void onReading(Consumer<ClockReading> newListener) {
    listener = newListener;
  }

  /** How far this member's own clock is ahead of the agreed time; zero if it is confirmed. */
  public Duration error() {
    Agreement last = agreement.get();
    return last == null ? Duration.ZERO : last.error();
  }

  private Time time(@Nullable Agreement last) {
    Instant now = scheduler.now();
    long nanos = monotonic.nanoTime();
    if (last == null) {
      return new Time(now, null, null);
    }
    boolean hasStepped = !Origin.exactly(last.own).confirms(now.minusNanos(nanos));
    return new Time(
        now,
        hasStepped ? null : now.minus(last.error()),
        new SteadyTime(last.steady.scale(), last.steady.origin().middle().plusNanos(nanos)));
  }

  /** Waits for no more than a majority unless the time has moved. The rest are heard afterwards. */
  private void compare(Collection<String> others) {
    monotonic.correct();
    Agreement last = agreement.get();
    ClockRound round =
        new ClockRound(scheduler.now().minusNanos(monotonic.nanoTime()), others.size() + 1);
    CompletableFuture<Done> decided = new CompletableFuture<>();
    CompletableFuture<Done> ended = new CompletableFuture<>();
    AtomicInteger unanswered = new AtomicInteger(round.voters());
    Runnable count =
        () -> {
          if (unanswered.decrementAndGet() == 0) {
            ended.complete(Done.DONE);
          }
          if (ended.isDone() || round.isConfirmed() && isAsExpected(round, last)) {
            decided.complete(Done.DONE);
          }
        };
    others.forEach(address -> ask(address, round, count));
    count.run();
    scheduler.awaitDone(decided, TIMEOUT);
    Instant agreed = round.agreed(last == null ? null : last.agreed);
    if (agreed != null) {
      agree(round, agreed);
      Futures.when(ended, _ -> end(round, agreed), _ -> {});
    }
  }

  private static boolean isAsExpected(ClockRound round, @Nullable Agreement last) {
    return last == null
        ? round.knowsSteadyTime()
        : Origin.exactly(last.agreed).confirms(round.own());
  }

  private void ask(String address, ClockRound round, Runnable then) {
    long sent = monotonic.nanoTime();
    Futures.when(
        network.call(address, CatalogMethods.CLOCK, Done.DONE, TIMEOUT),
        time -> {
          long received = monotonic.nanoTime();
          // A member that was paused meanwhile has learned too little.
          if (received - sent <= TIMEOUT.toNanos()) {
            round.hear(time, sent, received);
          }
          then.run();
        },
        _ -> then.run());
  }

  private void agree(ClockRound round, Instant agreed) {
    Steady fresh = new Steady(agreed.plusNanos(monotonic.nanoTime()), Origin.exactly(agreed));
    Duration before = error();
    agreement.updateAndGet(
        last -> {
          Steady steady = round.steady(last == null ? null : last.steady);
          Instant stillConfirmed =
              last != null && last.voters == round.voters() ? last.confirmedByAll : null;
          return new Agreement(
              round.own(),
              agreed,
              steady == null ? fresh : steady,
              round.voters(),
              round.isUnanimous(agreed) ? agreed : stillConfirmed);
        });
    if (error().minus(before).abs().toSeconds() > 0) {
      LOG.warn(
          "This machine's clock is now {} ms ahead of the time that commits are stamped with",
          error().toMillis());
    }
  }

  /** A later round may have been decided meanwhile. */
  private void end(ClockRound round, Instant agreed) {
    Agreement next =
        agreement.updateAndGet(
            last -> {
              Steady steady = last == null ? null : round.steady(last.steady);
              if (last == null || steady == null) {
                return last;
              }
              Instant confirmed = round.isUnanimous(agreed) ? agreed : null;
              return new Agreement(last.own, last.agreed, steady, last.voters, confirmed);
            });
    if (next != null) {
      scheduler.start(() -> listener.accept(next.reading()));
    }
  }
}
