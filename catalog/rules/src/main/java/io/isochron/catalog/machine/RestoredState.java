package io.isochron.catalog.machine;

import io.isochron.catalog.FailureDomains;
import io.isochron.catalog.state.Backlog;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.ClientSessions;
import io.isochron.catalog.state.NamedConsumer;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Origin;
import io.isochron.catalog.state.Shard;
import io.isochron.catalog.state.Site;
import io.isochron.catalog.state.StreamPosition;
import io.isochron.catalog.state.Table;
import io.isochron.catalog.state.TableHistory;
import io.isochron.catalog.state.Tag;
import io.isochron.core.bytes.Format;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.pcollections.TreePMap;

/**
 * The first state of a cluster that is restored from a backup. It is the old cluster's state but
 * for what concerns its nodes, so whatever else a state holds comes along.
 */
public final class RestoredState {
  private RestoredState() {}

  /**
   * Every change counts as released, so each new copy must be built whole. The index carries on
   * from the old one, so no write's id is used twice.
   *
   * @param histories by table, what the backup holds, which may have a higher floor than {@code
   *     old}
   * @param keep picks the tags that are wanted
   */
  public static CatalogState of(
      CatalogState old,
      UUID clusterId,
      List<Node> nodes,
      Function<Integer, TableHistory> histories,
      Predicate<Tag> keep) {
    if (old.formatVersion() < Rules.VERSION) {
      return io.isochron.catalog.format4.RestoredState.of(old, clusterId, nodes, histories, keep);
    }
    Format.adopt(old.formatVersion(), "the backup");
    Draft draft = new Draft(old, old.index() + 1, old.stampedAt(), _ -> Optional.empty());

    draft.recorder.addOnceTimed(AuditEvents.restore(old.clusterId(), old.lastDelta(), clusterId));
    draft.clusterId = clusterId;
    draft.nodes = TreePMap.empty();
    draft.tables = TreePMap.empty();
    draft.writes = TreePMap.empty();
    draft.stages = TreePMap.empty();
    draft.backlog = Backlog.NONE;
    draft.sessions = ClientSessions.NONE;
    draft.site = Site.PRIMARY;
    draft.recoveries = List.of();
    draft.lineage = old.lineage().withoutStretches();
    nodes.forEach(node -> Nodes.admit(draft, node));
    for (Table table : old.tables().values()) {
      List<String> copies = copies(table, nodes);
      List<Shard> unplaced =
          table.shards().stream()
              .map(it -> new Shard(List.of(), it.lastChange(), List.of()))
              .toList();
      draft.put(
          Tables.place(
              draft,
              table
                  .withLock(0)
                  .withHistory(histories.apply(table.id()))
                  .withCopies(copies)
                  .withShards(unplaced)));
    }
    Tags.keepOnly(draft, (_, _) -> true);
    Repairs.dropDangling(draft);
    for (Tag tag : draft.tags.values()) {
      // Only a tag that was dropped during the backup can have been passed by a floor.
      if (!keep.test(tag)
          || tag.tables().stream()
              .anyMatch(id -> !draft.table(id).history().isReadable(tag.delta()))) {
        draft.tags = draft.tags.minus(tag.name());
      }
    }
    for (NamedConsumer consumer : old.consumers().values()) {
      if (consumer.isOfCluster()) {
        draft.consumers = draft.consumers.minus(consumer.name());
      }
    }

    return draft.finish().state();
  }

  /**
   * A backup's state as of an earlier place, since which only rows have changed and tags been made.
   *
   * @param lastChanges for each name of a table, the last delta up to there that lists it
   */
  public static CatalogState asOf(
      CatalogState old, StreamPosition place, Map<String, Long> lastChanges) {
    if (old.formatVersion() < Rules.VERSION) {
      return io.isochron.catalog.format4.RestoredState.asOf(old, place, lastChanges);
    }
    long delta = place.delta();
    Draft draft = new Draft(old, old.index(), old.stampedAt(), Labels.NONE);
    draft.recorder.goBackTo(place.event());
    for (Table table : old.tables().values()) {
      if (table.lastDelta() > delta) {
        long last =
            Math.max(lastChanges.getOrDefault(table.name(), delta), lastRedefinition(table));
        draft.put(
            table
                .changedBy(last)
                .withShards(
                    table.shards().stream()
                        .map(
                            it ->
                                new Shard(
                                    it.holders(),
                                    Math.min(last, it.lastChange()),
                                    List.of(),
                                    it.behind()))
                        .toList()));
      }
    }
    for (Tag tag : old.tags().values()) {
      if (tag.createdAt().isAfter(place.stampedAt()) || tag.delta() > delta) {
        draft.tags = draft.tags.minus(tag.name());
      }
    }
    for (NamedConsumer consumer : old.consumers().values()) {
      // It has changes that this cluster lacks, so its reader must not go on unawares.
      if (consumer.oldestNeeded() > delta) {
        draft.consumers = draft.consumers.minus(consumer.name());
      }
    }
    CatalogState state = draft.state();
    return state.withDefinitions(delta, state.tables(), state.tags(), state.views(), state);
  }

  private static long lastRedefinition(Table table) {
    return table.origin().formerNames().stream()
        .mapToLong(Origin.FormerName::until)
        .reduce(table.schemas().getLast().since(), Math::max);
  }

  /**
   * That state, with numbers for its next delta and its sequences that no other cluster has given
   * out.
   */
  public static CatalogState skipping(CatalogState restored, long nextDelta) {
    if (restored.formatVersion() < Rules.VERSION) {
      return io.isochron.catalog.format4.RestoredState.skipping(restored, nextDelta);
    }
    Draft draft = new Draft(restored, restored.index(), restored.stampedAt(), Labels.NONE);
    Repairs.separateViews(draft); // The backup may be of a standby, which has not done that.
    draft.skipAtNextDelta(nextDelta);
    LostNumbers.skipUpTo(draft, nextDelta);
    return draft.state();
  }

  /** The table's copies for which there are nodes; every engine if those are too few to be safe. */
  static List<String> copies(Table table, List<Node> nodes) {
    List<Node> engines = nodes.stream().filter(Node::isEngine).toList();
    List<String> roles = new ArrayList<>(engines.stream().map(Node::role).toList());
    List<String> copies = new ArrayList<>();
    for (String copy : table.copies()) {
      if (roles.remove(copy)) {
        copies.add(copy);
      }
    }
    List<Node> usable = engines.stream().filter(node -> copies.contains(node.role())).toList();
    FailureDomains domains =
        FailureDomains.ZONES.keepSafe(engines) ? FailureDomains.ZONES : FailureDomains.MACHINES;
    return domains.keepSafe(usable)
        ? List.copyOf(copies)
        : engines.stream().map(Node::role).distinct().toList();
  }
}
