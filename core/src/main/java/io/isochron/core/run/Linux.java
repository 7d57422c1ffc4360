package io.isochron.core.run;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.stream.Collectors.toSet;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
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
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system calls that Java has no way to make. Each says whether the system agreed. */
public final class Linux {
  /** Nothing else here may be used unless this is true. */
  public static final boolean IS_RUNNING = System.getProperty("os.name").equals("Linux");

  /** Stands for the calling thread. */
  static final int CALLER = 0;

  private static final int MASK_BYTES = 128;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS = 0x22;
  private static final int READ_ONLY = 0;
  private static final int FADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  /** Linked on first use, which takes some tens of milliseconds. */
  private static final class C {
    static final MethodHandle SET_PRIORITY = function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    static final MethodHandle GET_AFFINITY =
        function("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    static final MethodHandle SET_AFFINITY =
        function("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    static final MethodHandle SET_SCHEDULER =
        function("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
    static final MethodHandle ADVISE = function("madvise", ADDRESS, JAVA_LONG, JAVA_INT);
    static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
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

    static MethodHandle function(String name, MemoryLayout... arguments) {
      return function(name, FunctionDescriptor.of(JAVA_INT, arguments));
    }

    static MethodHandle function(String name, FunctionDescriptor signature) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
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

  /** Frees those of a file's cached pages that are on disk. */
  public static boolean dropCachedPages(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) invoke(C.OPEN, arena.allocateFrom(file.toString()), READ_ONLY);
      if (descriptor < 0) {
        return false;
      }
      boolean dropped = call(C.ADVISE_FILE, descriptor, 0L, 0L, FADV_DONTNEED);
      return call(C.CLOSE, descriptor) && dropped;
    }
  }

  /** The calling thread's id. */
  static int threadId() {
    try {
      return Integer.parseInt(
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The ids of this process's threads. */
  static Set<Integer> threadIds() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads.map(it -> Integer.valueOf(it.getFileName().toString())).collect(toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Time that cores have spent since the machine started. */
  record Ticks(long idle, long all) {}

  static Ticks ticks(BitSet cores) {
    long idle = 0;
    long all = 0;
    try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
      stat.readLine(); // The sum over all cores.
      for (String line; (line = stat.readLine()) != null && line.startsWith("cpu"); ) {
        // The core, then user, nice, system, idle, waiting for a disk, and two kinds of interrupt.
        long[] fields =
            Stream.of(line.substring(3).split(" ")).mapToLong(Long::parseLong).toArray();
        if (cores.get((int) fields[0])) {
          idle += fields[4] + fields[5];
          all += Arrays.stream(fields).skip(1).limit(7).sum();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Ticks(idle, all);
  }

  /** Whether a thread of this process is running or waiting for a core. */
  static boolean isRunnable(int thread) {
    try {
      String stat = Files.readString(Path.of("/proc/self/task/" + thread + "/stat"));
      return stat.startsWith(") R", stat.lastIndexOf(')'));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean setNiceness(int niceness) {
    return call(C.SET_PRIORITY, 0, CALLER, niceness);
  }

  static boolean setIdleClass(int thread, boolean idle) {
    try (Arena arena = Arena.ofConfined()) {
      return call(
          C.SET_SCHEDULER, thread, idle ? SCHED_IDLE : SCHED_OTHER, arena.allocate(JAVA_INT));
    }
  }

  /** The cores of the calling thread; none if the system will not say. */
  static BitSet affinity() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES);
      call(C.GET_AFFINITY, CALLER, (long) MASK_BYTES, mask);
      return BitSet.valueOf(mask.toArray(JAVA_BYTE));
    }
  }

  static boolean setAffinity(int thread, BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(cores.toByteArray(), MASK_BYTES));
      return call(C.SET_AFFINITY, thread, (long) MASK_BYTES, mask);
    }
  }

  private static boolean call(MethodHandle function, Object... arguments) {
    return (int) invoke(function, arguments) == 0;
  }

  private static Object invoke(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call the C library", e);
    }
  }
}
