package io.isochron.catalog.client;

import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.RecentChanges;
import io.isochron.core.run.MemoryFile;
import io.isochron.core.run.SharedWords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Takes the word of the members on this machine without a message. Thread-safe. */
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

  /**
   * A voter on this machine, whose beacon answers probes in its place.
   *
   * @param term that of the leader which a probe has confirmed
   * @param leads its voters, if it is that leader
   */
  record Witness(
      String member, Beacon.View view, long term, ProbeReply.@Nullable Electorate leads) {
    /**
     * What it would answer now. Null once its run has ended, or its term or voters have changed.
     */
    @Nullable ProbeReply answer(long askersState) {
      if (leads == null) {
        return view.knowsNoTermAfter(term)
            ? new ProbeReply(member, term, false, null, 0, 0, null, RecentChanges.ANY)
            : null;
      }
      long entry = view.entry();
      long stateIndex = view.stateIndex();
      long readIndex = view.readIndex();
      RecentChanges changes = view.changesAfter(askersState, readIndex);
      // Read last, since a member goes on showing what it applies once it has been deposed.
      if (!view.knowsNoTermAfter(term) || view.votersIndex() > leads.index()) {
        return null;
      }
      var lead = new ProbeReply.Lead(entry, leads);
      return new ProbeReply(
          member, term, false, lead, Math.max(stateIndex, readIndex), readIndex, null, changes);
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

  /** Opens the beacon of the run that has answered, if that is new and on this machine. */
  void note(ProbeReply answer) {
    var _ = viewOf(answer);
  }

  /** Whether any member has a beacon, here or elsewhere. */
  boolean exist() {
    return !byMember.isEmpty();
  }

  /** Those on this machine who would confirm a leader now. */
  List<Witness> witnessesOf(ProbeReply leader, ProbeReply.Electorate voters) {
    List<Witness> found = new ArrayList<>();
    byMember.forEach(
        (member, tried) -> {
          boolean leads = member.equals(leader.member());
          tried
              .view
              .filter(view -> view.knowsNoTermAfter(leader.term()))
              // A later run is a follower, even in the same term, and may be behind.
              .filter(
                  view -> !leads || (tried.name.equals(leader.beacon()) && view.stateIndex() > 0))
              .ifPresent(
                  view ->
                      found.add(new Witness(member, view, leader.term(), leads ? voters : null)));
        });
    return List.copyOf(found);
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
