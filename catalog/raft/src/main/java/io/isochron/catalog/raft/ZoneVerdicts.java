package io.isochron.catalog.raft;

import io.isochron.catalog.LogZones;
import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.machine.SecondZone;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Backoff;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At the leader, marks the entries that must reach a {@link SecondZone}, and logs whether they did.
 * Thread-safe.
 */
final class ZoneVerdicts {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneVerdicts.class);

  /** Nothing runs meanwhile, not even the entry that marks a member as down. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final RatisLog log;
  private final HeldEntries held;
  private final ElectionTimeouts pace;
  private final Scheduler scheduler;
  private final AtomicBoolean isDeciding = new AtomicBoolean();

  ZoneVerdicts(RatisLog log, HeldEntries held, ElectionTimeouts pace, Scheduler scheduler) {
    this.log = log;
    this.held = held;
    this.pace = pace;
    this.scheduler = scheduler;
  }

  /** A request as the rules are to see it. Only they show whether it makes a delta. */
  Entry mark(Entry entry) {
    if (!(entry.request() instanceof Request.Submit)
        || Format.written() < 4
        || !LogZones.of(log.replica().state()).areNamed()) {
      return entry;
    }
    Voters voters = log.voters();
    LogZones zones = zonesOf(voters);
    if (!zones.mayCommitInOne(voters.names())) {
      return entry;
    }
    return entry.with(zones.canCommit() ? new SecondZone.Awaited() : new SecondZone.Missed(0));
  }

  private LogZones zonesOf(Voters voters) {
    return LogZones.of(log.replica().state())
        .withSparesThat(spare -> voters.all().containsKey(spare.name()));
  }

  /** Is called when an entry is held, and when this member begins to lead. Does not block. */
  void wake() {
    if (isDue() && isDeciding.compareAndSet(false, true)) {
      scheduler.start(
          () -> {
            while (isDue()) {
              try {
                decideOldest();
              } catch (IsochronException e) {
                LOG.debug("No verdict was logged: {}", e.getMessage());
                scheduler.sleep(Duration.ofMillis(10));
              }
            }
            isDeciding.set(false);
            wake();
          });
    }
  }

  private boolean isDue() {
    return !held.isEmpty() && log.isLeader();
  }

  private void decideOldest() {
    long term = log.term();
    List<Long> waiting = held.undecided();
    Deadline deadline = scheduler.deadline(PATIENCE.plus(pace.slack()));
    Backoff pauses = new Backoff(Duration.ofNanos(100_000), Duration.ofMillis(10));
    while (!waiting.isEmpty() && log.lead(term) != null) {
      LogZones zones = zonesOf(log.voters());
      Optional<Long> reached =
          waiting.reversed().stream()
              .filter(
                  index ->
                      zones.areEnough(member -> log.isOnDiskOf(member.name(), held.restsOn(index))))
              .findFirst();
      // What a follower held in another term may have been replaced since.
      if ((reached.isPresent() || deadline.hasPassed()) && log.term() == term) {
        var verdict =
            new SecondZone.Verdict(reached.orElse(waiting.getLast()), reached.isPresent());
        Futures.join(log.commit(Entry.untimed(new Request.Barrier()).with(verdict)));
        return;
      }
      scheduler.sleep(pauses.next());
      waiting = held.undecided();
    }
  }
}
