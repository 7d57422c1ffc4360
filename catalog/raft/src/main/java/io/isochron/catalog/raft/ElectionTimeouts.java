package io.isochron.catalog.raft;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;

/**
 * Stretches the longest election timeout to fit the disks. With a fixed one, a sync that outlasts
 * it deposes the leader, and then spoils every election. No promise rests on these times.
 */
final class ElectionTimeouts {
  /** Timeouts are drawn at random up to the longest, and most of them must outlast a vote. */
  private static final int STRETCH = 6;

  /** The plain timeouts have room for this much. */
  private static final long USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A member that wakes from a pause answers very late, but only once. */
  private static final long MOST_RISE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RaftProperties properties;

  /** The longest that a recent vote or append took. Each quicker one takes an eighth off. */
  private final AtomicLong slowestNanos = new AtomicLong();

  ElectionTimeouts(RaftProperties properties) {
    this.properties = properties;
  }

  /** Notes an append that has just been answered, here or by a follower. */
  void appended(long beganNanos) {
    slowestNanos.accumulateAndGet(
        System.nanoTime() - beganNanos,
        (slowest, took) -> Math.clamp(took, slowest - slowest / 8, slowest + MOST_RISE_NANOS));
  }

  /** The same for a vote. Until it has followed someone, Ratis takes its timeout from elsewhere. */
  void voted(long beganNanos) {
    appended(beganNanos);
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        properties, stretched(RatisSettings.MOST_FIRST_ELECTION_TIMEOUT));
  }

  /** What to add to a timeout. */
  Duration slack() {
    return Duration.ofNanos(STRETCH * Math.max(0, slowestNanos.get() - USUAL_NANOS));
  }

  private TimeDuration stretched(TimeDuration plain) {
    return plain.add(slack().toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Ratis asks for its timeouts each time that it needs them, but offers no way to change them. */
  void govern(RaftServer.Division division) {
    DivisionProperties plain = division.properties();
    DivisionProperties paced =
        new DivisionProperties() {
          @Override
          public TimeDuration maxRpcTimeout() {
            return stretched(plain.maxRpcTimeout());
          }

          @Override
          public TimeDuration minRpcTimeout() {
            return plain.minRpcTimeout();
          }

          @Override
          public TimeDuration rpcSleepTime() {
            return plain.rpcSleepTime();
          }

          @Override
          public TimeDuration rpcSlownessTimeout() {
            return plain.rpcSlownessTimeout();
          }
        };
    RatisInternals.setTimeouts(division, paced);
  }
}
