package io.isochron.core.disk;

import io.isochron.core.error.SqlState;
import io.isochron.core.run.Linux;
import io.isochron.core.run.YieldPoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder of the real file system. Never interrupt a thread that uses it: that closes the file.
 *
 * <p>Any number of files may be open: {@link Descriptors} keeps the process within its limit.
 */
public final class LocalDisk implements Disk {
  /** The JDK copies through a native buffer of each call's size, and keeps one for each thread. */
  private static final int MOST_BYTES_A_CALL = 1 << 20;

  /** Less than this holds up no other sync for long. */
  private static final int LEAST_STEP_BYTES = 1 << 20;

  private static final Descriptors FILES = Descriptors.OF_PROCESS;

  private final Path folder;
  private final UUID clusterId;

  /** Opens a folder, creating it durably if it is missing. */
  public LocalDisk(Path folder, UUID clusterId) {
    this.folder = folder.toAbsolutePath();
    this.clusterId = clusterId;
    run(this.folder, () -> OwnerOnly.createFolder(this.folder));
  }

  /**
   * Makes the path to a folder durable, and the names in it, whoever made them and however they
   * ended. It stops at a folder that this user could not have changed.
   */
  public static void syncPathTo(Path folder) {
    run(
        folder,
        () -> {
          Path at = folder.toRealPath();
          for (;
              at != null && Files.isWritable(at) && Files.isReadable(at);
              at = parentOnSameDevice(at)) {
            syncFolder(at);
          }
        });
  }

  public static boolean isMountRoot(Path folder) {
    return call(folder, () -> parentOnSameDevice(folder.toRealPath()) == null);
  }

  private static @Nullable Path parentOnSameDevice(Path folder) throws IOException {
    Path parent = folder.getParent();
    return parent != null
            && Files.getAttribute(parent, "unix:dev").equals(Files.getAttribute(folder, "unix:dev"))
        ? parent
        : null;
  }

  @Override
  public UUID clusterId() {
    return clusterId;
  }

  /** The inode, without the device, whose number differs between boots and between machines. */
  @Override
  public long identity() {
    return call(folder, () -> (Long) Files.getAttribute(folder, "unix:ino"));
  }

  /** Where the file system keeps no time of birth, Java gives that of the last change. */
  @Override
  public boolean looksCopied(String name) {
    Path path = folder.resolve(name);
    BasicFileAttributes times =
        call(path, () -> Files.readAttributes(path, BasicFileAttributes.class));
    return times
        .creationTime()
        .toInstant()
        .isAfter(times.lastModifiedTime().toInstant().plusSeconds(1));
  }

  @Override
  public Disk folder(String name) {
    return new LocalDisk(folder.resolve(name), clusterId);
  }

