package io.isochron.catalog.wire;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.UserType;
import io.isochron.catalog.wire.UpgradeMethods.Stance;
import io.isochron.core.bytes.Format;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.rpc.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Whether the cluster's version is this release's, and if not, when it will be. */
public record UpgradeOutlook(int version, int release, Stage stage, String detail) {
  public enum Stage {
    CURRENT,
    /** For a node or a standby. */
    WAITING,
    HELD,
    /** Only time has to pass. */
    SCHEDULED,
    DUE,
    /** It has risen, and enums that share an id are yet to get their own. */
    MENDING
  }

  public static UpgradeOutlook of(CatalogState state, Network network) {
    return of(
        state,
        it -> network.call(it.address(), UpgradeMethods.STANCE, Done.DONE, UpgradeMethods.TIMEOUT));
  }

  /** Blocks while it asks the members, which it does only once every node has the release. */
  public static UpgradeOutlook of(
      CatalogState state, Function<Node, CompletableFuture<Stance>> ask) {
    if (state.formatVersion() >= Format.CURRENT) {
      List<String> twins = UserType.toRenumber(state);
      return twins.isEmpty()
          ? at(state, Stage.CURRENT, "")
          : at(state, Stage.MENDING, "these enums get new ids once no write holds them", twins);
    }
    List<String> behind = behind(state);
    if (!behind.isEmpty()) {
      return at(state, Stage.WAITING, "start these nodes with the release, or remove them", behind);
    }
    Map<String, Stance> stances = stances(state, ask);
    List<String> holding =
        stances.entrySet().stream()
            .filter(it -> it.getValue().holds())
            .map(Map.Entry::getKey)
            .toList();
    if (!holding.isEmpty()) {
      return at(state, Stage.HELD, "cluster.yaml has hold_version on", holding);
    }
    // A node that is down may be on its way back to the old release.
    List<String> absent =
        names(state, it -> !it.up() || votes(it) && !stances.containsKey(it.name()));
    if (!absent.isEmpty()) {
      return at(state, Stage.WAITING, "these nodes do not answer; start or remove them", absent);
    }
    List<String> standbys = standbysBehind(state, stances.values());
    if (!standbys.isEmpty()) {
      return at(
          state,
          Stage.WAITING,
          "the standbys of these consumers have not reported the new version; upgrade them first, or drop the consumers",
          standbys);
    }
    // Each member counts for itself, so one that restarts or takes the lead sets nothing back.
    Duration left =
        stances.values().stream()
            .map(Stance::left)
            .min(Comparator.naturalOrder())
            .orElse(Duration.ZERO);
    return left.isPositive()
        ? at(
            state,
            Stage.SCHEDULED,
            "it rises by itself in %d min, and no node can go back afterwards; `cluster upgrade` raises it now, and `hold_version: true` in cluster.yaml holds it back"
                .formatted(Math.ceilDiv(left.toMillis(), 60_000)))
        : at(state, Stage.DUE, "it is rising");
  }

  /** The nodes that last started with an older release, or never. */
  public static List<String> behind(CatalogState state) {
    return names(state, it -> it.newestFormat() < Format.CURRENT);
  }

  private static boolean votes(Node node) {
    return node.role().equals(Node.CATALOG) && !node.spare();
  }

  /** Leaves out the members that do not answer. */
  private static Map<String, Stance> stances(
      CatalogState state, Function<Node, CompletableFuture<Stance>> ask) {
    Map<String, CompletableFuture<Optional<Stance>>> replies = new TreeMap<>();
    for (Node node : state.nodes().values()) {
      if (votes(node)) {
        replies.put(node.name(), ask.apply(node).handle((it, _) -> Optional.ofNullable(it)));
      }
    }
    Map<String, Stance> stances = new TreeMap<>();
    replies.forEach((name, reply) -> Futures.join(reply).ifPresent(it -> stances.put(name, it)));
    return stances;
  }

  /** A standby's copies of its primary's consumers say nothing of who follows it. */
  private static List<String> standbysBehind(CatalogState state, Collection<Stance> stances) {
    return state.consumers().values().stream()
        .filter(it -> it.isOfStandby() && state.site().upstream() == null)
        .map(NamedConsumer::name)
        .filter(
            name ->
                stances.stream()
                    .allMatch(it -> it.standbys().getOrDefault(name, 0) < Format.CURRENT))
        .sorted()
        .toList();
  }

  private static List<String> names(CatalogState state, Predicate<Node> wanted) {
    return state.nodes().values().stream().filter(wanted).map(Node::name).sorted().toList();
  }

  private static UpgradeOutlook at(
      CatalogState state, Stage stage, String why, List<String> names) {
    return at(state, stage, why + ": " + String.join(", ", names));
  }

  private static UpgradeOutlook at(CatalogState state, Stage stage, String detail) {
    return new UpgradeOutlook(state.formatVersion(), Format.CURRENT, stage, detail);
  }
}
