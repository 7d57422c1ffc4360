package io.isochron.catalog.client;

import io.isochron.catalog.wire.Beacon;
import io.isochron.catalog.wire.CatalogMethods;
import io.isochron.catalog.wire.ProbeReply;
import io.isochron.catalog.wire.RecentChanges;
import io.isochron.core.run.MemoryFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
   * One run of a voter, whose beacon answers probes in its place.
   *
   * @param view null if it is on another machine
   * @param term that of the leader which a probe has confirmed
   * @param leads its voters, if it is that leader
   */
  record Witness(
      String member,
      MemoryFile.Name beacon,
      Beacon.@Nullable View view,
      long term,
      ProbeReply.@Nullable Electorate leads) {
    /**
     * What it would have answered to a probe that named this committed index. Null once its run has
     * ended, or its term or voters have changed.
     */
    @Nullable ProbeReply answer(Beacon.Sighting seen, long committed) {
      if (seen.term() > term) {
        return null;
      }
      if (leads == null) {
        boolean isQuiet = committed > 0 && seen.logEnd() == committed;
        return new ProbeReply(member, term, isQuiet, null, 0, 0, null, RecentChanges.ANY);
      }
      if (seen.votersIndex() > leads.index() || seen.stateIndex() == 0) {
        return null;
      }
      return new ProbeReply(
          member,
          term,
          false,
          new ProbeReply.Lead(seen.entry(), leads),
          Math.max(seen.stateIndex(), seen.readIndex()),
          seen.readIndex(),
          null,
          seen.changes());
    }
  }

  private record Tried(MemoryFile.Name name, Optional<Beacon.View> view) {}

  private final Map<String, Tried> byMember = new ConcurrentHashMap<>();
  private final Beacon.Finder finder;

  Beacons(Beacon.Finder finder) {
    this.finder = finder;
  }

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

  /** The voters whose beacons, here or elsewhere, may confirm a leader. By name. */
  List<Witness> witnessesOf(ProbeReply leader, ProbeReply.Electorate voters) {
    List<Witness> found = new ArrayList<>();
    new TreeMap<>(byMember)
        .forEach(
            (member, tried) -> {
              boolean leads = member.equals(leader.member());
              Beacon.View view = tried.view.orElse(null);
              // A later run is a follower, even in the same term, and may be behind.
              if (leads ? tried.name.equals(leader.beacon()) : voters.includes(member)) {
                Witness witness =
                    new Witness(member, tried.name, view, leader.term(), leads ? voters : null);
                if (view == null || witness.answer(view.look(Long.MAX_VALUE), 0) != null) {
                  found.add(witness);
                }
              }
            });
    return List.copyOf(found);
  }

  /** What a beacon shows, for a node on another machine. */
  Beacon.Sighting look(CatalogMethods.Look look) {
    Optional<Beacon.View> view = viewOf(look.member(), look.beacon());
    return view.isEmpty() ? Beacon.Sighting.NONE : view.get().look(look.stateIndex());
  }

  private Optional<Beacon.View> viewOf(ProbeReply answer) {
    MemoryFile.Name name = answer.beacon();
    return name == null ? Optional.empty() : viewOf(answer.member(), name);
  }

  private Optional<Beacon.View> viewOf(String member, MemoryFile.Name name) {
    Tried tried = byMember.get(member);
    if (tried == null || !tried.name.equals(name)) {
      tried = new Tried(name, finder.open(name));
      byMember.put(member, tried);
    }
    return tried.view;
  }
}
