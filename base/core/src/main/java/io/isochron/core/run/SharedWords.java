package io.isochron.core.run;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A few rising numbers that one process writes, and that others on its machine read without waking
 * it. Thread-safe.
 *
 * <p>The memory outlives its writer, so the writer holds a robust mutex in it. Linux marks that as
 * the process dies, and before it frees the process's ports and file locks.
 */
public final class SharedWords implements RisingWords {
  private static final VarHandle WORD = JAVA_LONG.varHandle();
  private static final long BYTES = 4096;

  /** Every C library keeps the mutex's owner in its first eight bytes. */
  private static final long MUTEX = 0;

  private static final long MUTEX_WHILE_HELD = 64;
  private static final long FIRST_WORD = 72;

  private final MemorySegment page;

  private SharedWords(MemorySegment page) {
    this.page = page;
  }

  /** Empty unless the writer runs on this machine, as a process that this one may look at. */
  public static Optional<RisingWords> open(MemoryFile.Name name) {
    return name.map(Arena.ofAuto()).map(SharedWords::new);
  }

  @Override
  public long get(int word) {
    return at(FIRST_WORD + (long) Long.BYTES * word);
  }

  @Override
  public boolean hasWriter() {
    return at(MUTEX) == at(MUTEX_WHILE_HELD);
  }

  private long at(long offset) {
    return (long) WORD.getVolatile(page, offset);
  }

  /** The writing end. */
  public static final class Writer implements RisingWords.Writer {
    private final MemoryFile file;
    private final MemorySegment page;
    private final CompletableFuture<Boolean> held = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closing = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();

    private Writer(MemoryFile file) {
      this.file = file;
      page = file.memory();
      Thread.ofPlatform().daemon().name("shared-words").start(this::hold);
    }

    /** Empty where the system has no such memory or no such mutex. */
    public static Optional<Writer> create() {
      return MemoryFile.create(BYTES).map(Writer::new).filter(writer -> writer.held.join());
    }

    /** A mutex belongs to a thread, so one does nothing else. */
    private void hold() {
      if (Linux.holdRobustMutex(page)) {
        WORD.setVolatile(page, MUTEX_WHILE_HELD, (long) WORD.getVolatile(page, MUTEX));
        held.complete(true);
        closing.join();
        Linux.releaseMutex(page);
      }
      file.close();
      held.complete(false);
      released.complete(true);
    }

    @Override
    public MemoryFile.Name name() {
      return file.name();
    }

    @Override
    public void raise(int word, long value) {
      long offset = FIRST_WORD + (long) Long.BYTES * word;
      long old;
      do {
        old = (long) WORD.getVolatile(page, offset);
      } while (old < value && !WORD.compareAndSet(page, offset, old, value));
    }

    @Override
    public void close() {
      closing.complete(true);
      released.join();
    }
  }
}
