package io.isochron.catalog.raft;

import io.isochron.catalog.machine.Request;
import io.isochron.catalog.member.AgreedTime;
import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;

/**
 * Adds and removes voters, at the leader. Each change can be repeated, and finishes what an earlier
 * attempt began. A member is listed in the catalog for as long as it might lead.
 */
record Membership(RatisLog log, Peers peers, AgreedTime clock) {
  void add(Node member) {
    alone(() -> seat(member));
  }

  void remove(String name) {
    Node listed = log.replica().state().nodes().get(name);
    if (listed == null || !listed.spare()) {
      alone(() -> unseat(name));
      return;
    }
    // Asking again would remove a voter, where the operator meant a spare.
    boolean isIdle = !log.voters().all().containsKey(name) && tryAlone(() -> unseat(name));
    if (!isIdle) {
      throw SqlState.OBJECT_IN_USE.error(
          "%s was not removed, since a spare is changing places with a member; see in sys.nodes which of them then votes"
              .formatted(name));
    }
  }

  /** Makes a change, unless another is under way. */
  void alone(Runnable change) {
    if (!tryAlone(change)) {
      throw anotherChange();
    }
  }

  private boolean tryAlone(Runnable change) {
    Lock lock = log.changeOfMembers();
    if (!lock.tryLock()) {
      return false;
    }
    try {
      change.run();
      return true;
    } finally {
      lock.unlock();
    }
  }

  private static IsochronException anotherChange() {
    return SqlState.NODE_UNREACHABLE.error("another change of members is under way; ask again");
  }

  private void seat(Node member) {
    if (!member.role().equals(Node.CATALOG)) {
      throw SqlState.INVALID_PARAMETER.error(
          "\"%s\" does not have the role %s".formatted(member.name(), Node.CATALOG));
    }
    Map<String, String> voters = settledVoters();
    if (member.spare()) {
      commit(new Request.Seat(member));
      return;
    }
    Map<String, String> wanted = new TreeMap<>(voters);
    wanted.put(member.name(), member.address());
    if (!running(wanted).contains(member.name())) {
      throw SqlState.NODE_UNREACHABLE.error(
          "%s has not caught up at %s; start it there with an empty folder"
              .formatted(member.name(), member.address()));
    }
    commit(new Request.Seat(member));
    Futures.join(log.changeVoters(voters, wanted));
  }

  private void unseat(String name) {
    Map<String, String> voters = settledVoters();
    Node listed = log.replica().state().nodes().get(name);
    if (listed != null && !listed.role().equals(Node.CATALOG)) {
      throw SqlState.INVALID_PARAMETER.error("\"%s\" is not a catalog member".formatted(name));
    }
    Map<String, String> wanted = new TreeMap<>(voters);
    if (wanted.remove(name) != null) {
      List<String> running = running(wanted);
      if (!Voters.isMajority(Set.copyOf(running), wanted)) {
        throw SqlState.UNAVAILABLE.error(
            "without %s, a majority of the catalog would not be running (%s of %s); start or add a member first"
                .formatted(name, running, wanted.keySet()));
      }
      if (name.equals(log.name())) {
        Futures.join(log.handOverTo(running.getFirst()));
        throw SqlState.NODE_UNREACHABLE.error(
            "%s has handed over to %s; ask again there".formatted(name, running.getFirst()));
      }
      Futures.join(log.changeVoters(voters, wanted));
    }
    commit(new Request.Unseat(name));
  }

  /**
   * After a barrier, so that a change which an earlier attempt logged is known to have committed.
   */
  Map<String, String> settledVoters() {
    Voters voters = log.voters();
    commit(new Request.Barrier());
    if (!voters.former().isEmpty() || !voters.hasSameMembers(log.voters())) {
      throw anotherChange();
    }
    return voters.current();
  }

  /** Those of these members whose Raft runs, in this cluster and under their own names. */
  List<String> running(Map<String, String> members) {
    return peers.askAll(members.values(), MemberMethods.STATUS).entrySet().stream()
        .filter(reply -> reply.getKey().equals(members.get(reply.getValue().name())))
        .map(Map.Entry::getValue)
        .filter(
            status ->
                status.waitingFor() == null && log.replica().clusterId().equals(status.clusterId()))
        .map(MemberStatus::name)
        .toList();
  }

  private void commit(Request request) {
    Futures.join(log.append(clock.stamp(request))).accepted();
  }
}
