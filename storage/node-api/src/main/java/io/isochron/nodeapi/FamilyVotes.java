package io.isochron.nodeapi;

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

/**
 * Which copies can speak for their {@link Families family}. It blocks, and asks each node only
 * once. One thread at a time.
 */
public final class FamilyVotes {
  private static final Duration QUESTION = Duration.ofSeconds(2);

  private final Peers peers;
  private final Map<String, Map<CopyId, CopyReport>> reports = new HashMap<>();

  public FamilyVotes(Peers peers) {
    this.peers = peers;
  }

  /** Whether each copy that may have answered for an engine is whole. */
  public boolean hasVote(String engine, CopyId copy) {
    return holders(copy).stream()
        .filter(it -> it.up() && it.role().equals(engine))
        .allMatch(it -> conditionOn(it, copy) == Condition.SERVING);
  }

  /**
   * Whether another holder of a node's family is up, and has not said that its copy is no witness.
   */
  public boolean hasKin(Node node, CopyId copy) {
    return holders(copy).stream()
        .filter(it -> it.up() && Families.areKin(node.role(), it.role()))
        .filter(it -> !it.name().equals(node.name()))
        .map(it -> conditionOn(it, copy))
        .anyMatch(it -> it == Condition.SERVING || it == Condition.OPENING);
  }

  /** Whether a holder of a node's family is down, and no other node is taking its place. */
  public boolean missesKin(Node node, Table table, CopyId copy) {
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

  /** {@code OPENING} if the node does not say. */
  private Condition conditionOn(Node node, CopyId copy) {
    CopyReport report = reports.computeIfAbsent(node.name(), _ -> ask(node)).get(copy);
    return report == null ? Condition.OPENING : report.condition();
  }

  private Map<CopyId, CopyReport> ask(Node node) {
    return Futures.join(
        peers
            .call(node, HealthCalls.REPORT, Done.DONE, QUESTION)
            .thenApply(HealthCalls.Report::copies)
            .exceptionally(_ -> Map.of()));
  }
}
