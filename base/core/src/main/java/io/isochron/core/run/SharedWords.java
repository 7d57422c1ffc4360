package io.isochron.core.run;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few rising numbers that one process writes, and that others on its machine read without waking
 * it. Thread-safe.
 *
 * <p>The memory outlives its writer, so the writer holds a robust mutex in it. Linux marks that as
 * the process dies, and before it frees the process's ports and file locks.
 */
public final class SharedWords {
  private static final Logger LOG = LoggerFactory.getLogger(SharedWords.class);
  private static final VarHandle WORD = JAVA_LONG.varHandle();
  private static final long BYTES = 4096;

  /** Every C library keeps the mutex's owner in its first eight bytes. */
  private static final long MUTEX = 0;

  private static final long MUTEX_WHILE_HELD = 64;
  private static final long FIRST_WORD = 72;

  /** An open file of a process. Its random id tells it from any file on another machine. */
  public record Name(long process, int descriptor, UUID id) {
    private Path path() {
      return Path.of("/proc", String.valueOf(process), "fd", String.valueOf(descriptor));
    }
  }

  private final MemorySegment page;

  private SharedWords(MemorySegment page) {
    this.page = page;
  }

  /** Empty unless the writer runs on this machine, as a process that this one may look at. */
  public static Optional<SharedWords> open(Name name) {
    try {
      if (!Files.readSymbolicLink(name.path()).toString().contains(name.id.toString())) {
        return Optional.empty();
      }
      try (FileChannel file = FileChannel.open(name.path(), READ)) {
        // The descriptor may have been closed and used again before it was opened here.
        return Files.readSymbolicLink(name.path()).toString().contains(name.id.toString())
            ? Optional.of(new SharedWords(file.map(MapMode.READ_ONLY, 0, BYTES, Arena.ofAuto())))
            : Optional.empty();
      }
    } catch (IOException e) {
      LOG.debug("{} cannot be read from here: {}", name, e.toString());
      return Optional.empty();
    }
  }

  /** Words count from 0, and start as 0. */
  public long get(int word) {
    return at(FIRST_WORD + (long) Long.BYTES * word);
  }

  /** Whether the writer has neither died nor closed. One that is paused has not. */
  public boolean hasWriter() {
    return at(MUTEX) == at(MUTEX_WHILE_HELD);
  }

  private long at(long offset) {
    return (long) WORD.getVolatile(page, offset);
  }

  /** The writing end. */
  public static final class Writer implements AutoCloseable {
    private final Name name;
    private final MemorySegment page;
    private final CompletableFuture<Boolean> held = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closing = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();

    private Writer(Name name, MemorySegment page) {
      this.name = name;
      this.page = page;
    }

    /** Empty where the system has no such memory or no such mutex. */
    public static Optional<Writer> create() {
      UUID id = UUID.randomUUID();
      int descriptor = Linux.IS_RUNNING ? Linux.createMemoryFile("isochron-" + id) : -1;
      if (descriptor < 0) {
        return Optional.empty();
      }
      Name name = new Name(ProcessHandle.current().pid(), descriptor, id);
      try (FileChannel file =
          FileChannel.open(Path.of("/proc/self/fd/" + descriptor), READ, WRITE)) {
        Writer writer = new Writer(name, file.map(MapMode.READ_WRITE, 0, BYTES, Arena.ofAuto()));
        Thread.ofPlatform().daemon().name("shared-words").start(writer::hold);
        return writer.held.join() ? Optional.of(writer) : Optional.empty();
      } catch (IOException e) {
        LOG.debug("No memory can be shared: {}", e.toString());
        Linux.close(descriptor);
        return Optional.empty();
      }
    }

    /** A mutex belongs to a thread, so one does nothing else. */
    private void hold() {
      if (Linux.holdRobustMutex(page)) {
        WORD.setVolatile(page, MUTEX_WHILE_HELD, (long) WORD.getVolatile(page, MUTEX));
        held.complete(true);
        closing.join();
        Linux.releaseMutex(page);
      }
      Linux.close(name.descriptor);
      held.complete(false);
      released.complete(true);
    }

    public Name name() {
      return name;
    }

    /** Once this returns, every reader sees at least this value. */
    public void raise(int word, long value) {
      long offset = FIRST_WORD + (long) Long.BYTES * word;
      long old;
      do {
        old = (long) WORD.getVolatile(page, offset);
      } while (old < value && !WORD.compareAndSet(page, offset, old, value));
    }

    /** Once this returns, every reader sees that there is no writer. */
    @Override
    public void close() {
      closing.complete(true);
      released.join();
    }
  }
}
