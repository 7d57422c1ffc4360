package io.isochron.catalog.raft;

import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a forced recovery would keep and could lose.
 *
 * @param source the member whose log becomes the truth, uncommitted entries included
 * @param voters the members that answered, with their addresses; they will be the whole catalog
 * @param unheard the members that did not answer, and the voters that have lost their data
 * @param keptIndex the last entry that is kept
 * @param helper the node that supplies entries which that log lacks, if any
 * @param lastDelta the last delta that is kept
 * @param confirmedDelta the last of those whose number no other write can have had
 * @param seenLater nodes that have heard of a later delta, with its number; those will be lost
 * @param nodesToAsk the engine nodes that did not answer, and should be started for another plan
 * @param couldHaveCommitted whether those may have been enough to commit on their own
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
    long lastDelta,
    long confirmedDelta,
    Map<String, Long> seenLater,
    Set<String> nodesToAsk,
    boolean couldHaveCommitted) {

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
    if (!nodesToAsk.isEmpty()) {
      lines.add(
          "Start %s if you can, and plan again. An engine node's disk shows which deltas committed, and whether that log is too old for its data."
              .formatted(nodesToAsk));
    }
    if (!seenLater.isEmpty()) {
      lines.add(
          "Acknowledged deltas WILL be lost. These nodes have seen later ones: %s."
              .formatted(seenLater));
    } else if (couldHaveCommitted) {
      lines.add(
          "Any delta after %d that %s committed without the others will be lost. No node that answered has seen one."
              .formatted(lastDelta, unheard));
    } else {
      lines.add(
          "No acknowledged delta will be lost, unless a member that answered is running on an old or damaged disk.");
    }
    if (confirmedDelta < lastDelta) {
      lines.add(
          "No node that answered has seen the deltas after %d commit. Their changes are kept, but reads at their numbers will be refused, since other writes may have had those."
              .formatted(confirmedDelta));
    }
    if (couldHaveCommitted || !seenLater.isEmpty()) {
      lines.add("Rights, views, tags and policies go back to how that log has them.");
    }
    lines.add(
        "Delta numbers will jump far ahead, so that none is used twice. Reads at the skipped ones will be refused.");
    lines.add(
        "Its members will be %s. Any other must stay stopped, or be emptied and added again."
            .formatted(voters.keySet()));
    lines.add(
        "Open writes roll back. Every running node stops, these members too, and must be started again.");
    return lines.toString();
  }
}
