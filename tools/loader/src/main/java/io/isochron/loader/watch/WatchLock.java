package io.isochron.loader.watch;

import io.isochron.core.disk.OwnerOnly;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives a watched folder to one process. The system lets go of it when that process dies. */
record WatchLock(Path file, FileChannel channel, @Nullable Object identity) implements Closeable {
  /** Blocks while another process has the folder, after telling {@code waiting}. */
  static WatchLock take(Path file, Runnable waiting) throws IOException {
    FileChannel channel = OwnerOnly.openToWrite(file);
    try {
      WatchLock lock = new WatchLock(file, channel, identity(file));
      if (channel.tryLock() == null) {
        waiting.run();
        var _ = channel.lock();
      }
      return lock;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** False once the file has been deleted or replaced, when it keeps nobody out any more. */
  boolean isValid() throws IOException {
    try {
      return Objects.equals(identity, identity(file));
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static @Nullable Object identity(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
