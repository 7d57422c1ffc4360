package io.isochron.executor.exchange;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A folder of files that last no longer than a query. Together they take at most half the space
 * that would be free without them, so that they cannot stop a node on the same disk. Thread-safe.
 */
public final class Scratch {
  private static final FileKind KIND = new FileKind("SCRA");

  /** The disk is asked for its free space whenever the files have grown by this much. */
  private static final long ASK_EVERY_BYTES = 4 << 20;

  private final Disk disk;
  private final AtomicLong names = new AtomicLong();

  // Guarded by this.
  private long used;
  private long granted;

  /** Takes a folder over, and deletes whatever an earlier process left there. */
  public Scratch(Disk disk) {
    this.disk = disk;
    disk.list().forEach(disk::delete);
  }

  File newFile() {
    return new File(Long.toString(names.incrementAndGet()));
  }

  private synchronized void take(long bytes) {
    if (bytes > granted) {
      long room = (disk.freeBytes() - used) / 2;
      if (bytes > room) {
        throw SqlState.DISK_FULL.error(
            "this gateway's scratch files have %d MB, which is half the free space of its disk; read fewer rows or columns, or free some space"
                .formatted(used >> 20));
      }
      granted = Math.clamp(ASK_EVERY_BYTES, bytes, room);
    }
    granted -= bytes;
    used += bytes;
  }

  private synchronized void giveBack(long bytes) {
    used -= bytes;
  }

  /** Checksummed blocks, which are never synced. Thread-safe. */
  public final class File implements AutoCloseable {
    private final String name;
    private final ReentrantLock lock = new ReentrantLock();
    private @Nullable BlockWriter writer;
    private volatile @Nullable BlockReader reader;
    private final AtomicLong size = new AtomicLong();
    private boolean closed;

    private File(String name) {
      this.name = name;
    }

    /** Appends blocks, which can be read at once. */
    List<BlockRef> append(List<byte[]> blocks) {
      long bytes = blocks.stream().mapToLong(block -> block.length).sum();
      lock.lock();
      try {
        if (closed) {
          throw SqlState.CANCELLED.error("the query has ended");
        }
        take(bytes);
        size.addAndGet(bytes);
        BlockWriter out = writer == null ? new BlockWriter(disk, name, KIND) : writer;
        writer = out;
        List<BlockRef> places = blocks.stream().map(out::append).toList();
        out.flush();
        if (reader == null) {
          reader = BlockReader.open(disk, name, KIND);
        }
        return places;
      } finally {
        lock.unlock();
      }
    }

    ByteSource read(BlockRef block) {
      return requireNonNull(reader).read(block);
    }

    long size() {
      return size.get();
    }

    @Override
    public void close() {
      lock.lock();
      try (BlockWriter _ = writer;
          BlockReader _ = reader) {
        if (!closed) {
          closed = true;
          giveBack(size.get());
          disk.delete(name);
        }
      } finally {
        writer = null;
        reader = null;
        lock.unlock();
      }
    }
  }
}
