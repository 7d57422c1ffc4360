package io.isochron.coordinator.capacity;

import io.isochron.catalog.state.Node;
import io.isochron.catalog.state.Table;
import io.isochron.engine.CopyId;
import io.isochron.nodeapi.HealthCalls;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * How much more each engine node can take, as a plan for placing copies unfolds. A machine's nodes
 * are taken to share a disk. Not thread-safe.
 */
public final class Room {
  /** Stages and merges need up to a third more disk than the copies. */
  private static final double WORKING_DISK = 1.0 / 3;

  /** The rest of an engine's memory is left for the deltas to come. */
  private static final double USABLE_MEMORY = 0.85;

  /** The memory for each byte on disk, for a node that has no copies to tell by. */
  private static final double USUAL_MEMORY_A_BYTE = 2;

  private final SizeSurvey survey;
  private final Map<String, Double> diskClaimed = new HashMap<>();
  private final Map<String, Long> diskFreed = new HashMap<>();
  private final Map<String, Double> memoryClaimed = new HashMap<>();
  private final Map<String, Double> memoryAByte = new HashMap<>();

  /** Counts the copies that are placed, and that their nodes had yet to build at the survey. */
  public Room(SizeSurvey survey, Map<String, Node> nodes, Collection<Table> tables) {
    this.survey = survey;
    for (Node node : nodes.values()) {
      HealthCalls.Sizes answer = survey.answerOf(node);
      if (answer != null) {
        long held = answer.bytes().values().stream().mapToLong(Long::longValue).sum();
        diskClaimed.merge(node.machine(), held * WORKING_DISK, Double::sum);
        if (held > 0 && answer.memory() != null) {
          memoryAByte.put(node.name(), (double) answer.memory().usedBytes() / held);
        }
      }
    }
    for (Table table : tables) {
      for (int shard = 0; shard < table.shardCount(); shard++) {
        CopyId id = new CopyId(table.id(), shard);
        for (String holder : table.shards().get(shard).holders()) {
          Node node = nodes.get(holder);
          if (node != null) {
            takeUnlessBuilt(node, id);
          }
        }
      }
    }
  }

  private Room(Room other) {
    survey = other.survey;
    diskClaimed.putAll(other.diskClaimed);
    diskFreed.putAll(other.diskFreed);
    memoryClaimed.putAll(other.memoryClaimed);
    memoryAByte.putAll(other.memoryAByte);
  }

  /** For trying a plan out. */
  public Room copy() {
    return new Room(this);
  }

  /** Whether a node can take a copy and still have room to work. Not if it gave no answer. */
  public boolean fits(Node node, CopyId shard) {
    return fitsOnDisk(node, shard) && spareMemory(node) >= memory(node, shard);
  }

  /** The same, but the node may then serve some copies from disk. */
  public boolean fitsOnDisk(Node node, CopyId shard) {
    return survey.answerOf(node) != null && spareDisk(node) >= disk(node, shard);
  }

  /**
   * Whether a node's disk is into its reserve, and would be even without the copies that are
   * leaving it.
   */
  public boolean isOverfull(Node node) {
    HealthCalls.Sizes answer = survey.answerOf(node);
    return answer != null && answer.freeBytes() <= -diskFreed.getOrDefault(node.machine(), 0L);
  }

  /** Notes each copy that a node had at the survey, but is not to keep. */
  public void releaseUnless(Node node, Predicate<CopyId> isKept) {
    HealthCalls.Sizes answer = survey.answerOf(node);
    if (answer != null) {
      answer.bytes().keySet().stream().filter(isKept.negate()).forEach(it -> release(node, it));
    }
  }

  /** Notes that a copy is leaving. That makes no room for another until it has gone. */
  public void release(Node node, CopyId shard) {
    HealthCalls.Sizes answer = survey.answerOf(node);
    if (answer != null) {
      diskFreed.merge(node.machine(), answer.bytes().getOrDefault(shard, 0L), Long::sum);
    }
  }

  /** Counts a copy that is placed, if its node had yet to build it at the survey. */
  public void takeUnlessBuilt(Node node, CopyId shard) {
    HealthCalls.Sizes answer = survey.answerOf(node);
    if (answer != null && !answer.bytes().containsKey(shard)) {
      take(node, shard);
    }
  }

  public void take(Node node, CopyId shard) {
    diskClaimed.merge(node.machine(), disk(node, shard), Double::sum);
    memoryClaimed.merge(node.name(), memory(node, shard), Double::sum);
  }

  private double spareDisk(Node node) {
    HealthCalls.Sizes answer = survey.answerOf(node);
    return answer == null ? 0 : answer.freeBytes() - diskClaimed.getOrDefault(node.machine(), 0.0);
  }

  private double spareMemory(Node node) {
    HealthCalls.Sizes answer = survey.answerOf(node);
    if (answer == null || answer.memory() == null) {
      return Double.MAX_VALUE;
    }
    return answer.memory().isFull()
        ? -1
        : USABLE_MEMORY * answer.memory().budgetBytes()
            - answer.memory().usedBytes()
            - memoryClaimed.getOrDefault(node.name(), 0.0);
  }

  private double disk(Node node, CopyId shard) {
    return (1 + WORKING_DISK) * survey.bytes(shard, node.role());
  }

  private double memory(Node node, CopyId shard) {
    return memoryAByte.getOrDefault(node.name(), USUAL_MEMORY_A_BYTE)
        * survey.bytes(shard, node.role());
  }
}
