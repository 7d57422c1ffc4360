package io.isochron.catalog.member;

import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Time;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.RetryingTask;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Lane;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
 * confirms it, and else by a little each round.
 */
public final class ClusterClock implements AgreedTime {
  /** Clocks agree if they are this close, give or take the time that comparing them took. */
  public static final Duration TOLERANCE = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** More than two working clocks part by between rounds. */
  private static final Duration MOST_DRIFT = Duration.ofMillis(1);

  /** A member may have missed a step, as by being down or paused, and may soon be the leader. */
  static final Method<Done, DisputedSteps.Told> STEPS =
      Method.of("catalog.clock-steps", Lane.CONTROL, Done.class, DisputedSteps.Told.class);

  /**
   * What a clock showed when this member's monotonic clock showed 0. That stays the same until the
   * clock is stepped, so readings from different moments can be compared.
   */
  private record Origin(Instant earliest, Instant latest) {
    boolean confirms(Instant origin) {
      return origin.isAfter(earliest.minus(TOLERANCE)) && origin.isBefore(latest.plus(TOLERANCE));
    }
  }

  /** The origins of this member's own clock and of the agreed time, at the last comparison. */
  private record Agreement(Instant own, Instant agreed) {
    Duration error() {
      return Duration.between(agreed, own);
    }
  }

  private final Network network;
  private final Scheduler scheduler;

  private final RetryingTask comparing;
  private final StepsFile file;
  private final DisputedSteps steps;

  /** The voters that have told this member of their steps, and when each last did. */
  private final Map<String, Long> informants = new ConcurrentHashMap<>();

  private volatile @Nullable Agreement agreement;
  private volatile Supplier<Instant> latestStamp = () -> Instant.EPOCH;

  /** Is given the other voters' addresses, or nothing while this member does not run Raft. */
  public ClusterClock(
      Network network,
      Scheduler scheduler,
      Disk disk,
      Supplier<Optional<Collection<String>>> otherVoters) {
    this.network = network;
    this.scheduler = scheduler;
    file = new StepsFile(scheduler, disk);
    steps = new DisputedSteps(file.stored());
    comparing =
        new RetryingTask(
            scheduler, "comparing clocks", () -> otherVoters.get().ifPresent(this::compare));
  }

  /** Answers the other members from now on, and keeps asking them. */
  public void start() {
    network.serve(CatalogMethods.CLOCK, _ -> CompletableFuture.completedFuture(reading()));
    network.serve(STEPS, _ -> CompletableFuture.completedFuture(steps.tell(scheduler.nanoTime())));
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
    Instant agreed = reading().agreed();
    if (agreed == null) {
      comparing.wake();
      throw SqlState.NODE_UNREACHABLE.error("this member is comparing its clock with the others'");
    }
    return agreed;
  }

  @Override
  public void watch(Supplier<Instant> stamp) {
    latestStamp = stamp;
  }

  @Override
  public Optional<Doubt> doubtAbout(Instant time) {
    return steps.about(time, scheduler.nanoTime());
  }

  /** Whether its disk has refused a step, by which it therefore cannot stamp. */
  public boolean isHeldUpByDisk() {
    return file.isBehind();
  }

  /** How far this member's own clock is ahead of the agreed time; zero if it is confirmed. */
  public Duration error() {
    Agreement last = agreement;
    return last == null ? Duration.ZERO : last.error();
  }

  private Time reading() {
    Agreement last = agreement;
    Instant now = scheduler.now();
    Instant origin = now.minusNanos(scheduler.nanoTime());
    boolean steady = last != null && new Origin(last.own, last.own).confirms(origin);
    return new Time(now, last != null && steady ? now.minus(last.error()) : null);
  }

  private void compare(Collection<String> others) {
    Round round = new Round(others.size());
    others.forEach(round::ask);
    scheduler.awaitDone(round.decided, TIMEOUT);
    Agreement last = agreement;
    Agreement next = round.agreement(last);
    if (next != null) {
      steps.observe(
          next.agreed,
          round.hasMajority(),
          round.isUnanimous(next.agreed),
          latestStamp.get(),
          scheduler.nanoTime());
      file.store(steps.toStore(scheduler.nanoTime())); // Before a stamp can follow a step.
      agreement = next;
      if (next.error().minus(last == null ? Duration.ZERO : last.error()).abs().toSeconds() > 0) {
        LOG.warn(
            "This machine's clock is now {} ms ahead of the time that commits are stamped with",
            next.error().toMillis());
      }
    }
  }

