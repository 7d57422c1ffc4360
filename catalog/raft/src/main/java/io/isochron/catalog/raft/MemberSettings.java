package io.isochron.catalog.raft;

import io.isochron.catalog.history.History;
import java.nio.file.Path;
import java.util.List;

/**
 * What a catalog member needs to start.
 *
 * @param peers addresses at which to look for the other members; its own may be among them
 * @param folder where it keeps its data
 * @param snapshotEntries how many log entries lie between snapshots
 * @param segmentDeltas how many deltas one file of the history holds; the same on every member
 */
public record MemberSettings(
    String name, List<String> peers, Path folder, int snapshotEntries, int segmentDeltas) {
  public MemberSettings(String name, List<String> peers, Path folder) {
    this(name, peers, folder, 10_000, History.SEGMENT_DELTAS);
  }
}
