package io.isochron.catalog.client;

import io.isochron.catalog.machine.Rules;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.CatalogMethods.Known;
import io.isochron.catalog.wire.CatalogMethods.News;
import io.isochron.catalog.wire.Piece;
import io.isochron.core.bytes.Codec;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Fetches the news for a {@link CatalogMirror}: from its parent among the {@link Relays} for as
 * long as that has any, and otherwise from the leader. Thread-safe, and no call blocks.
 */
final class Poller {
  /** The poll is also how a node notices a silent leader, so it gives up early. */
  private static final Duration POLL_TIMEOUT = CatalogMethods.POLL_HOLD.plusMillis(500);

  /** A large answer may take longer, so each failure in a row doubles the time, to this. */
  private static final int MOST_DOUBLINGS = 4;

  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_AFTER = Duration.ofMillis(5);

  /** How long to do without relays after one has failed. */
  private static final Duration DISTRUST = Duration.ofSeconds(5);

  private final Network network;
  private final Scheduler scheduler;
  private final CatalogMirror follower;
  private final Leader leader;
  private final UUID clusterId;
  private final String self;

  /** 0 with no poll out of turn under way, and over 1 if another has been asked for since. */
  private final AtomicInteger hurries = new AtomicInteger();

  private volatile long heardAt;
  private volatile Relays relays;
  private volatile Deadline distrust;
  private volatile Deadline nextInTurn;
  private volatile Deadline nextOutOfTurn;

  Poller(
      Network network,
      Scheduler scheduler,
      CatalogMirror follower,
      Leader leader,
      UUID clusterId,
      String self) {
    this.network = network;
    this.scheduler = scheduler;
    this.follower = follower;
    this.leader = leader;
    this.clusterId = clusterId;
    this.self = self;
    relays = Relays.of(follower.state().nodes(), self);
    distrust = scheduler.deadline(Duration.ZERO);
    heardAt = scheduler.nanoTime();
    nextInTurn = distrust;
    nextOutOfTurn = distrust;
  }

  void start() {
    network.serve(CatalogMethods.RELAY, follower::relay);
    follower.whenAwaited(this::hurry);
    pollLeader(0);
  }

  /** When the last poll left that the leader answered, or that brought news from a relay. */
  long heardAt() {
    return heardAt;
  }

  /** Asks the leader at once, unless this node always does. */
  void hurry() {
    if (!relays.gap().isZero() && hurries.getAndIncrement() == 0) {
      whenPassed(nextOutOfTurn, this::pollOutOfTurn);
    }
  }

  private Known known() {
    CatalogState now = follower.state();
    return new Known(
        clusterId,
        now.index(),
        now.stampedAt(),
        now.formatVersion() < Rules.VERSION ? null : relays.holder());
  }

  private void whenPassed(Deadline time, Runnable poll) {
    if (time.hasPassed()) {
      poll.run();
    } else {
      scheduler.after(time.remaining(), poll);
    }
  }

  /** Its failure costs only time, since the usual polls go on. */
  private void pollOutOfTurn() {
    hurries.set(1);
    nextOutOfTurn = scheduler.deadline(relays.pace());
    Futures.always(
        leader
            .call(CatalogMethods.FEED, known(), POLL_TIMEOUT)
            .thenAccept(news -> follower.advance(news.events())),
        () -> {
          if (!hurries.compareAndSet(1, 0)) {
            whenPassed(nextOutOfTurn, this::pollOutOfTurn);
          }
        });
  }

  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  private void afterNews() {
    Map<String, Node> nodes = follower.state().nodes();
    Relays now = relays.nodes() == nodes ? relays : Relays.of(nodes, self);
    relays = now;
    String parent = distrust.hasPassed() ? now.parent() : null;
    if (now.skipsGap(follower.state(), self)) {
      whenPassed(nextInTurn, () -> pollLeader(0));
    } else {
      scheduler.after(now.gap(), parent == null ? () -> pollLeader(0) : () -> pollParent(parent));
    }
  }

  private void pollParent(String parent) {
    long began = scheduler.nanoTime();
    Futures.when(
        network.call(parent, CatalogMethods.RELAY, known(), POLL_TIMEOUT),
        news -> take(news, news.events().isEmpty() ? heardAt : began),
        _ -> {
          distrust = scheduler.deadline(DISTRUST);
          pollLeader(0);
        });
  }

  private void pollLeader(int failures) {
    if (follower.isStopped()) {
      return;
    }
    long began = scheduler.nanoTime();
    nextInTurn = scheduler.deadline(relays.pace());
    Duration timeout =
        POLL_TIMEOUT.multipliedBy(1L << Math.clamp(failures - 2L, 0, MOST_DOUBLINGS));
    Futures.when(
        leader.call(CatalogMethods.FEED, known(), timeout),
        news -> take(news, began),
        failure -> recover(failure, failures));
  }

  private void take(News news, long asOf) {
    Piece first = news.state();
    if (first != null) {
      Futures.when(
          scheduler.spawn(() -> download(first)),
          whole -> {
            follower.advance(whole);
            heardAt = asOf;
            pollLeader(0);
          },
          failure -> recover(failure, 0));
    } else if (news.events().isEmpty() || follower.isStopped()) {
      heardAt = asOf;
      // A parent with no news may be cut off, so only the leader's silence counts.
      pollLeader(0);
    } else {
      follower.advance(news.events());
      heardAt = asOf;
      afterNews();
    }
  }

  private CatalogState download(Piece first) {
    return Codec.versioned(CatalogState.class)
        .read(
            first.withTheRest(
                wanted -> Futures.join(leader.call(CatalogMethods.STATE, wanted, PIECE_TIMEOUT))));
  }

  private void recover(Throwable failure, int earlierFailures) {
    if (Leader.isUnreachable(failure)) {
      scheduler.after(RETRY_AFTER, () -> pollLeader(earlierFailures + 1));
    } else {
      follower.halt(failure);
    }
  }
}
