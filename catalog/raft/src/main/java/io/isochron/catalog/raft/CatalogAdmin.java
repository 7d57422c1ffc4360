package io.isochron.catalog.raft;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.raft.MemberMethods.Force;
import io.isochron.catalog.raft.MemberMethods.Form;
import io.isochron.catalog.raft.MemberMethods.Preview;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.DeltaRecord;
import io.isochron.catalog.state.EventRecord;
import io.isochron.catalog.state.Node;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * What an operator can do to the catalog's members, from a process that need not be a node. Every
 * call blocks, and may be repeated after a failure.
 */
public final class CatalogAdmin {
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(50);

  private static final Duration SILENCE = Duration.ofSeconds(5);

  private static final int PART_BYTES = 2 << 20;

  private final Peers peers;
  private final List<String> addresses;

  /** Any one member's address is enough to find the others, once the cluster is formed. */
  public CatalogAdmin(Network network, Scheduler scheduler, List<String> memberAddresses) {
    peers = new Peers(network, scheduler);
    addresses = List.copyOf(memberAddresses);
  }

  /** What each member that answers says of itself, by address. */
  public Map<String, MemberStatus> survey() {
    return peers.survey(addresses);
  }

  /**
   * Forms a new cluster of these nodes, once every catalog member among them is up, and waits for
   * it to have a leader.
   *
   * @return the new cluster's id
   * @throws IsochronException {@code DUPLICATE_OBJECT} if any member already belongs to a cluster
   */
  public UUID bootstrap(List<Node> nodes, Deadline deadline) {
    Form form = new Form(UUID.randomUUID(), nodes);
    persist(() -> peers.call(founder(form), MemberMethods.FORM, form), deadline);
    persist(this::leader, deadline);
    return form.clusterId();
  }

  /**
   * Hands over the next deltas and events of a state that is to be restored. Every member must be
   * empty.
   */
  public void inherit(
      CatalogState state, List<DeltaRecord> deltas, List<EventRecord> events, Deadline deadline) {
    var next = new MemberMethods.Inherit(Form.of(state), deltas, events);
    int count = deltas.size() + events.size();
    if (count > 1
        && Codec.versioned(MemberMethods.Inherit.class).encode(next).length > PART_BYTES) {
      int deltasFirst = Math.min(deltas.size(), count / 2);
      int eventsFirst = count / 2 - deltasFirst;
      inherit(state, deltas.subList(0, deltasFirst), events.subList(0, eventsFirst), deadline);
      inherit(
          state,
          deltas.subList(deltasFirst, deltas.size()),
          events.subList(eventsFirst, events.size()),
          deadline);
    } else {
      persist(() -> peers.call(founder(next.form()), MemberMethods.INHERIT, next), deadline);
    }
  }

  /**
   * As {@link #bootstrap}, in a state all of whose deltas have been handed over. Each step of it
   * gets the time that the deadline now leaves.
   */
  public void restore(CatalogState state, Deadline deadline) {
    Duration patience = deadline.remaining();
    Supplier<Deadline> eachStep = () -> peers.scheduler().deadline(patience);
    Form form = Form.of(state);
    byte[] whole = Codec.versioned(CatalogState.class).encode(state);
    for (int offset = 0; offset < whole.length; offset += PART_BYTES) {
      byte[] bytes = Arrays.copyOfRange(whole, offset, Math.min(whole.length, offset + PART_BYTES));
      var part = new MemberMethods.StatePart(form, whole.length, offset, bytes);
      persist(() -> peers.call(founder(form), MemberMethods.INHERIT_STATE, part), eachStep.get());
    }
    persist(() -> peers.call(founder(form), MemberMethods.RESTORE, form), eachStep.get());
    persist(this::leader, eachStep.get());
  }

  /** Always the same member, so that two bootstraps at once cannot both succeed. */
  private static String founder(Form form) {
    return InitialRaftStates.members(form.nodes()).values().stream()
        .findFirst()
        .orElseThrow(
            () -> SqlState.BAD_CONFIGURATION.error("a cluster needs at least one catalog member"));
  }

  /** Gives a vote to a new member, once it has been started with an empty folder and caught up. */
  public void addMember(Node member, Deadline deadline) {
    persist(() -> peers.call(leader(), MemberMethods.ADD, member), deadline);
  }

  /** Takes a member out, dead or alive, unless those left would lack a running majority. */
  public void removeMember(String name, Deadline deadline) {
    persist(() -> peers.call(leader(), MemberMethods.REMOVE, name), deadline);
  }

