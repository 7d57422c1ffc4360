package io.isochron.supervisor;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The polls of one run of one node, and what it has said. Thread-safe. */
final class Contact {
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  /** One failed poll proves nothing: it may be this node that was paused. */
  private static final int FAILURES_TO_BELIEVE = 2;

  private final Peers peers;
  private final Boot boot;
  private boolean polling;
  private boolean isAnswering;
  private HealthCalls.@Nullable Report report;
  private Map<CopyId, HealthCalls.CopyReport> copies = new ConcurrentHashMap<>();
  private long lastNews;
  private int failures;
  private long firstFailureAt;
  private boolean hasTimedOut;

  /** When the first poll was sent that has not been answered. */
  private long askedAt;

  private boolean isHeard = true;
  private long silentNanos;

  Contact(Peers peers, Boot boot) {
    this.peers = peers;
    this.boot = boot;
  }

  /**
   * Polls it, or pings it if the last poll is still open, so that one lost message is no silence.
   *
   * @param watchedNanos for how long since the last call this node would have noticed an answer
   */
  synchronized void poll(Node node, long watchedNanos) {
    silentNanos = isHeard ? 0 : silentNanos + watchedNanos;
    isHeard = false;
    if (polling) {
      Futures.when(peers.call(node, HealthCalls.PING, Done.DONE, TIMEOUT), _ -> echoed(), _ -> {});
      return;
    }
    polling = true;
    long now = peers.scheduler().nanoTime();
    if (failures == 0) {
      askedAt = now;
    }
    Consumer<Throwable> missed = _ -> missed(now);
    if (!node.isEngine()) {
      Futures.when(peers.call(node, HealthCalls.PING, Done.DONE, TIMEOUT), this::heard, missed);
    } else if (Format.written() >= 5) {
      Futures.when(peers.call(node, HealthCalls.NEWS, lastNews, TIMEOUT), this::heard, missed);
    } else {
      Futures.when(
          peers.call(node, HealthCalls.REPORT, Done.DONE, TIMEOUT),
          whole -> heard(new HealthCalls.News(0, true, whole)),
          missed);
    }
  }

  /** Whether this run answered the last poll that has ended. */
  synchronized boolean isAnswering() {
    return isAnswering;
  }

  /** What it last reported, unless it has since failed to. Its copies go on changing. */
  synchronized HealthCalls.@Nullable Report report() {
    return isAnswering ? report : null;
  }

  /** For how long it has answered nothing at all, not counting this node's own pauses. */
  synchronized Duration silence() {
    return Duration.ofNanos(isHeard ? 0 : silentNanos);
  }

  /** Whether its last poll got no answer at all, as against a refusal from a machine that runs. */
  synchronized boolean hasTimedOut() {
    return failures > 0 && hasTimedOut;
  }

  synchronized boolean hasFailedFor(Duration span) {
    return hasFailedSince(firstFailureAt, span);
  }

  /** The same, counted from before the first poll's timeout. */
  synchronized boolean hasBeenAwayFor(Duration span) {
    return hasFailedSince(askedAt, span);
  }

  private boolean hasFailedSince(long moment, Duration span) {
    return failures >= FAILURES_TO_BELIEVE
        && peers.scheduler().nanoTime() - moment >= span.toNanos();
  }

  private synchronized void echoed() {
    isHeard = true;
  }

  private synchronized void heard(Boot run) {
    polling = false;
    isHeard = true;
    isAnswering = run.equals(boot);
    failures = 0;
  }

  private synchronized void heard(HealthCalls.News news) {
    heard(news.report().boot());
    if (isAnswering) {
      if (news.isWhole()) {
        copies = new ConcurrentHashMap<>();
      }
      copies.putAll(news.report().copies());
      report = news.report().withCopies(copies);
      lastNews = news.number();
    }
  }

  private synchronized void missed(long sentAt) {
    long now = peers.scheduler().nanoTime();
    polling = false;
    isAnswering = false;
    hasTimedOut = now - sentAt >= TIMEOUT.toNanos() / 2 || failures > 0 && hasTimedOut;
    if (failures++ == 0) {
      firstFailureAt = now;
    }
  }
}
