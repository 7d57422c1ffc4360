package io.isochron.core.disk;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * An open file whose channel may be shut while nobody uses it, and is opened again on demand.
 * Thread-safe. Using a channel that is open takes no lock.
 */
final class Descriptor {
  private static final int SHUT = -1;

  private final Descriptors pool;
  private final OpenOption mode;
  private final @Nullable Object identity;
  private final ReentrantLock changing = new ReentrantLock();

  /** How many calls are using the channel, or {@link #SHUT}. */
  private final AtomicInteger users = new AtomicInteger();

  private volatile FileChannel channel;
  private volatile Path path;
  private volatile boolean closed;
  private volatile @Nullable IOException failedClose;

  /** Only a hint, so a lost update does no harm. */
  private boolean usedLately = true;

  Descriptor(Descriptors pool, Path path, OpenOption mode) throws IOException {
    this.pool = pool;
    this.path = path;
    this.mode = mode;
    identity = identity(path);
    channel = FileChannel.open(path, mode);
  }

  private static @Nullable Object identity(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  Path path() {
    return path;
  }

  /** Only between {@link #acquire} and {@link #release}, so that nothing reopens the old name. */
  void movedTo(Path name) {
    path = name;
  }

  /** The channel, which stays open until {@link #release}. */
  FileChannel acquire() throws IOException {
    while (true) {
      int count = users.get();
      if (count == SHUT ? reopen() : users.compareAndSet(count, count + 1)) {
        usedLately = true;
        return channel;
      }
    }
  }

  void release() {
    users.decrementAndGet();
  }

  /** True if the caller has become the first user; false if another thread came first. */
  private boolean reopen() throws IOException {
    changing.lock();
    try {
      if (closed) {
        throw new ClosedChannelException();
      }
      if (users.get() != SHUT) {
        return false;
      }
      if (!Objects.equals(identity, identity(path))) {
        throw SqlState.DAMAGED.error(path + " was replaced by another program");
      }
      channel = FileChannel.open(path, mode);
      users.set(1);
      pool.opened(this);
      return true;
    } finally {
      changing.unlock();
    }
  }

  /** Whether it has been used since this was last asked. */
  boolean takeUse() {
    boolean used = usedLately;
    usedLately = false;
    return used;
  }

  interface Closer {
    void close(FileChannel channel) throws IOException;
  }

  /**
   * Shuts the channel unless it is in use. Never waits for another thread. A failure belongs to the
   * file's writer, not to the caller, who only needs a descriptor and has got one all the same.
   */
  void shutIfIdle(Closer closer) {
    if (changing.tryLock()) {
      try {
        if (users.compareAndSet(0, SHUT)) {
          pool.shut(this);
          closer.close(channel);
        }
      } catch (IOException e) {
        failedClose = e;
      } finally {
        changing.unlock();
      }
    }
  }

  /** Some file systems, such as NFS, report a failed write only when the channel is closed. */
  void requireNothingLost() {
    IOException failure = failedClose;
    if (failure != null && !mode.equals(StandardOpenOption.READ)) {
      throw new UncheckedIOException("some of what was written to " + path + " is lost", failure);
    }
  }

  /** Closes it for good, failing any call that is using it. */
  void close() throws IOException {
    changing.lock();
    try {
      closed = true;
      pool.shut(this);
      channel.close();
    } finally {
      changing.unlock();
    }
  }
}
