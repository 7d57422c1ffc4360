package io.isochron.core.run;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The system calls that Java has no way to make. Each says whether the system agreed. */
public final class Linux {
  private static final Pattern RUNNABLE = Pattern.compile("(\\d{1,9})/");

  /** Nothing else here may be used unless this is true. */
  public static final boolean IS_RUNNING = System.getProperty("os.name").equals("Linux");

  /** Stands for the calling thread. */
  static final int CALLER = 0;

  private static final int MASK_BYTES = 128;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int SCHED_RESET_ON_FORK = 0x4000_0000;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** The C library has a function for it only from 2.41. Zero on other processors. */
  private static final long SYS_SCHED_SETATTR =
      switch (System.getProperty("os.arch")) {
        case "amd64" -> 314;
        case "aarch64" -> 274;
        default -> 0;
      };

  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int READ_ONLY = 0;
  private static final int FADV_WILLNEED = 3;
  private static final int FADV_DONTNEED = 4;
  private static final int WRITE_AND_WAIT = 7;
  private static final int MADV_REMOVE = 9;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int MFD_CLOEXEC = 1;
  private static final int PTHREAD_PROCESS_SHARED = 1;
  private static final int PTHREAD_MUTEX_ROBUST = 1;

  /** Linked on first use, which takes some tens of milliseconds. */
  private static final class C {
    static final MethodHandle SET_PRIORITY = function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    static final MethodHandle GET_PRIORITY = function("getpriority", JAVA_INT, JAVA_INT);
    static final MethodHandle GET_CLASS = function("sched_getscheduler", JAVA_INT);
    static final MethodHandle SET_CLASS =
        function("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
    static final MethodHandle SYSTEM_CALL =
        function("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG);
    static final MethodHandle ADVISE = function("madvise", ADDRESS, JAVA_LONG, JAVA_INT);
    static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
    static final MethodHandle SLEEP = function("usleep", JAVA_INT);
    static final MethodHandle GET_TIME = function("clock_gettime", JAVA_INT, ADDRESS);
    static final MethodHandle CLOSE = function("close", JAVA_INT);
    static final MethodHandle ADVISE_FILE =
        function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    static final MethodHandle FILL =
        function("memset", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG));
    static final MethodHandle UNMAP = function("munmap", ADDRESS, JAVA_LONG);
    static final MethodHandle MAP =
        function(
            "mmap",
            FunctionDescriptor.of(
                ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  }

  /** Apart from the rest, since a load needs only these, and as soon as it starts. */
  private static final class Affinity {
    static final MethodHandle GET = function("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    static final MethodHandle SET = function("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  }

  private static final class Ranges {
    static final long ERROR_AT =
        Linker.Option.captureStateLayout()
            .byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    static final @Nullable MethodHandle SYNC =
        Linker.nativeLinker()
            .defaultLookup()
            .find("sync_file_range")
            .map(
                address ->
                    Linker.nativeLinker()
                        .downcallHandle(
                            address,
                            FunctionDescriptor.of(
                                JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT),
                            Linker.Option.captureCallState("errno")))
            .orElse(null);
  }

  static MethodHandle function(String name, MemoryLayout... arguments) {
    return function(name, FunctionDescriptor.of(JAVA_INT, arguments));
  }

  static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  private Linux() {}

  /**
   * Zeroed memory, in huge pages if there are any, that lasts as long as an arena; or null. The
   * arena's own memory is touched, and so gets small pages, before anyone could ask.
   */
  static @Nullable MemorySegment mapHugePages(long bytes, Arena arena) {
    MemorySegment mapped =
        (MemorySegment)
            invoke(C.MAP, MemorySegment.NULL, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
    if (mapped.address() == -1) {
      return null;
    }
    call(C.ADVISE, mapped, bytes, MADV_HUGEPAGE);
    // Faulting the pages in from C holds up no safepoint.
    invoke(C.FILL, mapped, 0, bytes);
    return mapped.reinterpret(bytes, arena, memory -> call(C.UNMAP, memory, bytes));
  }

  /**
   * Makes pages ready for writing, at half the cost of a fault for each. It takes them in steps,
   * since no thread can map memory meanwhile.
   */
  static void populate(MemorySegment pages) {
    call(C.ADVISE, pages, pages.byteSize(), MADV_HUGEPAGE);
    long step = NativeMemory.HUGE_PAGE_BYTES / 4;
    for (long at = 0; at < pages.byteSize(); at += step) {
      call(C.ADVISE, pages.asSlice(at), Math.min(step, pages.byteSize() - at), MADV_POPULATE_WRITE);
    }
  }

  /** Frees pages of shared memory, which then read as zeros in every process. */
  static void discardShared(MemorySegment pages) {
    call(C.ADVISE, pages, pages.byteSize(), MADV_REMOVE);
  }

  /** Frees those of a file's cached pages that are on disk. */
  public static boolean dropCachedPages(Path file) {
    return advise(file, 0, 0, FADV_DONTNEED);
  }

  /** Begins to read just this part of a file into the cache. */
  public static boolean prefetch(Path file, long position, long length) {
    return advise(file, position, length, FADV_WILLNEED);
  }

  /**
   * Writes part of a file from the cache to its device, and waits. That does not make it durable.
   * It does nothing where the system cannot do this.
   *
   * @throws IOException if the write failed
   */
  public static void writeCachedPages(Path file, long position, long length) throws IOException {
    MethodHandle sync = Ranges.SYNC;
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          sync == null ? -1 : (int) invoke(C.OPEN, arena.allocateFrom(file.toString()), READ_ONLY);
      if (sync == null || descriptor < 0) {
        return;
      }
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      boolean isWritten = call(sync, state, descriptor, position, length, WRITE_AND_WAIT);
      int error = state.get(JAVA_INT, Ranges.ERROR_AT);
      // Asking to do nothing reports no write's error, and so fails only if the call is not there.
      boolean hasFailed = !isWritten && call(sync, state, descriptor, position, length, 0);
      close(descriptor);
      if (hasFailed) {
        throw new IOException("writing failed with error " + error);
      }
    }
  }

  private static boolean advise(Path file, long position, long length, int advice) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) invoke(C.OPEN, arena.allocateFrom(file.toString()), READ_ONLY);
      if (descriptor < 0) {
        return false;
      }
      boolean taken = call(C.ADVISE_FILE, descriptor, position, length, advice);
      return call(C.CLOSE, descriptor) && taken;
    }
  }

