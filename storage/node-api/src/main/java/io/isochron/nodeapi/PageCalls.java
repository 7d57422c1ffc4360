package io.isochron.nodeapi;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Method;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks nodes for the pages of scans. On a slow link a reply waits behind those of other scans, and
 * neither end may take that for the other's silence. Thread-safe.
 */
final class PageCalls {
  /** A reply of this size may have held up others. */
  private static final int LONG_REPLY_BYTES = 64 << 10;

  /** A node answers within its patience, so after this long its reply is probably on the way. */
  private static final Duration LATE = ReadCalls.PAGE_PATIENCE.multipliedBy(2);

  private final Network network;
  private final Scheduler scheduler;

  /** For each node, when its last long reply arrived. */
  private final Map<String, Long> longReplyAt = new ConcurrentHashMap<>();

  /** For each node, when it may next be told that replies are late. */
  private final Map<String, Deadline> nextNotice = new ConcurrentHashMap<>();

  PageCalls(Network network, Scheduler scheduler) {
    this.network = network;
    this.scheduler = scheduler;
  }

  /**
   * Blocks, and gives a completed future. The timeout begins anew at each long reply of the node.
   */
  <Q> CompletableFuture<ReadCalls.Pages> await(
      Node node, Method<Q, ReadCalls.Pages> method, Q request, Duration timeout) {
    long began = scheduler.nanoTime();
    CompletableFuture<ReadCalls.Pages> reply =
        network.call(node.address(), method, request, ReadCalls.SCAN_IDLE);
    Futures.when(reply, pages -> arrived(node, pages), _ -> {});
    Deadline deadline = scheduler.deadline(timeout);
    while (!scheduler.awaitDone(reply, deadline.remainingUpTo(LATE))) {
      long extension = Math.max(0, longReplyAt.getOrDefault(node.name(), began) - began);
      deadline = new Deadline(scheduler, began + extension + timeout.toNanos());
      if (deadline.hasPassed()) {
        return CompletableFuture.failedFuture(
            SqlState.NODE_UNREACHABLE.error(
                method.name() + " to " + node.address() + " failed: no reply in time"));
      }
      sayRepliesAreLate(node);
    }
    return reply;
  }

  private void arrived(Node node, ReadCalls.Pages reply) {
    if (reply.pages().stream().mapToLong(page -> page.bytes().length).sum() >= LONG_REPLY_BYTES) {
      longReplyAt.put(node.name(), scheduler.nanoTime());
    }
  }

  private void sayRepliesAreLate(Node node) {
    Deadline next = nextNotice.get(node.name());
    if (next == null || next.hasPassed()) {
      nextNotice.put(node.name(), scheduler.deadline(LATE.dividedBy(2)));
      Futures.bestEffort(
          network.call(node.address(), ReadCalls.PAGES_ARE_LATE, Done.DONE, LATE),
          "saying that pages are late");
    }
  }
}
