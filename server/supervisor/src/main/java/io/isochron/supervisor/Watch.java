package io.isochron.supervisor;

import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Polls every node, and keeps what each last said. {@link Health} judges that. Thread-safe. */
final class Watch {
  /** The pause between two rounds of polls. */
  static final Duration TICK = Duration.ofMillis(250);

  private final Peers peers;
  private final Map<Boot, Contact> contacts = new ConcurrentHashMap<>();
  private @Nullable Long lastRound;

  Watch(Peers peers) {
    this.peers = peers;
  }

  /**
   * Does not block. Returns the time since the last round, but little if that was long ago: this
   * node was then paused, and may not have read the answers yet.
   */
  synchronized Duration poll(CatalogState state) {
    long now = peers.scheduler().nanoTime();
    long watched = lastRound == null ? 0 : Math.min(now - lastRound, TICK.toNanos() * 5 / 4);
    lastRound = now;
    contacts
        .keySet()
        .retainAll(
            state.nodes().values().stream().map(Node::currentBoot).collect(Collectors.toSet()));
    state.nodes().values().forEach(node -> contact(node).poll(node, watched));
    return Duration.ofNanos(watched);
  }

  synchronized void forget() {
    contacts.clear();
    lastRound = null;
  }

  /** That with a node's present run, which may not have been polled yet. */
  Contact contact(Node node) {
    return contacts.computeIfAbsent(node.currentBoot(), boot -> new Contact(peers, boot));
  }

  /** What a node's present run last reported, unless it has since failed to answer. */
  HealthCalls.@Nullable Report report(Node node) {
    return contact(node).report();
  }

  /** What a node reports of a copy, if that copy is serving, and has its history. */
  HealthCalls.@Nullable CopyReport serving(Node node, CopyId id) {
    HealthCalls.CopyReport copy = applying(node, id);
    return copy != null && copy.condition() == HealthCalls.Condition.SERVING ? copy : null;
  }

  /** The same, though it may lack its history. */
  HealthCalls.@Nullable CopyReport applying(Node node, CopyId id) {
    HealthCalls.Report report = report(node);
    HealthCalls.CopyReport copy = report == null ? null : report.copies().get(id);
    return copy != null && copy.condition().applies() ? copy : null;
  }
}