  /**
   * How far the monotonic clock is ahead of the one that NTP never slews; 0 if it will not say. A
   * reading can be interrupted, so this is the best of a few.
   */
  public static long slewNanos() {
    long slew = 0;
    long quickest = Long.MAX_VALUE;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment time = arena.allocate(JAVA_LONG, 2);
      for (int reading = 0; reading < 3; reading++) {
        long before = System.nanoTime();
        boolean isRead = call(C.GET_TIME, CLOCK_MONOTONIC_RAW, time);
        long after = System.nanoTime();
        if (isRead && after - before < quickest) {
          quickest = after - before;
          slew =
              after - time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 - time.getAtIndex(JAVA_LONG, 1);
        }
      }
    }
    return slew;
  }

  /** How many threads of the machine, the caller included, want a core now; 0 if that is hidden. */
  static int runnableThreads() {
    try {
      Matcher count = RUNNABLE.matcher(Files.readString(Path.of("/proc/loadavg"), ISO_8859_1));
      return count.find() ? Integer.parseInt(count.group(1)) : 0;
    } catch (IOException hidden) {
      return 0;
    }
  }

  /**
   * Makes a thread at least this nice, and asks for a time slice, or with 0 for the usual one.
   * Kernels before 6.12 ignore the slice.
   */
  static boolean setShare(int thread, int niceness, long sliceNanos) {
    int nicer = Math.max(niceness, (int) invoke(C.GET_PRIORITY, 0, thread));
    if (SYS_SCHED_SETATTR == 0 || sliceNanos == 0) {
      return call(C.SET_PRIORITY, 0, thread, nicer);
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(48, Long.BYTES);
      attributes.set(JAVA_LONG, 8, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(JAVA_INT, 16, nicer);
      attributes.set(JAVA_LONG, 24, sliceNanos);
      return call(C.SYSTEM_CALL, SYS_SCHED_SETATTR, (long) thread, attributes, 0L);
    }
  }

  /** Moves a thread into the idle scheduling class, or out. It keeps its niceness and slice. */
  static boolean setIdle(int thread, boolean isIdle) {
    try (Arena arena = Arena.ofConfined()) {
      int policy = (isIdle ? SCHED_IDLE : SCHED_OTHER) | resetOnFork(thread);
      return call(C.SET_CLASS, thread, policy, arena.allocate(64));
    }
  }

  /** The flag that {@link #setShare} leaves on a thread's class, or 0. Only root may clear it. */
  static int resetOnFork(int thread) {
    return (int) invoke(C.GET_CLASS, thread) & SCHED_RESET_ON_FORK;
  }

  /** Makes the calling thread nicer, and tries to take that back. */
  static boolean canBeNicerForAMoment() {
    int niceness = (int) invoke(C.GET_PRIORITY, 0, CALLER);
    return niceness < 19
        && call(C.SET_PRIORITY, 0, CALLER, niceness + 1)
        && call(C.SET_PRIORITY, 0, CALLER, niceness);
  }

  /** The descriptor of a new file that is only in memory, or -1. */
  static int createMemoryFile(String name) {
    if (Linker.nativeLinker().defaultLookup().find("memfd_create").isEmpty()) {
      return -1;
    }
    try (Arena arena = Arena.ofConfined()) {
      return (int)
          invoke(
              function("memfd_create", ADDRESS, JAVA_INT), arena.allocateFrom(name), MFD_CLOEXEC);
    }
  }

  static void close(int descriptor) {
    call(C.CLOSE, descriptor);
  }

  /** Makes a mutex that Linux marks if the calling thread dies holding it, and locks it. */
  static boolean holdRobustMutex(MemorySegment mutex) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment kind = arena.allocate(JAVA_LONG);
      return call(function("pthread_mutexattr_init", ADDRESS), kind)
          && call(
              function("pthread_mutexattr_setpshared", ADDRESS, JAVA_INT),
              kind,
              PTHREAD_PROCESS_SHARED)
          && call(
              function("pthread_mutexattr_setrobust", ADDRESS, JAVA_INT),
              kind,
              PTHREAD_MUTEX_ROBUST)
          && call(function("pthread_mutex_init", ADDRESS, ADDRESS), mutex, kind)
          && call(function("pthread_mutex_lock", ADDRESS), mutex);
    }
  }

  static void releaseMutex(MemorySegment mutex) {
    call(function("pthread_mutex_unlock", ADDRESS), mutex);
  }

  /** Sleeps for a millisecond. A virtual thread keeps its carrier meanwhile. */
  static void sleepBriefly() {
    call(C.SLEEP, 1000);
  }

  /** The cores of the calling thread; none if the system will not say. */
  static BitSet affinity() {
    return affinityOf(CALLER);
  }

  static BitSet affinityOf(int thread) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES);
      call(Affinity.GET, thread, (long) MASK_BYTES, mask);
      return BitSet.valueOf(mask.toArray(JAVA_BYTE));
    }
  }

  static boolean setAffinity(int thread, BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(cores.toByteArray(), MASK_BYTES));
      return call(Affinity.SET, thread, (long) MASK_BYTES, mask);
    }
  }

  private static boolean call(MethodHandle function, Object... arguments) {
    return (int) invoke(function, arguments) == 0;
  }

  static Object invoke(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call the C library", e);
    }
  }
}
