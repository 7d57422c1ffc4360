package io.isochron.coordinator.capacity;

import io.isochron.catalog.state.Node;
import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Deadline;
import io.isochron.core.run.Done;
import io.isochron.core.run.Futures;
import io.isochron.nodeapi.HealthCalls;
import io.isochron.nodeapi.Peers;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the engine nodes how large their copies are and how much room they have: now and then, and
 * whenever they change. Thread-safe.
 */
public final class Sizes {
  private static final Logger LOG = LoggerFactory.getLogger(Sizes.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration GLANCE = Duration.ofMillis(50);

  /** While a node is away or leaving, the others fill up, and are asked so many times as often. */
  private static final int HASTE = 6;

  private record Result(List<Node> asked, SizeSurvey survey, Deadline stale) {}

  private final Peers peers;
  private final Duration shelfLife;
  private volatile @Nullable Result last;

  public Sizes(Peers peers, Duration shelfLife) {
    this.shelfLife = shelfLife;
    this.peers = peers;
  }

  /** The last survey, if there has been one. */
  public @Nullable SizeSurvey latest() {
    Result result = last;
    return result == null ? null : result.survey;
  }

  /** Whether the last survey is recent, and the engine nodes have not changed since. */
  public boolean isCurrent(Map<String, Node> nodes) {
    Result result = last;
    return result != null && isCurrent(result, nodes);
  }

  private static boolean isCurrent(Result result, Map<String, Node> nodes) {
    return !result.stale.hasPassed() && result.asked.equals(engineNodes(nodes));
  }

  public void forget() {
    last = null;
  }

  /** A current survey. Blocks, if a new one is due. */
  public SizeSurvey refresh(Map<String, Node> nodes) {
    Result result = last;
    if (result != null && isCurrent(result, nodes)) {
      return result.survey;
    }
    List<Node> asked = engineNodes(nodes);
    Map<Node, CompletableFuture<HealthCalls.Sizes>> replies = new LinkedHashMap<>();
    asked.stream()
        .filter(Node::up)
        .forEach(
            node -> replies.put(node, peers.call(node, HealthCalls.SIZES, Done.DONE, TIMEOUT)));
    Map<Node, HealthCalls.Sizes> answers = new LinkedHashMap<>();
    replies.forEach(
        (node, reply) -> {
          try {
            if (isAnswered(node, reply)) {
              answers.put(node, Futures.join(reply));
            }
          } catch (IsochronException e) {
            LOG.info("{} did not give its copies' sizes: {}", node.name(), e.getMessage());
          }
        });
    boolean isCalm = answers.size() == asked.size() && asked.stream().noneMatch(Node::leaving);
    SizeSurvey survey = new SizeSurvey(answers);
    last =
        new Result(
            asked,
            survey,
            peers.scheduler().deadline(isCalm ? shelfLife : shelfLife.dividedBy(HASTE)));
    return survey;
  }

  /** Waits for a reply, unless its node is found to be down first. Healing waits for the survey. */
  private boolean isAnswered(Node node, CompletableFuture<?> reply) {
    while (!reply.isDone()) {
      Node now = peers.catalog().state().nodes().get(node.name());
      if (now == null || !now.up()) {
        return false;
      }
      peers.scheduler().awaitDone(reply, GLANCE);
    }
    return true;
  }

  private static List<Node> engineNodes(Map<String, Node> nodes) {
    return nodes.values().stream().filter(Node::isEngine).toList();
  }
}
