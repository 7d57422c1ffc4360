package io.isochron.catalog.raft;

import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader hand over when its own disk is what commits wait for. Raft counts an entry only once
 * the leader has synced it, however many followers have.
 */
final class SlowDiskWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SlowDiskWatch.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  /** A sync that ends this long after the followers' is slow. A quicker one clears the record. */
  private static final Duration SLOW = Duration.ofMillis(200);

  /** How long commits may wait for slow syncs in a row. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Members that share a busy disk must not keep passing the lead around. */
  private static final Duration BETWEEN_HANDOVERS = Duration.ofSeconds(10);

  private final RatisLog log;
  private final Scheduler scheduler;

  /** How many looks in a row have found commits waiting for slow syncs. */
  private long waited;

  /** The entry that the last look waited for. */
  private long judged;

  private SlowDiskWatch(RatisLog log, Scheduler scheduler) {
    this.log = log;
    this.scheduler = scheduler;
  }

  /** Watches until the log is closed. */
  static void start(RatisLog log, Scheduler scheduler) {
    SlowDiskWatch watch = new SlowDiskWatch(log, scheduler);
    scheduler.start(
        () -> {
          while (!log.isStopped()) {
            scheduler.sleep(LOOK_EVERY);
            watch.look();
          }
        });
  }

  private void look() {
    Map<String, Long> followers = log.isLeader() ? log.followers() : Map.of();
    // The others must be a majority by themselves, or the next leader would need this disk too.
    int majority = (followers.size() + 1) / 2 + 1;
    if (followers.size() < majority) {
      waited = 0;
      return;
    }
    List<Map.Entry<String, Long>> bestFirst =
        followers.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .toList();
    long theirs = bestFirst.get(majority - 1).getValue();
    long looks = 0;
    for (; log.synced() < theirs && log.isLeader() && !isTooLong(looks); looks++) {
      scheduler.sleep(LOOK_EVERY);
    }
    if (isTooLong(looks)) {
      handOverTo(bestFirst.getFirst().getKey());
    } else if (looks >= SLOW.dividedBy(LOOK_EVERY)) {
      waited += looks;
    } else if (theirs > judged) {
      waited = 0;
    }
    judged = theirs;
  }

  /** Looks are counted, and not time, so that a pause of this process blames no disk. */
  private boolean isTooLong(long looks) {
    return waited + looks >= PATIENCE.dividedBy(LOOK_EVERY);
  }

  private void handOverTo(String member) {
    LOG.warn("Commits wait for this member's disk, so it hands the lead over to {}", member);
    waited = 0;
    Futures.bestEffort(log.handOverTo(member), "handing over");
    scheduler.sleep(BETWEEN_HANDOVERS);
  }
}
