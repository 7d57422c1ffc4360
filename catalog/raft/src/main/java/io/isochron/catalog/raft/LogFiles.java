package io.isochron.catalog.raft;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes Ratis's log segments with Ratis's own classes, while its server is not running.
 */
final class LogFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);

  private final List<byte[]> entries = new ArrayList<>();
  private Position last;
  private boolean diverged;

  private LogFiles(Position snapshot) {
    last = snapshot;
  }

  /** The entries that follow a snapshot without a gap, up to the first that is torn or damaged. */
  static List<byte[]> read(Path folder, Position snapshot) {
    LogFiles log = new LogFiles(snapshot);
    for (LogSegmentPath segment : segments(folder)) {
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            RatisSettings.LARGEST_APPEND,
            RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
            null,
            log::accept);
      } catch (IOException | IllegalStateException e) {
        LOG.warn(
            "Any entries lost from {} will be copied from another member: {}",
            segment.getPath(),
            e.toString());
      }
    }
    return log.entries;
  }

  /**
   * How far the log reached before it was damaged, if that is beyond the last entry that can be
   * read.
   */
  static @Nullable Position lostThrough(Path folder, Position last) {
    return segments(folder).reversed().stream()
        .flatMap(segment -> LogDamage.reachOf(segment).stream())
        .findFirst()
        .map(reach -> reach.term() == 0 ? new Position(last.term(), reach.index()) : reach)
        .filter(last::isBefore)
        .orElse(null);
  }

  private static List<LogSegmentPath> segments(Path folder) {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(LogSegmentPath::matchLogSegment)
          .filter(Objects::nonNull)
          .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void accept(LogEntryProto entry) {
    // An installed snapshot may have overruled the log that was there before it.
    diverged |= entry.getIndex() == last.index() && entry.getTerm() != last.term();
    if (!diverged && entry.getIndex() == last.index() + 1 && entry.getTerm() >= last.term()) {
      entries.add(entry.toByteArray());
      last = new Position(entry.getTerm(), entry.getIndex());
    }
  }

  /** Writes an image's entries as one open segment, and syncs it. */
  static void write(Path folder, RaftImage image) {
    if (image.entries().isEmpty()) {
      return;
    }
    File file =
        folder.resolve("log_inprogress_" + (image.snapshot().position().index() + 1)).toFile();
    ByteBuffer buffer = ByteBuffer.allocate(RatisSettings.WRITE_BUFFER.getSizeInt());
    try (var out =
        new SegmentedRaftLogOutputStream(file, false, Long.MAX_VALUE, 64 << 10, buffer)) {
      for (Iterator<LogEntryProto> entries = image.decodedEntries().iterator();
          entries.hasNext(); ) {
        out.write(entries.next());
      }
    } catch (IOException e) {
      throw RatisLog.fatalUnlessFull(e);
    }
  }
}
