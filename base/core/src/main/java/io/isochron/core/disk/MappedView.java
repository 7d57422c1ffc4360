package io.isochron.core.disk;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file mapped into memory, where a word in the system's cache costs no call. */
record MappedView(Path path, Arena arena, MemorySegment bytes) implements FileView {
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the view.
  static MappedView of(Path path, FileChannel channel) throws IOException {
    Arena arena = Arena.ofShared();
    return new MappedView(
        path, arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
  }

  @Override
  public long word(long position) {
    return position >= 0 && position <= bytes.byteSize() - Long.BYTES
        ? bytes.get(WORD, position)
        : 0;
  }

  @Override
  public void reading(Runnable reads) {
    try {
      try {
        reads.run();
      } finally {
        // Compiled code hears of a fault only later, and at the latest as a native call returns.
        var _ = Runtime.getRuntime().maxMemory();
      }
    } catch (InternalError e) {
      throw SqlState.DAMAGED.error(path + ", or a file read with it, cannot be read", e);
    }
  }

  @Override
  public void close() {
    arena.close();
  }
}
