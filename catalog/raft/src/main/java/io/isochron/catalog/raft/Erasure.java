package io.isochron.catalog.raft;

import io.isochron.catalog.machine.Entry;
import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.ReplicatedLog;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Takes a purged table's small writes, whose rows are in the log and the snapshot, off a member's
 * disk. One thread at a time.
 *
 * <p>Ratis deletes only whole files of its log, and begins a new one only when the last is full. So
 * the leader fills it, and then each member takes a snapshot and deletes what that covers.
 */
final class Erasure {
  static final Duration PAUSE = Duration.ofSeconds(2);
  private static final int MOST_PADDING_BYTES = 2 << 20;

  private final ReplicatedLog log;
  private final RaftLog files;
  private final RatisMachine machine;
  private final Scheduler scheduler;
  private final int segmentBytes;
  private long padded = RaftLog.INVALID_LOG_INDEX;
  private long saved = RaftLog.INVALID_LOG_INDEX;

  Erasure(
      ReplicatedLog log,
      RaftLog files,
      RatisMachine machine,
      Scheduler scheduler,
      int segmentBytes) {
    this.log = log;
    this.files = files;
    this.machine = machine;
    this.scheduler = scheduler;
    this.segmentBytes = segmentBytes;
  }

  /** Takes the next step, if any is owed. The pause after padding lets the others store it. */
  void step() {
    long purge = machine.lastPurge();
    if (padded < purge && log.isLeader()) {
      for (int left = segmentBytes; left > 0; left -= MOST_PADDING_BYTES) {
        append(new Request.Padding(new byte[Math.min(left, MOST_PADDING_BYTES)]));
      }
      append(new Request.Barrier());
      padded = purge;
    } else if (saved < purge || holdsEntry(purge)) {
      if (saved < machine.getLastAppliedTermIndex().getIndex()) {
        saved = Math.max(saved, machine.saveSnapshot());
      }
      // Installing a snapshot drops it without an answer, and the next step then asks again.
      CompletableFuture<Long> purged = files.purge(saved);
      if (scheduler.awaitDone(purged, PAUSE)) {
        Futures.join(purged);
      }
    }
  }

  private boolean holdsEntry(long index) {
    return index != RaftLog.INVALID_LOG_INDEX && files.getTermIndex(index) != null;
  }

  private void append(Request request) {
    Futures.join(log.append(new Entry(scheduler.now(), request)));
  }
}
