package io.isochron.core.disk;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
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
  public static void blank(
      Disk disk, String name, FileKind kind, Function<ByteSource, byte[]> kept) {
    try (BlockWriter writer = new BlockWriter(disk, UNFINISHED, kind)) {
      recover(
          disk,
          name,
          kind,
          (block, payload) -> {
            byte[] shorter = kept.apply(payload);
            invariant(shorter.length <= block.length(), "a block does not grow when it is blanked");
            writer.append(Arrays.copyOf(shorter, block.length()));
          });
      writer.sync();
    }
    disk.rename(UNFINISHED, name);
    disk.sync();
  }
}
