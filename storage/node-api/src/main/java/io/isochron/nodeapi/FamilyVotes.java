package io.isochron.nodeapi;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls.Condition;
import io.isochron.nodeapi.HealthCalls.CopyReport;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which copies can speak for their {@link Families family}. It blocks, and asks each node only
 * once. One thread at a time.
 */
public final class FamilyVotes {
  private static final Duration QUESTION = Duration.ofSeconds(2);

  public enum Kin {
    /** One is up, and has not said that it lacks anything. */
    WHOLE,
    /** One is down, opening or behind. */
    ABSENT,
    NONE
  }

  private final Peers peers;
  private final CatalogState atFirst;
  private final Map<String, Map<CopyId, CopyReport>> reports = new HashMap<>();

  public FamilyVotes(Peers peers) {
    this.peers = peers;
    atFirst = peers.catalog().state();
  }

  /**
   * Whether each copy that may have answered for an engine since this was made was whole. One that
   * replaces another may be whole now, and have answered before it was.
   */
  public boolean hasVote(String engine, Table table, int shard) {
    CopyId copy = new CopyId(table.id(), shard);
    long held =
        Stream.concat(Peers.holders(atFirst, copy).stream(), holders(copy).stream())
            .filter(it -> it.role().equals(engine))
            .map(Node::name)
            .distinct()
            .count();
    return held <= Collections.frequency(table.copies(), engine)
        && holders(copy).stream()
            .filter(it -> it.up() && it.role().equals(engine))
            .map(it -> reportOf(it, copy))
            .allMatch(it -> it != null && it.condition() == Condition.SERVING);
  }

  /** What a node can expect of the other holders of its family. */
  public Kin kinOf(Node node, Table table, CopyId copy) {
    Kin kin = missesKin(node, table, copy) ? Kin.ABSENT : Kin.NONE;
    for (Node holder : holders(copy)) {
      if (holder.up()
          && Families.areKin(node.role(), holder.role())
          && !holder.name().equals(node.name())) {
        CopyReport report = reportOf(holder, copy);
        if (report == null || report.isWhole(table.shards().get(copy.shard()))) {
          return Kin.WHOLE;
        }
        if (report.condition() == Condition.SERVING || report.condition() == Condition.OPENING) {
          kin = Kin.ABSENT;
        }
      }
    }
    return kin;
  }

  /** Whether a holder of a node's family is down, and no other node is taking its place. */
  private boolean missesKin(Node node, Table table, CopyId copy) {
    List<Node> all = holders(copy);
    List<String> present = all.stream().filter(Node::up).map(Node::role).toList();
    return all.stream()
        .filter(it -> !it.up() && Families.areKin(node.role(), it.role()))
        .map(Node::role)
        .anyMatch(
            it -> Collections.frequency(present, it) < Collections.frequency(table.copies(), it));
  }

  private List<Node> holders(CopyId copy) {
    return Peers.holders(peers.catalog().state(), copy);
  }

  /** Null if the node does not say. */
  private @Nullable CopyReport reportOf(Node node, CopyId copy) {
    return reports.computeIfAbsent(node.name(), _ -> ask(node)).get(copy);
  }

  private Map<CopyId, CopyReport> ask(Node node) {
    return Futures.join(
        peers
            .call(node, HealthCalls.REPORT, Done.DONE, QUESTION)
            .thenApply(HealthCalls.Report::copies)
            .exceptionally(_ -> Map.of()));
  }
}
