package io.isochron.catalog.client;

import io.isochron.catalog.wire.ProbeReply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fewest members that can confirm the leader of a term and its voters, as a probe found them.
 *
 * @param near those whose beacons are on this machine
 * @param asked those that they need, the leader first if it is one
 * @param standIns the far witnesses that can take the place of the last of those
 * @param needsQuiet whether that is the leader's place, so that the proof is of a quiet majority
 */
record ProbePlan(
    long term,
    long votersIndex,
    List<Beacons.Witness> near,
    List<Voter> asked,
    List<Beacons.Witness> standIns,
    boolean needsQuiet) {
  static final ProbePlan NONE = new ProbePlan(0, 0, List.of(), List.of(), List.of(), false);

  /** A member, and its beacon if that may be read for it. */
  record Voter(String name, Contact contact, Beacons.@Nullable Witness witness) {}

  static ProbePlan of(
      ProbeReply leader,
      ProbeReply.Electorate voters,
      List<Beacons.Witness> all,
      List<Voter> asked) {
    List<Beacons.Witness> near = all.stream().filter(it -> it.view() != null).toList();
    List<String> kept = new ArrayList<>();
    near.forEach(it -> kept.add(it.member()));
    asked.subList(0, asked.size() - 1).forEach(it -> kept.add(it.name));
    List<Beacons.Witness> standIns =
        all.stream()
            .filter(it -> !kept.contains(it.member()))
            .filter(it -> voters.carries(name -> kept.contains(name) || name.equals(it.member())))
            .toList();
    boolean needsQuiet = asked.getLast().name.equals(leader.member());
    return new ProbePlan(leader.term(), voters.index(), near, asked, standIns, needsQuiet);
  }

  boolean isFor(ProbeReply leader, ProbeReply.Lead lead) {
    return term == leader.term() && votersIndex == lead.voters().index();
  }

  /** Whether a stand-in is likely to give a proof, when this is the last index known committed. */
  boolean suits(Beacons.Witness standIn, long committed) {
    if (needsQuiet && standIn.leads() == null) {
      for (Beacons.Witness witness : near) {
        if (witness.view() == null || witness.view().logEnd() != committed) {
          return false;
        }
      }
    }
    return true;
  }
}
