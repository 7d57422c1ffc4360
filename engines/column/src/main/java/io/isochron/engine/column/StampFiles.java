package io.isochron.engine.column;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.error.SqlState;
import io.isochron.engine.columns.SideFile;
import io.isochron.engine.files.FileSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps stamps off the heap, and across restarts. Each file holds the stamps of the deltas since
 * the file before it, a block for each chunk. A new file takes in those before it that are not much
 * larger, so that the files stay few and a checkpoint's cost follows what has changed.
 */
record StampFiles(FileSet<?> files) {
  /** A file this small is not worth keeping apart. */
  private static final int SMALL_BYTES = 32 << 10;

  /** See {@link io.isochron.engine.columns.Layout#save}. */
  void save(
      List<Segment> segments, long applied, List<SideFile> saved, Consumer<List<SideFile>> commit) {
    long inUse = bytes(segments, sheet -> sheet.file != null);
    long stored = saved.stream().mapToLong(SideFile::bytes).sum();
    // Stamps on segments that have been merged away linger until their file is written again.
    int kept = stored > 2 * inUse ? 0 : saved.size();
    List<Segment> changed =
        segments.stream().filter(it -> it.lastDelta() > it.stamps().savedThrough()).toList();
    if (changed.isEmpty() && (kept > 0 || inUse == 0)) {
      commit.accept(List.copyOf(saved.subList(0, kept)));
      return;
    }
    long bytes = bytes(changed, sheet -> sheet.file == null);
    while (kept > 0 && saved.get(kept - 1).bytes() <= 2 * bytes + SMALL_BYTES) {
      bytes += saved.get(--kept).bytes();
    }
    List<Long> replaced = saved.stream().skip(kept).map(SideFile::number).toList();
    List<Sheet.Builder> built = new ArrayList<>();
    long number =
        files.write(
            file -> {
              segments.forEach(segment -> built.add(write(segment, replaced, file)));
              file.append(Bytes.EMPTY); // Shows that the file was not cut short between two blocks.
              file.flush();
            });
    try (BlockReader file = files.open(number)) {
      List<Sheet> sheets = built.stream().map(it -> it.inFile(number, file)).toList();
      SideFile side = new SideFile(number, applied, sheets.stream().mapToLong(Sheet::bytes).sum());
      commit.accept(Stream.concat(saved.stream().limit(kept), Stream.of(side)).toList());
      for (int i = 0; i < segments.size(); i++) {
        Sheet written = built.get(i).isEmpty() ? null : sheets.get(i);
        segments.get(i).stamps().saved(segments.get(i).lastDelta(), replaced::contains, written);
      }
    }
  }

  private static long bytes(List<Segment> segments, Predicate<Sheet> counted) {
    return segments.stream()
        .flatMap(segment -> segment.stamps().sheets().stream())
        .filter(counted)
        .mapToLong(Sheet::bytes)
        .sum();
  }

  /** Writes a segment's stamps that are in no file, or in one of those that are replaced. */
  private static Sheet.Builder write(Segment segment, List<Long> replaced, BlockWriter file) {
    List<Sheet> sheets =
        segment.stamps().sheets().stream()
            .filter(sheet -> sheet.file == null || replaced.contains(sheet.number))
            .toList();
    List<Sheet.Cursor> cursors = sheets.stream().map(sheet -> sheet.new Cursor()).toList();
    Sheet.Builder written = new Sheet.Builder();
    ByteSink out = new ByteSink();
    for (int chunk : Sheet.chunksOf(sheets)) {
      out.truncate(0);
      out.writeUnsigned(segment.run().number());
      out.writeUnsigned(chunk);
      int empty = out.size();
      for (int i = 0; i < cursors.size(); i++) {
        long since = sheets.get(i).file == null ? segment.stamps().savedThrough() : 0;
        cursors
            .get(i)
            .forEach(
                chunk,
                stamp -> {
                  if (stamp.delta() > since && stamp.delta() <= segment.lastDelta()) {
                    stamp.write(out);
                  }
                });
      }
      if (out.size() > empty) {
        written.add(chunk, file.append(out.array(), 0, out.size()), segment.lastDelta());
      }
    }
    return written;
  }

  /** Gives segments that have no stamps yet those of some files. */
  List<Segment> load(List<Segment> bare, List<SideFile> saved) {
    Map<Long, Segment> segments = new LinkedHashMap<>();
    bare.forEach(segment -> segments.put(segment.run().number(), segment));
    for (SideFile side : saved) {
      try (BlockReader file = files.open(side.number())) {
        list(side, file)
            .forEach(
                (number, built) ->
                    segments.computeIfPresent(
                        number, (_, segment) -> load(segment, built.inFile(side.number(), file))));
      }
    }
    return List.copyOf(segments.values());
  }

  private static Segment load(Segment segment, Sheet sheet) {
    Stamps stamps = segment.stamps();
    stamps.saved(Math.max(segment.lastDelta(), sheet.lastDelta), _ -> false, sheet);
    return segment.with(sheet, stamps.mark(sheet, segment.run().rows()));
  }

  /** A file's sheets, by the numbers of their segments. */
  private static Map<Long, Sheet.Builder> list(SideFile side, BlockReader file) {
    Map<Long, Sheet.Builder> sheets = new LinkedHashMap<>();
    AtomicBoolean whole = new AtomicBoolean();
    file.forEachIntact(
        (block, in) -> {
          whole.set(block.length() == 0);
          if (!whole.get()) {
            list(block, in, sheets.computeIfAbsent(in.readUnsigned(), _ -> new Sheet.Builder()));
          }
        });
    if (!whole.get()) {
      throw SqlState.DAMAGED.error("stamp file " + side.number() + " fails its checksum");
    }
    return sheets;
  }

  private static void list(BlockRef block, ByteSource in, Sheet.Builder sheet) {
    int chunk = (int) in.readUnsigned();
    long lastDelta = 0;
    while (in.remaining() > 0) {
      lastDelta = Math.max(lastDelta, Stamp.read(in).delta());
    }
    sheet.add(chunk, block, lastDelta);
  }
}
