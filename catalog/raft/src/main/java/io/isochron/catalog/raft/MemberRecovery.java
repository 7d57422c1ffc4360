package io.isochron.catalog.raft;

import io.isochron.catalog.raft.MemberMethods.Force;
import io.isochron.catalog.raft.MemberMethods.Preview;
import io.isochron.catalog.recovery.KeptLog;
import io.isochron.catalog.recovery.Witnesses;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's part in {@code cluster recover}. */
final class MemberRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRecovery.class);

  private final MemberLifecycle member;
  private final Peers peers;
  private final Scheduler scheduler;

  /** Those of the latest plan. Guarded by the member's lock. */
  private @Nullable Witnesses planned;

  MemberRecovery(MemberLifecycle member, Peers peers) {
    this.member = member;
    this.peers = peers;
    scheduler = peers.scheduler();
  }

  Preview preview() {
    return member.exclusively(
        () -> {
          RaftImage image = member.image();
          KeptLog kept = keptLog(image);
          planned = kept.witnesses();
          CatalogState state = kept.state();
          return new Preview(
              image.last(),
              state.index(),
              state.lastDelta(),
              List.copyOf(state.nodes().values()),
              kept.helper(),
              kept.confirmedDelta(),
              kept.witnesses().seenLater(state),
              kept.witnesses().unheard());
        });
  }

  private KeptLog keptLog(RaftImage image) {
    List<KeptLog.Logged> log =
        HeldEntries.recovered(image.decodedEntries()).stream()
            .filter(it -> it.logged().hasStateMachineLogEntry())
            .map(
                it -> new KeptLog.Logged(it.logged().getTerm(), it.logged().getIndex(), it.bytes()))
            .toList();
    return KeptLog.of(member.name(), () -> member.restore(image), log, peers.network(), scheduler);
  }

  /**
   * Leaves this member as if it had been restarted. Without a leader it then needs the member that
   * is recovered from, so it cannot go on with a log that the recovered one outranks.
   */
  void standAside(Force force) {
    member.exclusively(
        () -> {
          requireNotAhead(force);
          member.sendToGate();
          requireNotAhead(force);
        });
  }

  private void requireNotAhead(Force force) {
    MemberStatus now = member.status();
    if (now.leads()
        || (now.clusterId() != null && !force.clusterId().equals(now.clusterId()))
        || (now.log() != null && force.expected().isBefore(now.log().last()))) {
      throw movedOn();
    }
  }

  void force(Force force) {
    member.exclusively(
        () -> {
          requireUnchanged(force);
          if (member.log().isPresent()) {
            member.sendToGate();
            requireUnchanged(force);
          }
          KeptLog kept = keptLog(member.image());
          if (planned != null) {
            kept.witnesses().requireHeardAsIn(planned);
          }
          if (kept.state().index() != force.keptIndex()) {
            throw movedOn();
          }
          member.silently(
              () -> {
                enlistOthers(force);
                LOG.warn(
                    "Recovering the catalog from the log of {}, with voters {}",
                    member.name(),
                    force.voters().keySet());
                member.store(
                    InitialRaftStates.recovered(kept, force, scheduler.now(), scheduler.random()));
              });
        });
  }

  private void enlistOthers(Force force) {
    force.voters().entrySet().stream()
        .filter(voter -> !voter.getKey().equals(member.name()))
        .map(voter -> scheduler.spawn(() -> enlist(voter.getKey(), voter.getValue(), force)))
        .toList()
        .forEach(Futures::join);
  }

  private Done enlist(String name, String address, Force force) {
    try {
      return peers.enlist(address, force);
    } catch (IsochronException e) {
      if (e.state() != SqlState.NODE_UNREACHABLE) {
        throw e;
      }
      throw SqlState.UNAVAILABLE.error(
          "nothing was recovered, as %s has no answer from %s; mend that link, or stop %s and plan again"
              .formatted(member.name(), name, name),
          e);
    }
  }

  private void requireUnchanged(Force force) {
    MemberStatus now = member.status();
    if (now.leads()
        || now.log() == null
        || !now.log().last().equals(force.expected())
        || !force.clusterId().equals(now.clusterId())) {
      throw movedOn();
    }
  }

  private static IsochronException movedOn() {
    return SqlState.ROLLED_BACK.error(
        "the catalog has moved on since the recovery was planned; look at it again");
  }
}
