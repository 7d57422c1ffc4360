package io.isochron.supervisor;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Boot;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Polls every node, and keeps what each last said. Thread-safe. */
final class Watch {
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  /** Being marked down only steers requests away from most nodes... */
  private static final Duration DOWN_AFTER = Duration.ofSeconds(2);

  /** ...but it costs a gateway its open writes. */
  private static final Duration GATEWAY_DOWN_AFTER = Duration.ofSeconds(5);

  /** One failed poll proves nothing: it may be this node that was paused. */
  private static final int FAILURES_TO_BELIEVE = 2;

  private static final class Contact {
    boolean polling;
    @Nullable Boot answered;
    HealthCalls.@Nullable Report report;
    int failures;
    long firstFailureAt;

    /** When the first poll was sent that has not been answered. */
    long askedAt;
  }

  private final Peers peers;
  private final Map<Boot, Contact> contacts = new LinkedHashMap<>();

  Watch(Peers peers) {
    this.peers = peers;
  }

  /** Polls each node that is not being polled already. Does not block. */
  synchronized void poll(CatalogState state) {
    contacts
        .keySet()
        .retainAll(
            state.nodes().values().stream().map(Node::currentBoot).collect(Collectors.toSet()));
    for (Node node : state.nodes().values()) {
      Contact contact = contacts.computeIfAbsent(node.currentBoot(), _ -> new Contact());
      if (contact.polling) {
        continue;
      }
      contact.polling = true;
      if (contact.failures == 0) {
        contact.askedAt = peers.scheduler().nanoTime();
      }
      if (node.isEngine()) {
        Futures.when(
            peers.call(node, HealthCalls.REPORT, Done.DONE, TIMEOUT),
            report -> heard(contact, report.boot(), report),
            _ -> missed(contact));
      } else {
        Futures.when(
            peers.call(node, HealthCalls.PING, Done.DONE, TIMEOUT),
            boot -> heard(contact, boot, null),
            _ -> missed(contact));
      }
    }
  }

  synchronized void forget() {
    contacts.clear();
  }

  /** What a node's present run last reported, unless it has since failed to answer. */
  synchronized HealthCalls.@Nullable Report report(Node node) {
    Contact contact = contacts.get(node.currentBoot());
    return contact != null && node.currentBoot().equals(contact.answered) ? contact.report : null;
  }

  /** What a node reports of a copy, if that copy is serving. */
  HealthCalls.@Nullable CopyReport serving(Node node, CopyId id) {
    HealthCalls.Report report = report(node);
    HealthCalls.CopyReport copy = report == null ? null : report.copies().get(id);
    return copy != null && copy.condition() == HealthCalls.Condition.SERVING ? copy : null;
  }

  private boolean hasBeenSilentFor(Node node, Duration span) {
    Contact contact = contacts.get(node.currentBoot());
    return contact != null
        && contact.failures >= FAILURES_TO_BELIEVE
        && peers.scheduler().nanoTime() - contact.firstFailureAt >= span.toNanos();
  }

  /** The same, counted from before the first poll's timeout, for a node that is marked down. */
  synchronized boolean hasBeenAwayFor(Node node, Duration span) {
    Contact contact = contacts.get(node.currentBoot());
    return !node.up()
        && contact != null
        && contact.failures >= FAILURES_TO_BELIEVE
        && peers.scheduler().nanoTime() - contact.askedAt >= span.toNanos();
  }

  /** The commands that bring the catalog's view of who is up in line with the polls. */
  synchronized List<Command> marks(CatalogState state) {
    List<Command> marks = new ArrayList<>();
    for (Node node : state.nodes().values()) {
      Boot boot = node.currentBoot();
      Contact contact = contacts.get(boot);
      if (hasBeenSilentFor(
          node, node.role().equals(Node.GATEWAY) ? GATEWAY_DOWN_AFTER : DOWN_AFTER)) {
        // A gateway may have opened a write after it was marked down, and only then died.
        if (node.up()
            || state.sessions().hasLocksOf(boot)
            || state.writes().values().stream()
                .anyMatch(it -> it.gateway().equals(boot) || it.streams().containsValue(boot))) {
          marks.add(new Command.Mark(boot, false));
        }
      } else if (!node.up() && contact != null && boot.equals(contact.answered)) {
        marks.add(new Command.Mark(boot, true));
      }
    }
    return marks;
  }

  private synchronized void heard(Contact contact, Boot boot, HealthCalls.@Nullable Report report) {
    contact.polling = false;
    contact.answered = boot;
    contact.report = report;
    contact.failures = 0;
  }

  private synchronized void missed(Contact contact) {
    contact.polling = false;
    contact.answered = null;
    contact.report = null;
    if (contact.failures++ == 0) {
      contact.firstFailureAt = peers.scheduler().nanoTime();
    }
  }
}
