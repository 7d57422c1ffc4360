package io.isochron.core.disk;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files of blocks that are appended one after another, and end at the first that is torn. */
public final class LogFile {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);

  /** What a crash in {@link #blank} may leave in a folder, for its owner to delete. */
  public static final String UNFINISHED = "new";

  private LogFile() {}

  /**
   * Takes over a file whose writer may have died: makes it durable, and visits its intact blocks.
   *
   * <p>They are read from the device. After a failed sync, Linux keeps the bytes that it could not
   * write in its cache and lets the next sync succeed, so the cache would show what no disk has.
   */
  public static void recover(
      Disk disk, String name, FileKind kind, BiConsumer<BlockRef, ByteSource> visitor) {
    try {
      try (Disk.Input file = disk.open(name)) {
        file.sync();
      }
      disk.evict(name);
      try (BlockReader file = BlockReader.open(disk, name, kind)) {
        if (!file.forEachIntact(visitor)) {
          LOG.warn("{} is torn or damaged; peers will supply what it lacks", disk.describe(name));
        }
      }
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      LOG.warn("{}; peers will supply what it held", e.getMessage());
    }
  }

  /**
   * Replaces each intact block, atomically and durably. Nothing may be appending. A new payload is
   * no longer than the old and is filled up with zeros, so every block stays where it was.
   */
  public static <T> void blank(
      Disk disk, String name, FileKind kind, Codec<T> codec, UnaryOperator<T> kept) {
    int format = formatOf(disk, name, kind);
    try (BlockWriter writer = new BlockWriter(disk, UNFINISHED, kind, format)) {
      recover(
          disk,
          name,
          kind,
          (block, payload) -> {
            byte[] shorter = codec.inFormat(format).encode(kept.apply(codec.read(payload)));
            invariant(shorter.length <= block.length(), "a block does not grow when it is blanked");
            writer.append(Arrays.copyOf(shorter, block.length()));
          });
      writer.sync();
    }
    disk.rename(UNFINISHED, name);
    disk.sync();
  }

  /** In a later format than the file's own, a block might grow. */
  private static int formatOf(Disk disk, String name, FileKind kind) {
    try (BlockReader file = BlockReader.open(disk, name, kind)) {
      return file.format();
    } catch (IsochronException e) {
      if (e.state() != SqlState.DAMAGED) {
        throw e;
      }
      return Format.written(); // No block of it will be read.
    }
  }
}
