package io.isochron.core.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Locks;
import io.isochron.core.run.YieldPoint;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file of a {@link WriteBackDisk}: in pages at first, and on the disk below once written out.
 * Thread-safe. Readers take no lock.
 */
final class HeldFile {
  private final Disk below;
  private final String name;
  private final Pages pool;
  private final ReentrantLock syncing;
  private final Consumer<HeldFile> unlist;

  /** Null once the pages have gone back. They hold at least {@link #size} bytes. */
  private volatile MemorySegment @Nullable [] pages = new MemorySegment[4];

  private volatile long size;

  /** Set before the pages go, and open while the file has users. */
  private volatile Disk.@Nullable Input written;

  private final ReentrantLock changing = new ReentrantLock();

  // Guarded by changing.
  private Disk.@Nullable Output tail;
  private int pageCount;
  private boolean appending = true;
  private boolean closed;

  // Guarded by this.
  private int users = 1;
  private boolean deleted;

  HeldFile(Disk below, String name, Pages pool, ReentrantLock syncing, Consumer<HeldFile> unlist) {
    this.below = below;
    this.name = name;
    this.pool = pool;
    this.syncing = syncing;
    this.unlist = unlist;
  }

  long size() {
    return size;
  }

  /** For its one writer. */
  Disk.Output output() {
    return new Handle(true);
  }

  /** Null if the file is no longer held. */
  synchronized Disk.@Nullable Input input() {
    if (deleted || written != null) {
      return null;
    }
    users++;
    return new Handle(false);
  }

  /** Hands the bytes to the disk below, without syncing them. */
  void writeOut() {
    Locks.holding(changing, () -> writeOut(false));
  }

  void delete() {
    Locks.holding(
        changing,
        () -> {
          synchronized (this) {
            deleted = true;
          }
          unlist.accept(this);
          freeIfUnused();
        });
  }

  private void append(byte[] bytes, int from, int length) {
    if (pages != null && !reserve(size + length)) {
      if (isDeleted()) {
        throw SqlState.DAMAGED.error(below.describe(name) + " was deleted while being written");
      }
      writeOut(false);
    }
    MemorySegment[] held = pages;
    if (held == null) {
      requireNonNull(tail).append(bytes, from, length);
    } else {
      for (int done = 0, count; done < length; done += count) {
        long offset = (size + done) % pool.pageBytes;
        count = (int) Math.min(length - done, pool.pageBytes - offset);
        MemorySegment page = held[(int) ((size + done) / pool.pageBytes)];
        MemorySegment.copy(bytes, from + done, page, JAVA_BYTE, offset, count);
      }
    }
    long grown = size + length;
    size = grown;
  }

  private boolean reserve(long bytes) {
    while ((long) pageCount * pool.pageBytes < bytes) {
      MemorySegment page = pool.take();
      if (page == null) {
        return false;
      }
      MemorySegment[] held = requireNonNull(pages);
      held = pageCount < held.length ? held : Arrays.copyOf(held, 2 * pageCount);
      held[pageCount++] = page;
      pages = held;
    }
    return true;
  }

  private void read(long position, byte[] into, int from, int length) {
    if (position + length > size) {
      throw SqlState.DAMAGED.error(
          below.describe(name) + " ends before byte " + (position + length));
    }
    MemorySegment[] held = pages;
    if (held != null) {
      for (int done = 0, count; done < length; done += count) {
        long offset = (position + done) % pool.pageBytes;
        count = (int) Math.min(length - done, pool.pageBytes - offset);
        MemorySegment page = held[(int) ((position + done) / pool.pageBytes)];
        MemorySegment.copy(page, JAVA_BYTE, offset, into, from + done, count);
      }
      VarHandle.acquireFence();
    }
    // Pages that went back meanwhile may have shown another file's bytes.
    if (pages == null) {
      requireNonNull(written).read(position, into, from, length);
    }
  }

  private void sync() {
    boolean isLarge = size > Disk.STEP_BYTES && pages != null;
    if (isLarge) {
      YieldPoint.pass();
      Locks.holding(syncing, () -> Locks.holding(changing, () -> writeOut(true)));
      pool.prepare(size);
    }
    writeOut();
    Disk.Input file = written;
    if (file != null && isLarge) {
      file.sync();
    } else if (file != null) {
      file.syncInSteps();
    }
  }

  /** If it fails, the file is held as before. */
  private void writeOut(boolean inSteps) {
    if (pages == null || isDeleted()) {
      return;
    }
    Disk.Output out = below.create(name);
    Disk.Input in;
    try {
      byte[] buffer = new byte[(int) Math.min(size, pool.pageBytes)];
      for (long at = 0; at < size; at += buffer.length) {
        int length = (int) Math.min(buffer.length, size - at);
        read(at, buffer, 0, length);
        out.append(buffer, 0, length);
        if (inSteps && (at + length) % Disk.STEP_BYTES == 0) {
          out.sync();
          YieldPoint.pass();
        }
      }
      in = below.open(name);
    } catch (IsochronException e) {
      out.close();
      below.delete(name);
      throw e;
    }
    tail = out;
    synchronized (this) {
      written = in;
    }
    unlist.accept(this);
    freePages();
    freeIfUnused();
  }

  private synchronized boolean isDeleted() {
    return deleted;
  }

  private void freeIfUnused() {
    if (!appending && tail != null) {
      tail.close();
      tail = null;
    }
    synchronized (this) {
      if (users > 0 || !deleted && written == null) {
        return;
      }
    }
    freePages();
    Disk.Input file = written;
    if (file != null && !closed) {
      closed = true;
      file.close();
    }
  }

  private void freePages() {
    MemorySegment[] held = pages;
    pages = null;
    if (held != null) {
      pool.give(Arrays.asList(held).subList(0, pageCount));
    }
  }

  private final class Handle implements Disk.Input, Disk.Output {
    private final boolean isWriter;
    private final AtomicBoolean open = new AtomicBoolean(true);

    Handle(boolean isWriter) {
      this.isWriter = isWriter;
    }

    @Override
    public void append(byte[] bytes, int from, int length) {
      Locks.holding(changing, () -> HeldFile.this.append(bytes, from, length));
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void read(long position, byte[] into, int from, int length) {
      HeldFile.this.read(position, into, from, length);
    }

    @Override
    public void prefetch(long position, long length) {
      Disk.Input file = written;
      if (file != null) {
        file.prefetch(position, length);
      }
    }

    @Override
    public FileView view() {
      Disk.Input file = written;
      return file != null ? file.view() : FileView.byReads(this);
    }

    @Override
    public void sync() {
      HeldFile.this.sync();
    }

    @Override
    public void close() {
      if (open.getAndSet(false)) {
        Locks.holding(
            changing,
            () -> {
              appending &= !isWriter;
              synchronized (HeldFile.this) {
                users--;
              }
              freeIfUnused();
            });
      }
    }
  }
}
