package io.isochron.coordinator.write;

import io.isochron.catalog.Accepted;
import io.isochron.catalog.Catalog;
import io.isochron.catalog.Command;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the commits of statements on their own. Those that come while others are under way wait for
 * them, and then share one entry of the log. Thread-safe.
 */
final class CommitGroups {
  /**
   * One for each step of the way, so that none is idle: the gateway, the leader, the disks and the
   * answer.
   */
  private static final int MOST_UNDER_WAY = 4;

  /** A group takes no further commit once it has so many bytes of rows. */
  private static final int FULL_BYTES = 128 << 10;

  private static final class Waiting {
    final Command commit;
    final Deadline deadline;

    /** Empty if it was refused. */
    final CompletableFuture<Optional<Long>> delta = new CompletableFuture<>();

    Waiting(Command commit, Deadline deadline) {
      this.commit = commit;
      this.deadline = deadline;
    }
  }

  private final Catalog catalog;
  private final Scheduler scheduler;

  // Guarded by this.
  private final Deque<Waiting> queue = new ArrayDeque<>();
  private int underWay;

  CommitGroups(Catalog catalog, Scheduler scheduler) {
    this.catalog = catalog;
    this.scheduler = scheduler;
  }

  /** As {@link Catalog#submit}, of a {@link Command#isLoneCommit lone commit}. Gives its delta. */
  long commit(Command commit, Deadline deadline) {
    if (Format.written() < 5) {
      return catalog.submit(commit, deadline).delta();
    }
    Waiting waiting = new Waiting(commit, deadline);
    if (!queues(waiting)) {
      try {
        return catalog.submit(commit, deadline).delta();
      } finally {
        List<Waiting> next = nextOrRest();
        if (!next.isEmpty()) {
          scheduler.start(() -> sendFrom(next));
        }
      }
    }
    if (!scheduler.awaitDone(waiting.delta, deadline.remaining())) {
      throw giveUp(waiting);
    }
    // Alone, it hears the reason, and that costs no entry.
    return Futures.join(waiting.delta).orElseGet(() -> catalog.submit(commit, deadline).delta());
  }

  private synchronized boolean queues(Waiting waiting) {
    if (underWay < MOST_UNDER_WAY) {
      underWay++;
      return false;
    }
    return queue.add(waiting);
  }

  private synchronized IsochronException giveUp(Waiting waiting) {
    return queue.remove(waiting)
        ? SqlState.UNAVAILABLE.error(
            "the catalog did not answer within max_wait, and nothing was saved; see sys.nodes")
        : Catalog.unanswered();
  }

  private synchronized List<Waiting> nextOrRest() {
    List<Waiting> group = new ArrayList<>();
    for (long bytes = 0;
        !queue.isEmpty() && group.size() < Command.CommitEach.MOST && bytes < FULL_BYTES; ) {
      group.add(queue.remove());
      bytes += bytesOf(group.getLast().commit);
    }
    underWay -= group.isEmpty() ? 1 : 0;
    return group;
  }

  private static long bytesOf(Command commit) {
    return commit instanceof Command.IfUnchanged it
        ? bytesOf(it.commit())
            + it.rows().stream().mapToLong(read -> Long.BYTES * (long) read.hashes().length).sum()
        : ((Command.WriteRows) commit).rows().stream().mapToLong(it -> it.packed().length).sum();
  }

  private void sendFrom(List<Waiting> first) {
    for (List<Waiting> group = first; !group.isEmpty(); group = nextOrRest()) {
      try {
        tell(group, send(group));
      } catch (RuntimeException e) {
        if (e instanceof IsochronException it && it.state() != SqlState.OUTCOME_UNKNOWN) {
          group.forEach(each -> each.delta.complete(Optional.empty()));
        } else {
          group.forEach(each -> each.delta.completeExceptionally(e));
        }
      }
    }
  }

  private Accepted send(List<Waiting> group) {
    Duration longest =
        group.stream().map(it -> it.deadline.remaining()).max(Duration::compareTo).orElseThrow();
    return catalog.submit(
        new Command.CommitEach(group.stream().map(it -> it.commit).toList()),
        scheduler.deadline(longest));
  }

  /** The deltas of one entry have no gap between them. */
  private static void tell(List<Waiting> group, Accepted accepted) {
    long delta = accepted.delta() - Long.bitCount(accepted.answer());
    for (int nth = 0; nth < group.size(); nth++) {
      boolean isSaved = (accepted.answer() >>> nth & 1) != 0;
      group.get(nth).delta.complete(isSaved ? Optional.of(++delta) : Optional.empty());
    }
  }
}
