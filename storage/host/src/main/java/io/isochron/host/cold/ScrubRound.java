package io.isochron.host.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** The order and the pace in which a node reads its share of the cold files back, once. */
final class ScrubRound {
  /** However large the share, which leaves half a month for nodes and stores that are slow. */
  static final Duration LONGEST = Duration.ofDays(14);

  /** The pace for a small share, in a cluster of up to {@link #NODES_AT_FULL_PACE}. */
  private static final double FILES_A_SECOND = 5;

  private static final double BYTES_A_SECOND = 2 << 20;
  private static final int NODES_AT_FULL_PACE = 8;

  private final Deque<KnownFile> rest;
  private final int slowness;
  private long files;
  private long bytes;

  /** It begins where the clock says, so that a node which restarts carries on. */
  ScrubRound(List<KnownFile> share, int engineNodes, Instant now) {
    slowness = Math.ceilDiv(engineNodes, NODES_AT_FULL_PACE);
    for (KnownFile known : share) {
      files++;
      bytes += known.file().bytes();
      if (known instanceof KnownFile.Listing it) {
        files += it.listing().files();
        bytes += it.listing().fileBytes();
      }
    }
    List<KnownFile> order = new ArrayList<>(share);
    order.sort(Comparator.comparingLong(it -> ColdListing.hash(it.file().name())));
    long millis = Math.max(1, timeFor(files, bytes).toMillis());
    Collections.rotate(
        order, (int) (-Math.floorMod(now.toEpochMilli(), millis) * order.size() / millis));
    rest = new ArrayDeque<>(order);
  }

  boolean isOver() {
    return rest.isEmpty();
  }

  KnownFile next() {
    return rest.remove();
  }

  /** Has the files of the listing that was just given come next. */
  void unfold(List<KnownFile> listed) {
    listed.forEach(rest::addFirst);
  }

  /** The time from beginning to read a file to beginning the next. */
  Duration timeFor(ColdFile file) {
    return timeFor(1, file.bytes());
  }

  private Duration timeFor(long someFiles, long someBytes) {
    double haste = Math.max(1, leisurelySeconds(files, bytes) / LONGEST.toSeconds());
    return Duration.ofNanos((long) (leisurelySeconds(someFiles, someBytes) / haste * 1e9));
  }

  private double leisurelySeconds(long someFiles, long someBytes) {
    return slowness * (someFiles / FILES_A_SECOND + someBytes / BYTES_A_SECOND);
  }
}
