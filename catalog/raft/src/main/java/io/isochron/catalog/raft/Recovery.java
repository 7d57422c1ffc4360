package io.isochron.catalog.raft;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a forced recovery would keep and could lose.
 *
 * @param source the member whose log becomes the truth, uncommitted entries included
 * @param voters the members that answered, with their addresses; they will be the whole catalog
 * @param unheard the voters that did not answer, or that have lost their data
 * @param keptIndex the last entry that is kept
 * @param helper the node that supplies entries which that log lacks, if any
 * @param guide the node that knows where lost entries moved history, if any
 * @param lastDelta the last delta that is kept
 * @param seenLater nodes that have heard of a later delta, with its number; those will be lost
 * @param tablesAtRisk those whose data lost entries are known to have put out of reach
 * @param unheardSealers the engine nodes that alone can tell whether the rows of the log's last
 *     writes are gone, and that did not answer
 * @param unheardNotes the engine nodes that may know of cold files which lost entries replaced, and
 *     that did not answer
 * @param couldHaveCommitted whether the unheard voters were enough to commit on their own
 */
public record Recovery(
    UUID clusterId,
    String source,
    Position last,
    long highestTerm,
    Map<String, String> voters,
    Set<String> unheard,
    long keptIndex,
    @Nullable String helper,
    @Nullable String guide,
    long lastDelta,
    Map<String, Long> seenLater,
    List<String> tablesAtRisk,
    Set<String> unheardSealers,
    Set<String> unheardNotes,
    boolean couldHaveCommitted) {

  /** The engine nodes that should be started before the plan is made again. */
  public Set<String> nodesToAsk() {
    Set<String> nodes = new TreeSet<>(unheardSealers);
    nodes.addAll(unheardNotes);
    return nodes;
  }

  /** What the operator should read before agreeing. */
  public String describe() {
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        "The catalog will continue from the log of %s%s, which ends at delta %d."
            .formatted(
                source,
                helper == null ? "" : ", continued by the entries that " + helper + " has kept",
                lastDelta));
    if (helper != null) {
      lines.add("Keep %s running until this is done.".formatted(helper));
    }
    if (guide != null) {
      lines.add(
          "Keep %s running until this is done: it knows where lost entries archived history, and what they truncated."
              .formatted(guide));
    }
    if (!unheardSealers.isEmpty()) {
      lines.add(
          "Start %s first, and plan again. That log ends in writes that may never have committed, and only those nodes can tell. If such a write is kept and its rows are gone, its tables WILL be unreadable from there on."
              .formatted(unheardSealers));
    }
    if (!unheardNotes.isEmpty()) {
      lines.add(
          "Start %s if you can, and plan again. If lost entries replaced cold files, only the engine nodes know where that history is now."
              .formatted(unheardNotes));
    }
    if (!seenLater.isEmpty()) {
      lines.add(
          "Acknowledged deltas WILL be lost, and their numbers used again. These nodes have seen later ones: %s."
              .formatted(seenLater));
    } else if (couldHaveCommitted) {
      lines.add(
          "Any delta after %d that %s committed without the others will be lost. No node that answered has seen one."
              .formatted(lastDelta, unheard));
    } else {
      lines.add(
          "No acknowledged delta will be lost, unless a member that answered is running on an old or damaged disk.");
    }
    if (!tablesAtRisk.isEmpty()) {
      lines.add(
          "Lost entries archived, truncated or purged the tables %s. What they removed WILL be unreadable, even at the deltas that are kept."
              .formatted(tablesAtRisk));
    } else if (couldHaveCommitted || !seenLater.isEmpty()) {
      lines.add(
          "If lost entries truncated or purged a table, or rewrote its cold files, unseen by the nodes that answered, what they removed will be unreadable, even at the deltas that are kept.");
    }
    if (couldHaveCommitted || !seenLater.isEmpty()) {
      lines.add("Rights, views, tags and policies go back to how that log has them.");
    }
    lines.add(
        "Its members will be %s. Any other must stay stopped, or be emptied and added again."
            .formatted(voters.keySet()));
    lines.add(
        "Open writes roll back. Every running node stops, these members too, and must be started again.");
    return lines.toString();
  }
}