  @Override
  public List<String> list() {
    return call(
        folder,
        () -> {
          try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
          }
        });
  }

  @Override
  public void forEach(String prefix, Consumer<String> action) {
    run(
        folder,
        () -> {
          try (Stream<Path> entries = Files.list(folder)) {
            entries
                .map(entry -> entry.getFileName().toString())
                .filter(name -> name.startsWith(prefix))
                .forEach(action);
          }
        });
  }

  @Override
  public Output create(String name) {
    Path path = folder.resolve(name);
    return call(
        path,
        () -> {
          FILES.delete(path); // Truncating would change what its open readers see.
          return new OpenFile(FILES.open(OwnerOnly.createFile(path), StandardOpenOption.APPEND));
        });
  }

  @Override
  public Input open(String name) {
    Path path = folder.resolve(name);
    return reading(path, () -> new OpenFile(FILES.open(path, StandardOpenOption.READ)));
  }

  @Override
  public void rename(String from, String to) {
    Path source = folder.resolve(from);
    run(source, () -> FILES.rename(source, folder.resolve(to)));
  }

  @Override
  public void delete(String name) {
    Path path = folder.resolve(name);
    if (Files.isDirectory(path)) {
      Disk inner = folder(name);
      inner.list().forEach(inner::delete);
    }
    run(path, () -> FILES.delete(path));
  }

  @Override
  public void sync() {
    try {
      syncFolder(folder);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync " + folder, e);
    }
  }

  @Override
  public void evict(String name) {
    if (Linux.IS_RUNNING) {
      Linux.dropCachedPages(folder.resolve(name));
    }
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  @Override
  public long usedBytes(String name) {
    return usedBytes(folder.resolve(name));
  }

  /** Unlike a walk with {@code Files}, this takes a file that has just been deleted as empty. */
  public static long usedBytes(Path path) {
    String[] children = path.toFile().list();
    return children == null
        ? path.toFile().length()
        : Stream.of(children).map(path::resolve).mapToLong(LocalDisk::usedBytes).sum();
  }

  @Override
  public String describe(String name) {
    return folder.resolve(name).toString();
  }

  /**
   * Does nothing where folders cannot be synced, as on some network shares. Unlike a FileChannel,
   * it ignores interrupts, which Ratis sends when an election ends.
   */
  public static void syncFolder(Path folder) throws IOException {
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(folder)) {
      try {
        channel.force(true);
      } catch (IOException e) {
        if (!SystemErrors.isUnsupportedSync(e)) {
          throw e;
        }
      }
    }
  }

  private record OpenFile(Descriptor file) implements Input, Output {
    private FileChannel acquire() {
      try {
        return file.acquire();
      } catch (IOException e) {
        throw translateRead(file.path(), e);
      }
    }

    @Override
    public void append(byte[] bytes, int from, int length) {
      FileChannel channel = acquire();
      try {
        file.requireNothingLost();
        for (int done = 0; done < length; ) {
          done +=
              channel.write(
                  ByteBuffer.wrap(bytes, from + done, Math.min(length - done, MOST_BYTES_A_CALL)));
        }
      } catch (IOException e) {
        throw translate(file.path(), e);
      } finally {
        file.release();
      }
    }

    @Override
    public void read(long position, byte[] into, int from, int length) {
      FileChannel channel = acquire();
      try {
        for (int done = 0; done < length; ) {
          int wanted = Math.min(length - done, MOST_BYTES_A_CALL);
          int count = channel.read(ByteBuffer.wrap(into, from + done, wanted), position + done);
          if (count < 0) {
            throw SqlState.DAMAGED.error(file.path() + " ends before byte " + (position + length));
          }
          done += count;
        }
      } catch (IOException e) {
        throw translateRead(file.path(), e);
      } finally {
        file.release();
      }
    }

    @Override
    public void prefetch(long position, long length) {
      if (Linux.IS_RUNNING) {
        Linux.prefetch(file.path(), position, length);
      }
    }

    @Override
    public FileView view() {
      FileChannel channel = acquire();
      try {
        return MappedView.of(file.path(), channel);
      } catch (IOException _) {
        return FileView.byReads(this); // Not every file system can map. Reads report any fault.
      } finally {
        file.release();
      }
    }

    @Override
    public long size() {
      FileChannel channel = acquire();
      try {
        return reading(file.path(), channel::size);
      } finally {
        file.release();
      }
    }

    @Override
    public void sync() {
      FileChannel channel = acquire();
      try {
        file.requireNothingLost();
        channel.force(false);
      } catch (IOException e) {
        // Even for lack of space: the kernel may have dropped the pages, so a retry proves nothing.
        throw new UncheckedIOException("cannot sync " + file.path(), e);
      } finally {
        file.release();
      }
    }

    @Override
    public void syncInSteps() {
      long size = size();
      for (long at = 0; Linux.IS_RUNNING && size - at > LEAST_STEP_BYTES; at += STEP_BYTES) {
        YieldPoint.pass();
        try {
          Linux.writeCachedPages(file.path(), at, STEP_BYTES);
        } catch (IOException e) {
          // The system reports a failed write once, so the sync below might succeed.
          throw new UncheckedIOException("cannot sync " + file.path(), e);
        }
      }
      sync();
    }

    @Override
    public void close() {
      run(file.path(), () -> FILES.close(file));
      file.requireNothingLost();
    }
  }

  private interface Action {
    void run() throws IOException;
  }

  private interface Query<T> {
    T call() throws IOException;
  }

  private static void run(Path path, Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw translate(path, e);
    }
  }

  private static <T> T call(Path path, Query<T> query) {
    try {
      return query.call();
    } catch (IOException e) {
      throw translate(path, e);
    }
  }

  private static <T> T reading(Path path, Query<T> query) {
    try {
      return query.call();
    } catch (IOException e) {
      throw translateRead(path, e);
    }
  }

  private static RuntimeException translateRead(Path path, IOException failure) {
    return SystemErrors.isUnreadableFile(failure)
        ? SqlState.DAMAGED.error("%s cannot be read (%s)".formatted(path, failure), failure)
        : translate(path, failure);
  }

  static RuntimeException translate(Path path, IOException failure) {
    if (failure instanceof NoSuchFileException) {
      return SqlState.DAMAGED.error(path + " is missing", failure);
    }
    if (SystemErrors.isLackOfSpace(failure)) {
      return SqlState.DISK_FULL.error("no room for " + path + "; free some disk space", failure);
    }
    return new UncheckedIOException("cannot use " + path, failure);
  }
}
