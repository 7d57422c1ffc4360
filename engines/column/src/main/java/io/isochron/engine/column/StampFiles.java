package io.isochron.engine.column;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.error.SqlState;
import io.isochron.engine.columns.Run;
import io.isochron.engine.columns.SideFile;
import io.isochron.engine.files.FileSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Keeps stamps across restarts. Each file holds the stamps of the deltas since the file before it,
 * a block for each chunk. A new file takes in those before it that are not much larger, so that the
 * files stay few and a checkpoint's cost follows what has changed.
 */
record StampFiles(FileSet<?> files) {
  /** A file this small is not worth keeping apart. */
  private static final int SMALL_BYTES = 32 << 10;

  List<SideFile> save(List<Segment> segments, long applied, List<SideFile> saved) {
    long inUse = segments.stream().mapToLong(Segment::memoryBytes).sum();
    long stored = saved.stream().mapToLong(SideFile::bytes).sum();
    // Stamps on segments that have been merged away linger until their file is written again.
    int kept = stored > 2 * inUse ? 0 : saved.size();
    long bytes = bytesAfter(segments, lastDelta(saved, kept));
    if (bytes == 0) {
      return List.copyOf(saved.subList(0, kept));
    }
    while (kept > 0 && saved.get(kept - 1).bytes() <= 2 * bytes + SMALL_BYTES) {
      bytes += saved.get(--kept).bytes();
    }
    long since = lastDelta(saved, kept);
    AtomicLong gapBytes = new AtomicLong();
    long number = files.write(file -> gapBytes.set(write(segments, since, file)));
    SideFile written = new SideFile(number, applied, gapBytes.get());
    return Stream.concat(saved.stream().limit(kept), Stream.of(written)).toList();
  }

  private static long lastDelta(List<SideFile> saved, int count) {
    return count == 0 ? 0 : saved.get(count - 1).delta();
  }

  private static long bytesAfter(List<Segment> segments, long delta) {
    return segments.stream()
        .flatMap(segment -> Stream.of(segment.stamps()))
        .flatMap(stamps -> stamps.after(delta).stream())
        .mapToLong(stamp -> stamp.gaps().length)
        .sum();
  }

  /** Returns what {@link #bytesAfter} would. */
  private static long write(List<Segment> segments, long since, BlockWriter file) {
    long bytes = 0;
    for (Segment segment : segments) {
      for (int index = 0; index < segment.stamps().length; index++) {
        List<Stamp> stamps = segment.stamps()[index].after(since);
        if (!stamps.isEmpty()) {
          ByteSink out = new ByteSink();
          out.writeUnsigned(segment.run().number());
          out.writeUnsigned(index);
          for (Stamp stamp : stamps) {
            out.writeUnsigned(stamp.delta());
            out.writeUnsigned(stamp.count());
            out.writeSized(stamp.gaps());
            bytes += stamp.gaps().length;
          }
          file.append(out.array(), 0, out.size());
        }
      }
    }
    file.append(Bytes.EMPTY); // Shows that the file was not cut short between two blocks.
    file.flush();
    return bytes;
  }

  List<Segment> load(List<Run> runs, List<SideFile> saved) {
    Map<Long, SegmentDraft> drafts = new LinkedHashMap<>();
    Stamp.Packer packer = new Stamp.Packer();
    runs.forEach(run -> drafts.put(run.number(), new SegmentDraft(Segment.of(run), packer)));
    for (SideFile side : saved) {
      AtomicBoolean whole = new AtomicBoolean();
      try (BlockReader file = files.open(side.number())) {
        file.forEachIntact(
            (block, in) -> {
              whole.set(block.length() == 0);
              SegmentDraft draft = whole.get() ? null : drafts.get(in.readUnsigned());
              if (draft != null) {
                read(in, draft);
              }
            });
      }
      if (!whole.get()) {
        throw SqlState.DAMAGED.error("stamp file " + side.number() + " fails its checksum");
      }
    }
    return drafts.values().stream().map(SegmentDraft::segment).toList();
  }

  private static void read(ByteSource in, SegmentDraft draft) {
    int index = (int) in.readUnsigned();
    while (in.remaining() > 0) {
      Stamp stamp = new Stamp(in.readUnsigned(), (int) in.readUnsigned(), in.readSized(), null);
      draft.stamp(stamp.delta(), index, stamp.rows(), stamp.count());
    }
  }
}