  /** One question to each of the other voters. */
  private final class Round {
    final CompletableFuture<Done> decided = new CompletableFuture<>();
    private final Instant own = scheduler.now().minusNanos(scheduler.nanoTime());
    private final List<Origin> clocks = new ArrayList<>(List.of(new Origin(own, own)));
    private final int majority;
    private final int voters;
    private final boolean hearsAll = steps.isOpen();
    private int unanswered;

    /** The agreed time as another member has it. */
    private @Nullable Instant hearsay;

    Round(int others) {
      majority = (others + 1) / 2 + 1;
      voters = others + 1;
      unanswered = others;
      if (others == 0) {
        decided.complete(Done.DONE);
      }
    }

    /** The clock of a voter that is new, or has been silent, counts once its steps are known. */
    void ask(String address) {
      long sent = scheduler.nanoTime();
      Long answered = informants.get(address);
      boolean isKnown = answered != null && sent - answered <= DisputedSteps.GAP.toNanos();
      if (isKnown) {
        askTime(address);
      }
      Futures.when(
          network.call(address, STEPS, Done.DONE, TIMEOUT),
          told -> {
            steps.learn(told, sent, answered != null);
            informants.put(address, sent);
            if (!isKnown) {
              askTime(address);
            }
          },
          _ -> {
            if (!isKnown) {
              hear(null, sent);
            }
          });
    }

    private void askTime(String address) {
      long sent = scheduler.nanoTime();
      Futures.when(
          network.call(address, CatalogMethods.CLOCK, Done.DONE, TIMEOUT),
          time -> hear(time, sent),
          _ -> hear(null, sent));
    }

    private synchronized void hear(@Nullable Time time, long sent) {
      long received = scheduler.nanoTime();
      // A member that was paused meanwhile has learned too little.
      if (time != null && received - sent <= TIMEOUT.toNanos()) {
        clocks.add(new Origin(time.own().minusNanos(received), time.own().minusNanos(sent)));
        hearsay = time.agreed() == null ? hearsay : time.agreed().minusNanos(received);
      }
      if (--unanswered == 0 || !hearsAll && isConfirmed()) {
        decided.complete(Done.DONE);
      }
    }

    private boolean isConfirmed() {
      return confirmations(own) >= majority;
    }

    synchronized boolean hasMajority() {
      return clocks.stream().anyMatch(clock -> confirmations(clock.earliest()) >= majority);
    }

    synchronized boolean isUnanimous(Instant origin) {
      return confirmations(origin) == voters;
    }

    private long confirmations(Instant origin) {
      return clocks.stream().filter(clock -> clock.confirms(origin)).count();
    }

    /** Null unless enough voters have answered. */
    synchronized @Nullable Agreement agreement(@Nullable Agreement last) {
      if (clocks.size() < majority) {
        return null;
      }
      if (isConfirmed()) {
        return new Agreement(own, own);
      }
      // Any one of these clocks may be wrong, and a voter that has yet to answer may show which.
      if (last == null && hearsay == null && !hasMajority() && clocks.size() < voters) {
        return null;
      }
      Instant atLeast =
          clocks.stream().map(Origin::earliest).sorted().toList().get(clocks.size() - majority);
      Instant atMost = clocks.stream().map(Origin::latest).sorted().toList().get(majority - 1);
      // With nothing to go on, too early is the lesser evil: stamps can never be taken back.
      Instant expected = last != null ? last.agreed : Objects.requireNonNullElse(hearsay, atLeast);
      Instant middle = clamp(expected, atLeast, atMost);
      // Wrong clocks that disagree are no majority, but the members must not drift apart for ever.
      return new Agreement(
          own,
          hasMajority() || confirmations(expected) == 0
              ? middle
              : clamp(middle, expected.minus(MOST_DRIFT), expected.plus(MOST_DRIFT)));
    }

    private static Instant clamp(Instant time, Instant least, Instant most) {
      return Collections.max(List.of(least, Collections.min(List.of(time, most))));
    }
  }
}
