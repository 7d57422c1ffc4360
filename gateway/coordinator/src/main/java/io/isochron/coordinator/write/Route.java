package io.isochron.coordinator.write;

import io.isochron.catalog.state.Node;
import io.isochron.nodeapi.StageCalls;
import java.time.Duration;

/**
 * The way from a gateway to another machine, with a window for the chunks on it. A message from
 * each of many gateways is still a long queue, so once the window is that small, a late echo is
 * followed by a rest. Not thread-safe.
 */
final class Route {
  /** How many times its excess over the tolerated wait. */
  private static final int REST_FOR_DELAY = 3;

  /** A way that has become longer is taken for a queue until one or two such spans have passed. */
  private static final long SPAN_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long UNKNOWN = Duration.ofDays(1).toNanos();

  /** A machine lags once no echo for so long has come within a quarter of it. */
  private static final long LAG_NANOS = Duration.ofMillis(400).toNanos();

  final EchoWindow window = new EchoWindow(StageCalls.MESSAGE_BYTES / 4);

  /** The node there that is to answer the next echo. */
  Node node;

  boolean hasEchoAway;

  private long shortest = UNKNOWN;
  private long shortestBefore = UNKNOWN;
  private long shortestEver = UNKNOWN;

  /** Whether the last echo was late, or is still away. */
  private boolean isDoubted;

  private long doubtedSince;
  private long doubtedUntil;
  private long spanBegan;
  private long restsUntil;
  private long holdsUntil;

  Route(Node node, long now) {
    this.node = node;
    spanBegan = now;
    restsUntil = now;
    holdsUntil = now;
  }

  void echoing(long now) {
    hasEchoAway = true;
    if (!isDoubted || now - doubtedUntil > SPAN_NANOS) {
      isDoubted = true;
      doubtedSince = now;
    }
    doubtedUntil = now;
  }

  void lost(long now) {
    hasEchoAway = false;
    doubtedUntil = now;
  }

  boolean lags(long now) {
    long until = hasEchoAway ? now : doubtedUntil;
    return isDoubted && until - doubtedSince >= LAG_NANOS && now - until <= SPAN_NANOS;
  }

  /** Takes in an echo, and returns how much longer it took than the quickest. */
  long echoed(long mark, long sentAt, long now, long toleratedNanos) {
    hasEchoAway = false;
    shortestEver = Math.min(shortestEver, now - sentAt);
    isDoubted = now - sentAt - shortestEver > LAG_NANOS / 4;
    doubtedUntil = now;
    if (now - spanBegan > SPAN_NANOS) {
      shortestBefore = shortest;
      shortest = UNKNOWN;
      spanBegan = now;
    }
    shortest = Math.min(shortest, now - sentAt);
    long wait = now - sentAt - Math.min(shortest, shortestBefore);
    if (wait > toleratedNanos && window.bytes() <= StageCalls.MESSAGE_BYTES) {
      restsUntil = now + REST_FOR_DELAY * (wait - toleratedNanos);
    }
    window.echoed(mark, wait, toleratedNanos);
    return wait;
  }

  /** Notes a message, from one of so many gateways that may share the machine's link. */
  void sent(long bytes, int gateways, long now) {
    window.add(bytes);
    holdsUntil = now + (long) (bytes * gateways / EchoWindow.LEAST_BYTES_A_NANO);
  }

  boolean holdsBack(long now) {
    return holdsUntil - now > 0 && (restsUntil - now > 0 || window.isFull());
  }
}
