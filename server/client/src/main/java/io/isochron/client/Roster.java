package io.isochron.client;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.Node;
import io.isochron.client.OperatorMethods.Members;
import io.isochron.config.ClusterConfig;
import io.isochron.config.ConfigFile;
import io.isochron.config.NodeConfig;
import io.isochron.config.Servers;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes nodes, in the catalog and in {@code cluster.yaml}. Any number of these may work
 * on one file, and a change that was interrupted is finished by making it again.
 */
public record Roster(Operator operator) {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  private record Begun(NodeConfig node, Addition addition) {}

  private ConfigFile file() {
    return operator.file();
  }

  private Members members() {
    return operator.ask(OperatorMethods.MEMBERS, Done.DONE);
  }

  /**
   * Makes a node a member. It is written down first, so that half a change can be finished or
   * removed.
   *
   * @param plan gives its entry, from the configuration and the names that it must not take
   * @param start has the node started: before it gets a vote, or else after it is admitted
   * @param await is the last step, and the addition counts as unfinished until it returns
   */
  public NodeConfig add(
      BiFunction<ClusterConfig, Predicate<String>, NodeConfig> plan,
      @Nullable String url,
      Consumer<NodeConfig> start,
      Consumer<NodeConfig> await,
      Duration patience) {
    Begun begun = begin(plan, url);
    NodeConfig node = begun.node();
    try (Addition addition = begun.addition()) {
      if (node.spare()) {
        operator.admin().addMember(node.toNode(), operator.scheduler().deadline(patience));
        start.accept(node);
      } else if (node.role().equals(Node.CATALOG)) {
        start.accept(node);
        operator.admin().addMember(node.toNode(), operator.scheduler().deadline(patience));
      } else {
        admit(node);
        start.accept(node);
      }
      await.accept(node);
      try (var _ = file().lock()) {
        addition.finish();
      }
      return node;
    }
  }

  /** Whether a command is adding this node, or was interrupted while it did. */
  public boolean isBeingAdded(String name) {
    return Addition.isUnfinished(file(), name);
  }

  /** Whether a node has been let in, so that it will serve once it runs. */
  public boolean isAdmitted(NodeConfig node) {
    return node.role().equals(Node.CATALOG) && !node.spare()
        ? operator.admin().survey().values().stream()
            .anyMatch(
                it ->
                    it.leads()
                        && it.log() != null
                        && it.log().voters().all().containsKey(node.name()))
        : members().byName().containsKey(node.name());
  }

  private Begun begin(
      BiFunction<ClusterConfig, Predicate<String>, NodeConfig> plan, @Nullable String url) {
    try (var _ = file().lock()) {
      Members members = members();
      ClusterConfig config = file().read();
      NodeConfig fresh =
          plan.apply(
              config,
              name -> members.former().contains(name) || members.byName().containsKey(name));
      for (NodeConfig earlier : config.nodes()) {
        if (isLike(earlier, fresh)
            && isBeingAdded(earlier.name())
            && isWanted(earlier.name(), members)) {
          Optional<Addition> abandoned = Addition.take(file(), earlier.name());
          if (abandoned.isPresent()) {
            return writeDown(config, earlier, url, abandoned.get());
          }
        }
      }
      config.with(fresh).check();
      return writeDown(config, fresh, url, takeAddition(fresh.name()));
    }
  }

  /** In a local cluster, each node is its own machine. */
  private static boolean isLike(NodeConfig one, NodeConfig other) {
    return one.role().equals(other.role())
        && one.spare() == other.spare()
        && one.zone().equals(other.zone())
        && (one.machine().equals(other.machine())
            || one.machine().equals(one.name()) && other.machine().equals(other.name()));
  }

  private static boolean isWanted(String name, Members members) {
    Node member = members.byName().get(name);
    return member == null ? !members.former().contains(name) : !member.leaving();
  }

  private Begun writeDown(
      ClusterConfig config, NodeConfig node, @Nullable String url, Addition addition) {
    try {
      Servers servers = new Servers(file().secrets());
      if (config.find(node.name()).isPresent()) {
        servers.requireSame(node, url);
      }
      servers.admit(node, url);
      save(config.with(node));
      return new Begun(node, addition);
    } catch (IsochronException e) {
      try (addition) {
        if (file().read().find(node.name()).isEmpty()) {
          addition.finish();
        }
      }
      throw e;
    }
  }

  private Addition takeAddition(String name) {
    return Addition.take(file(), name)
        .orElseThrow(
            () ->
                SqlState.OBJECT_IN_USE.error(
                    "another command is adding %s; let it finish, or end it".formatted(name)));
  }