  /**
   * Works out what {@link #recover} would do, and changes nothing. Refused if there is a leader.
   */
  public Recovery planRecovery() {
    Map<String, MemberStatus> statuses = leaderless(addresses);
    MemberStatus best =
        MemberStatus.best(statuses.values())
            .orElseThrow(
                () ->
                    SqlState.UNAVAILABLE.error(
                        "no member that answers has the catalog; start the stopped ones, which also finishes a recovery that was interrupted"
                            + " (`cluster up` does, in a local cluster); restore a backup only if none of them has its data"));
    UUID clusterId = requireNonNull(best.clusterId());
    if (statuses.values().stream()
        .anyMatch(status -> status.clusterId() != null && !clusterId.equals(status.clusterId()))) {
      throw SqlState.BAD_CONFIGURATION.error(
          "the members belong to different clusters; stop those that have the wrong data folder");
    }
    String source = Gate.addressOf(best, statuses);
    Preview preview = peers.callPatiently(source, MemberMethods.PREVIEW, Done.DONE);

    Roll roll = Roll.of(peers.copy(source, false));
    statuses.values().forEach(status -> roll.requireKnows(best.name(), status));
    Voters before = best.requireLog().voters();
    Map<String, String> voters = new TreeMap<>(Map.of(best.name(), source));
    Set<String> unheard = new TreeSet<>();
    before
        .all()
        .forEach(
            (name, address) -> {
              MemberStatus status = statuses.get(address);
              if (status != null
                  && preview.nodes().stream().anyMatch(it -> it.name().equals(name))) {
                voters.put(name, address);
              }
              if (status == null || status.hasLostBeyond(preview.last())) {
                unheard.add(name);
              }
            });
    Set<String> unknown = roll.missingFrom(statuses.values());
    unknown.removeAll(before.all().keySet());
    unheard.addAll(unknown);
    long highestTerm = statuses.values().stream().mapToLong(MemberStatus::term).max().orElseThrow();
    boolean couldHaveCommitted = !unknown.isEmpty() || before.couldCommitAlone(unheard);
    return new Recovery(
        clusterId,
        best.name(),
        preview.last(),
        highestTerm,
        voters,
        unheard,
        preview.keptIndex(),
        preview.helper(),
        preview.lastDelta(),
        // With no majority elsewhere, no later leader can have given out the log's last numbers.
        couldHaveCommitted ? preview.confirmedDelta() : preview.lastDelta(),
        preview.seenLater(),
        preview.nodesToAsk(),
        couldHaveCommitted);
  }

  /**
   * Carries out a plan, unless the catalog has moved on since, and waits for a leader.
   *
   * @param configured the cluster's nodes, of which some may have been added by entries that are
   *     lost
   */
  public void recover(Recovery plan, List<Node> configured, Deadline deadline) {
    Set<String> givenUp = new TreeSet<>();
    leaderless(plan.voters().values())
        .values()
        .forEach(status -> givenUp.addAll(status.acquaintances().keySet()));
    givenUp.removeAll(plan.voters().keySet());
    peers.callPatiently(
        requireNonNull(plan.voters().get(plan.source())),
        MemberMethods.FORCE,
        new Force(
            plan.clusterId(),
            plan.last(),
            plan.keptIndex(),
            plan.confirmedDelta(),
            peers.scheduler().now(),
            plan.highestTerm(),
            plan.voters(),
            List.copyOf(givenUp),
            configured));
    persist(this::leader, deadline);
  }

  private Map<String, MemberStatus> leaderless(Collection<String> awaited) {
    Map<String, MemberStatus> statuses = survey();
    // A command's first handshakes are slow, and a member that is late must not be taken for lost.
    Deadline deadline = peers.scheduler().deadline(SILENCE);
    while (!statuses.keySet().containsAll(awaited) && !deadline.hasPassed()) {
      peers.scheduler().sleep(BETWEEN_ATTEMPTS);
      statuses = survey();
    }
    if (statuses.values().stream().anyMatch(MemberStatus::leads)) {
      throw SqlState.INVALID_PARAMETER.error(
          "the catalog has a leader and needs no recovery; replace a lost member with `cluster add` and `cluster remove`");
    }
    return statuses;
  }

  private String leader() {
    return survey().entrySet().stream()
        .filter(reply -> reply.getValue().leads())
        .max(Comparator.comparingLong(reply -> reply.getValue().term()))
        .orElseThrow(
            () ->
                SqlState.NODE_UNREACHABLE.error(
                    "the catalog has no leader; start a majority of its members"))
        .getKey();
  }

  private void persist(Supplier<?> attempt, Deadline deadline) {
    while (true) {
      try {
        var _ = attempt.get();
        return;
      } catch (IsochronException e) {
        if (e.state() != SqlState.NODE_UNREACHABLE || deadline.hasPassed()) {
          throw e;
        }
        peers.scheduler().sleep(BETWEEN_ATTEMPTS);
      }
    }
  }
}
