package io.isochron.host.stage;

import io.isochron.catalog.state.Node;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Signal;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Pings some nodes all at once, and names them in the order of their answers. So any number of dead
 * ones cost one timeout, and nothing if a live one will do. For one thread.
 */
final class RollCall {
  private final Peers peers;
  private final Duration timeout;
  private final Queue<Node> answered = new ConcurrentLinkedQueue<>();
  private final AtomicInteger open = new AtomicInteger();
  private final Signal heard = new Signal();

  RollCall(Peers peers, Duration timeout) {
    this.peers = peers;
    this.timeout = timeout;
  }

  void call(List<Node> nodes) {
    open.addAndGet(nodes.size());
    for (Node node : nodes) {
      Futures.when(
          peers.call(node, HealthCalls.PING, Done.DONE, timeout),
          _ -> {
            answered.add(node);
            settle();
          },
          _ -> settle());
    }
  }

  private void settle() {
    open.decrementAndGet();
    heard.raise();
  }

  /** The next node that answers, or null if none does in this time. */
  @Nullable Node next(Duration wait) {
    heard.await(() -> open.get() == 0 || !answered.isEmpty(), peers.scheduler().deadline(wait));
    return answered.poll();
  }
}
