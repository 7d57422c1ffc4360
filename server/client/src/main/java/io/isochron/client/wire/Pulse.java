package io.isochron.client.wire;

import io.isochron.client.wire.Probes.Answer;
import io.isochron.rpc.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * Cuts a job's connections to one gateway once that has stalled or vanished. A wait may rightly be
 * long, as when a write is pushed back, so the gateway must also ignore a new connection.
 *
 * <p>A job that has somewhere else to go learns within about a second that the gateway lags. If it
 * is impatient, a gateway that is silent by then loses the connections that are not spared.
 */
final class Pulse {
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** Leaves time to move a write before the catalog gives its gateway up, after 5 s. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(2500);

  private static final Duration LEAST_SILENCE = Duration.ofMillis(600);
  private static final Duration LAST_CALL = Duration.ofMillis(100);

  /** A gateway that is short of cores may take this many times its slowest answer so far. */
  private static final int SLOWDOWN = 12;

  /** The most by which that allowance exceeds the slowest answer. */
  private static final Duration MOST_SLACK = Duration.ofSeconds(1);

  /** A false alarm repeats work, so a long job waits for this part of its time. */
  private static final int PART_OF_RUN = 10;

  /** How many times it looks at the connections in the time that it would wait for an answer. */
  private static final int LOOKS = 5;

  private final long began = System.nanoTime();
  private final Address gateway;
  private final List<Address> alternatives;
  private final Probes probes;
  private final Runnable onSilence;
  private final List<WireConnection> connections = new CopyOnWriteArrayList<>();
  private final boolean isImpatient;
  private volatile boolean closed;
  private volatile boolean lags;
  private volatile boolean isRefusing;

  private Pulse(
      Address gateway,
      List<Address> alternatives,
      boolean isImpatient,
      Probes probes,
      Runnable onSilence) {
    this.isImpatient = isImpatient;
    this.gateway = gateway;
    this.alternatives = alternatives;
    this.probes = probes;
    this.onSilence = onSilence;
  }

  /** Takes the gateways through which the job would gladly go on, if any. */
  static Pulse start(
      Address gateway,
      List<Address> alternatives,
      boolean isImpatient,
      Probes probes,
      Runnable onSilence) {
    Pulse pulse = new Pulse(gateway, alternatives, isImpatient, probes, onSilence);
    Thread.ofPlatform().daemon().start(pulse::watch);
    return pulse;
  }

  void add(WireConnection connection) {
    connections.add(connection);
  }

  /** Closes the connections, and ends the watch. */
  void close() {
    closed = true;
    connections.forEach(WireConnection::close);
  }

  /** Whether it has been slow to answer for a while, and another has not. */
  boolean lags() {
    return lags;
  }

  boolean isRefusing() {
    return isRefusing;
  }

  private void watch() {
    long aliveAt = System.nanoTime();
    long promptAt = aliveAt;
    while (!closed) {
      long seen = steps();
      LockSupport.parkNanos(patience().toNanos() / LOOKS);
      // A job with alternatives asks even while all is well, to learn how long an answer takes.
      if (closed || alternatives.isEmpty() && !standsAt(seen)) {
        aliveAt = System.nanoTime();
        continue;
      }
      Duration waited = patience();
      long askedAt = System.nanoTime();
      Answer answer = probes.ask(gateway, waited);
      if (!alternatives.isEmpty()) {
        isRefusing = answer == Answer.REFUSED;
        boolean isSlow = !isRefusing && System.nanoTime() - askedAt > usual().toNanos();
        promptAt = isSlow ? promptAt : System.nanoTime();
        lags = isSlow && System.nanoTime() - promptAt >= patience().toNanos() && isSlowAlone();
      }
      // Bytes that only filled a socket's buffer are no sign of life, so silence alone will do
      // here.
      if (lags && isImpatient && answer == Answer.NONE) {
        cutUnspared();
      }
      if (answer == Answer.GIVEN || !standsAt(seen)) {
        aliveAt = System.nanoTime();
      } else if (System.nanoTime() - aliveAt >= SILENCE.toNanos()
          && (waited.equals(SILENCE) || probes.ask(gateway, SILENCE) != Answer.GIVEN)
          && standsAt(seen)) {
        onSilence.run();
        connections.forEach(WireConnection::giveUp);
      }
    }
  }

  private void cutUnspared() {
    List<WireConnection> unspared = connections.stream().filter(it -> !it.isSpared()).toList();
    if (unspared.stream().anyMatch(WireConnection::isWaiting)) {
      onSilence.run();
      unspared.forEach(WireConnection::giveUp);
    }
  }

  private Duration patience() {
    return alternatives.isEmpty()
        ? SILENCE
        : patience(System.nanoTime() - began, probes.slowestNanos(alternatives));
  }

  /** How long a job that has other gateways waits for an answer. */
  static Duration patience(long ranNanos, long slowestNanos) {
    long ifStarved = Math.min(SLOWDOWN * slowestNanos, slowestNanos + MOST_SLACK.toNanos());
    long wanted = Math.max(ranNanos / PART_OF_RUN, ifStarved);
    return Duration.ofNanos(Math.clamp(wanted, LEAST_SILENCE.toNanos(), LONGEST_WAIT.toNanos()));
  }

  /** If the others are as slow, the fault is this machine's or the network's. */
  private boolean isSlowAlone() {
    Duration usual = usual();
    return alternatives.stream().anyMatch(other -> probes.ask(other, usual) == Answer.GIVEN)
        && (lags || probes.ask(gateway, usual) == Answer.NONE);
  }

  private Duration usual() {
    return LAST_CALL.plusNanos(probes.slowestNanos(alternatives));
  }

  private long steps() {
    return connections.stream().mapToLong(WireConnection::steps).sum();
  }

  private boolean standsAt(long steps) {
    return steps() == steps && isWaiting();
  }

  private boolean isWaiting() {
    return connections.stream().anyMatch(WireConnection::isWaiting);
  }
}
