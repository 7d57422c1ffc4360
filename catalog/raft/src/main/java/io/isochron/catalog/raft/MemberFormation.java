package io.isochron.catalog.raft;

import io.isochron.catalog.raft.MemberMethods.Form;
import io.isochron.catalog.state.CatalogState;
import io.isochron.core.error.SqlState;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gives an empty member the first state of a cluster, which is new or restored from a backup. */
final class MemberFormation {
  private final MemberLifecycle member;
  private final Peers peers;
  private final int segmentDeltas;

  /** Guarded by the member's lock. */
  private @Nullable RestoredHistory heir;

  MemberFormation(MemberLifecycle member, Peers peers, int segmentDeltas) {
    this.member = member;
    this.peers = peers;
    this.segmentDeltas = segmentDeltas;
  }

  /**
   * Every member must be empty, which this one checks for itself in case the request is a late
   * copy.
   */
  private void ifUnformed(Form form, Runnable work) {
    member.exclusively(
        () -> {
          if (form.clusterId().equals(member.status().clusterId())) {
            return;
          }
          Map<String, String> members = InitialRaftStates.members(form.nodes());
          Map<String, MemberStatus> statuses = peers.askAll(members.values(), MemberMethods.STATUS);
          members.forEach((name, address) -> requireEmpty(name, address, statuses.get(address)));
          if (!members.containsKey(member.name())) {
            throw SqlState.BAD_CONFIGURATION.error(
                "%s is not among the members %s".formatted(member.name(), members));
          }
          work.run();
        });
  }

  void form(Form form) {
    ifUnformed(
        form,
        () ->
            member.store(
                InitialRaftStates.formed(member.newReplica(form.clusterId()), form.nodes())));
  }

  void inherit(MemberMethods.Inherit next) {
    ifUnformed(next.form(), () -> heir(next.form().clusterId()).add(next.deltas(), next.events()));
  }

  void inheritState(MemberMethods.StatePart part) {
    ifUnformed(part.form(), () -> heir(part.form().clusterId()).add(part));
  }

  void formFrom(Form form) {
    UUID cluster = form.clusterId();
    ifUnformed(
        form,
        () -> {
          CatalogState state = heir(cluster).state();
          member.store(
              InitialRaftStates.restored(
                  member.newReplica(cluster), state, heir(cluster).historyOf(state)));
          heir = null;
        });
  }

  private RestoredHistory heir(UUID cluster) {
    if (heir == null || !heir.isFor(cluster)) {
      heir = new RestoredHistory(member.history(cluster), segmentDeltas);
    }
    return heir;
  }

  private static void requireEmpty(String name, String address, @Nullable MemberStatus status) {
    if (status == null) {
      throw SqlState.NODE_UNREACHABLE.error(
          "%s does not answer at %s; start every catalog member".formatted(name, address));
    }
    if (!status.name().equals(name)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s answers at %s, in place of %s".formatted(status.name(), address, name));
    }
    if (status.clusterId() != null) {
      throw SqlState.DUPLICATE_OBJECT.error(
          "%s already belongs to cluster %s; a cluster is formed only once"
              .formatted(name, status.clusterId()));
    }
  }
}
