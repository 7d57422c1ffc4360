package io.isochron.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Stops the busy threads of some processes at random, as a host does that takes their cores away:
 * {@code java ThreadStalls.java SECONDS PERCENT MILLISECONDS PID...}. Each thread loses that share
 * of the time, in stalls of that length. It needs Linux, and the right to trace those processes.
 */
final class ThreadStalls {
  private static final int SEIZE = 0x4206;
  private static final int INTERRUPT = 0x4207;
  private static final int DETACH = 17;
  private static final int ANY_THREAD = 0x40000000;
  private static final long SURVEY_NANOS = 200_000_000;

  private static final MethodHandle TRACE =
      function(
          "ptrace", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle WAIT =
      function("waitpid", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

  private ThreadStalls() {}

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  static void main(String[] arguments) {
    long end = System.nanoTime() + (long) (1e9 * Double.parseDouble(arguments[0]));
    double share = Double.parseDouble(arguments[1]) / 100;
    long stallNanos = (long) (1e6 * Double.parseDouble(arguments[2]));
    List<String> processes = List.of(arguments).subList(3, arguments.length);
    Map<Integer, Thread> stallers = new HashMap<>();
    for (Map<Integer, Long> before = runNanos(processes); System.nanoTime() - end < 0; ) {
      LockSupport.parkNanos(SURVEY_NANOS);
      Map<Integer, Long> after = runNanos(processes);
      for (Map.Entry<Integer, Long> ran : after.entrySet()) {
        if (ran.getValue() - before.getOrDefault(ran.getKey(), 0L) > SURVEY_NANOS / 200) {
          stallers.computeIfAbsent(
              ran.getKey(),
              id -> Thread.ofPlatform().start(() -> harass(id, share, stallNanos, end)));
        }
      }
      before = after;
    }
  }

  /** How long each thread has run. */
  private static Map<Integer, Long> runNanos(List<String> processes) {
    Map<Integer, Long> ran = new HashMap<>();
    for (String process : processes) {
      try (Stream<Path> threads = Files.list(Path.of("/proc", process, "task"))) {
        for (Path thread : threads.toList()) {
          String times = Files.readString(thread.resolve("schedstat"));
          ran.put(
              Integer.valueOf(thread.getFileName().toString()),
              Long.valueOf(times.substring(0, times.indexOf(' '))));
        }
      } catch (IOException e) {
        // A thread has ended, and the next survey finds the others.
      }
    }
    return ran;
  }

  private static void harass(int thread, double share, long stallNanos, long end) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_INT);
      while (System.nanoTime() - end < 0 && trace(SEIZE, thread, 0)) {
        trace(INTERRUPT, thread, 0);
        var _ = (int) WAIT.invokeExact(thread, status, ANY_THREAD);
        LockSupport.parkNanos(stallNanos);
        // If a signal stopped the thread first, it is passed on.
        int stop = status.get(JAVA_INT, 0);
        trace(DETACH, thread, stop >> 16 == 0 ? stop >> 8 & 0xFF : 0);
        double pause = ThreadLocalRandom.current().nextExponential() * (1 / share - 1);
        LockSupport.parkNanos((long) (pause * stallNanos));
      }
    } catch (Throwable e) {
      throw new LinkageError("cannot call the C library", e);
    }
  }

  private static boolean trace(int request, int thread, long data) throws Throwable {
    return (long) TRACE.invokeExact(request, thread, 0L, data) == 0;
  }
}
