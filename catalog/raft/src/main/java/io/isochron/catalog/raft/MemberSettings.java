package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import io.isochron.core.run.BootFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a catalog member needs to start.
 *
 * @param listed the addresses of the members that its configuration lists, by name; its own may be
 *     among them
 * @param folder where it keeps its data
 * @param snapshotEntries how many log entries lie between snapshots
 * @param segmentDeltas how many deltas one file of the history holds; the same on every member
 * @param replaceAfter how long another member may be away before a spare takes its vote
 * @param demoteAfter how long before it loses that vote though there is no spare
 * @param startsWithMemberAbsent whether it may bet that at most one disk is old, and so pass its
 *     gate behind a {@link TermFence}
 * @param bootMemory a file system in memory for its {@link BootPage}, if it is to have one
 */
public record MemberSettings(
    String name,
    Map<String, String> listed,
    Path folder,
    int snapshotEntries,
    int segmentDeltas,
    Duration replaceAfter,
    Duration demoteAfter,
    boolean startsWithMemberAbsent,
    @Nullable Path bootMemory) {
  /**
   * Two voters cannot count on the third if it returns just as one of them fails, so a reboot or a
   * short partition must not cost the vote. See journal/restart-beside-a-dead-member.md.
   */
  private static final int DEMOTION_WAITS = 12;

  public MemberSettings(
      String name,
      Map<String, String> listed,
      Path folder,
      Duration replaceAfter,
      boolean startsWithMemberAbsent) {
    this(
        name,
        listed,
        folder,
        10_000,
        History.SEGMENT_DELTAS,
        replaceAfter,
        replaceAfter.multipliedBy(DEMOTION_WAITS),
        startsWithMemberAbsent,
        BootFolder.USUAL_PLACE);
  }
}
