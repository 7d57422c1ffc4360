package io.isochron.catalog.raft;

import io.isochron.core.disk.Disk;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The folder of a running Ratis's log and vote, and the syncs that Ratis leaves out. It creates,
 * cuts, renames and deletes segments, and renames its vote into place, without making that durable.
 */
final class RatisFolder {
  private final Disk disk;
  private final AtomicBoolean wasCut = new AtomicBoolean();
  private List<String> durableSegments = List.of();
  private @Nullable String openSegment;

  RatisFolder(Disk disk) {
    this.disk = disk;
  }

  /** Only for the thread that writes the log. A segment that has been cut has a new name too. */
  void syncNewSegments() {
    if (wasCut.getAndSet(false)) {
      durableSegments = List.of();
      openSegment = null;
    }
    if (openSegment != null && disk.usedBytes(openSegment) > 0) {
      return; // Each new or cut segment begins with this one's end, and a listing is slower.
    }
    List<String> segments = disk.list().stream().filter(name -> name.startsWith("log_")).toList();
    if (segments.equals(durableSegments)) {
      return;
    }
    for (String name : segments) {
      if (!durableSegments.contains(name)) {
        try (Disk.Input file = disk.open(name)) {
          file.sync();
        }
      }
    }
    syncNames();
    durableSegments = segments;
    openSegment =
        segments.stream().filter(name -> name.startsWith("log_inprogress")).findAny().orElse(null);
  }

  /** After a cut, a file may be made again under its old name, which looks like no change. */
  void forgetNames() {
    wasCut.set(true);
  }

  void syncNames() {
    disk.sync();
  }
}
