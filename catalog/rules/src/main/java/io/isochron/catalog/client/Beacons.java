package io.isochron.catalog.client;

import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.SharedWords;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a leader again without a message, where it and a majority of its voters are on this
 * machine. Thread-safe.
 */
final class Beacons {
  /** A leader that a probe has confirmed, and the beacons of those who confirmed it. */
  record Quorum(long term, ProbeReply.Lead lead, Beacon.View leader, List<Beacon.View> all) {
    boolean hasMovedOn() {
      return leader.entry() > lead.committed();
    }

    /** The read index that a probe would prove now, or {@link Freshness#UNKNOWN}. */
    long readIndex() {
      // Read first, since a member goes on showing what it applies once it has been deposed.
      long shown = leader.readIndex();
      for (int i = 0; i < all.size(); i++) {
        if (!all.get(i).knowsNoTermAfter(term)) {
          return Freshness.UNKNOWN;
        }
      }
      return leader.votersIndex() <= lead.voters().index() ? shown : Freshness.UNKNOWN;
    }
  }

  private record Tried(MemoryFile.Name name, Optional<Beacon.View> view) {}

  private final Map<String, Tried> byMember = new ConcurrentHashMap<>();

  /** Null unless enough of those who answered have beacons here. */
  @Nullable Quorum quorumOf(ProbeReply leader, ProbeReply.Lead lead, List<ProbeReply> answers) {
    Beacon.View leaders = viewOf(leader).orElse(null);
    if (leaders == null) {
      return null;
    }
    Map<String, Beacon.View> views = new HashMap<>();
    answers.stream()
        .filter(answer -> answer.term() <= leader.term())
        .forEach(answer -> viewOf(answer).ifPresent(it -> views.put(answer.member(), it)));
    return lead.voters().carries(views::containsKey)
        ? new Quorum(leader.term(), lead, leaders, List.copyOf(views.values()))
        : null;
  }

  private Optional<Beacon.View> viewOf(ProbeReply answer) {
    MemoryFile.Name name = answer.beacon();
    if (name == null) {
      return Optional.empty();
    }
    Tried tried = byMember.get(answer.member());
    if (tried == null || !tried.name.equals(name)) {
      tried = new Tried(name, SharedWords.open(name).map(Beacon.View::new));
      byMember.put(answer.member(), tried);
    }
    return tried.view;
  }
}