  private void admit(NodeConfig node) {
    try {
      operator.ask(OperatorMethods.SUBMIT, new Command.AddNode(node.toNode()));
    } catch (IsochronException e) {
      if (e.state() == SqlState.DUPLICATE_OBJECT) {
        try (var _ = file().lock()) {
          erase(node);
        }
      }
      throw e;
    }
  }

  /** Has a node's copies moved away, waits until it is no member, and strikes it from the file. */
  public void remove(String name, Duration patience) {
    String role = roleOfRemovable(name);
    try (var _ = abandonedAddition(name)) {
      if (Node.CATALOG.equals(role)) {
        // As long as any other request waits: each running member may yet find a leader.
        int running = Math.max(1, operator.admin().survey().size());
        Duration forALeader = OperatorMethods.PATIENCE.multipliedBy(running);
        operator.admin().removeMember(name, operator.scheduler().deadline(forALeader));
      } else if (role != null) {
        retire(name, operator.scheduler().deadline(patience));
      }
      strike(List.of(name), this::voters);
    }
  }

  /** Keeps any rerun of the addition away. Its mark stays until the node is struck. */
  private @Nullable Addition abandonedAddition(String name) {
    try (var _ = file().lock()) {
      return isBeingAdded(name) ? takeAddition(name) : null;
    }
  }

  /** Null if a recovery, or an earlier run of this command, has done it all. */
  private @Nullable String roleOfRemovable(String name) {
    try (var _ = file().lock()) {
      ClusterConfig config = file().read();
      if (config.find(name).isEmpty()) {
        Members members = members();
        Node member = members.byName().get(name);
        if (member != null || members.former().contains(name)) {
          return member == null ? null : member.role();
        }
      }
      NodeConfig node = config.node(name);
      if (!node.toNode().isEngine() && config.withRole(node.role()).size() == 1) {
        throw SqlState.INVALID_PARAMETER.error(
            "%s is the last %s node; add another first".formatted(name, node.role()));
      }
      return node.role();
    }
  }

  private void retire(String name, Deadline deadline) {
    try {
      operator.ask(OperatorMethods.SUBMIT, new Command.RetireNode(name));
    } catch (IsochronException e) {
      if (e.state() != SqlState.UNDEFINED_OBJECT) {
        throw e; // Otherwise it has left already, or never joined.
      }
    }
    while (operator.members().containsKey(name)) {
      if (deadline.hasPassed()) {
        throw SqlState.UNAVAILABLE.error(
            name
                + " is leaving, but still holds copies or writes; `status` shows any node that is down or full. Run this again to go on waiting");
      }
      operator
          .progress()
          .offer(
              () ->
                  "%s has %d copies left to hand over"
                      .formatted(name, operator.ask(OperatorMethods.COPIES, name)));
      operator.scheduler().sleep(BETWEEN_LOOKS);
    }
  }

  /** Strikes the nodes that left after their command was interrupted, and gives their names. */
  public List<String> strikeDeparted() {
    Members members = members();
    List<String> departed =
        file().read().names().stream()
            .filter(name -> members.former().contains(name) && !members.byName().containsKey(name))
            .toList();
    strike(departed, this::voters);
    return departed;
  }

  /** Those that vote, by the word of any member that answers. */
  private Set<String> voters() {
    return operator.admin().survey().values().stream()
        .flatMap(it -> Stream.ofNullable(it.log()))
        .flatMap(log -> log.voters().all().keySet().stream())
        .collect(Collectors.toSet());
  }

  /** When a member goes, the file ceases to call those spares that have taken a vote. */
  void strike(List<String> names, Supplier<Set<String>> voters) {
    try (var _ = file().lock()) {
      List<NodeConfig> members = file().read().withRole(Node.CATALOG);
      if (members.stream().anyMatch(NodeConfig::spare)
          && members.stream().anyMatch(it -> names.contains(it.name()))) {
        Set<String> voting = voters.get();
        members.stream()
            .filter(it -> it.spare() && voting.contains(it.name()))
            .forEach(it -> save(file().read().with(it.asVoter())));
      }
      names.forEach(name -> file().read().find(name).ifPresent(this::erase));
    }
  }

  private void erase(NodeConfig node) {
    save(file().read().without(node.name()));
    new Servers(file().secrets()).forget(node);
    Addition.forget(file(), node.name());
  }

  private void save(ClusterConfig config) {
    file().write(config);
    ConnectionSettings.of(config, file().secrets()).write(file().folder());
  }
}
