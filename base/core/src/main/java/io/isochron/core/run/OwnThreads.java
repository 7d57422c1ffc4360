package io.isochron.core.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** This process's threads and their cores, as Linux shows them in {@code /proc}. */
final class OwnThreads implements IdleClass.Threads, OwnCores.Threads {
  private static final String TASKS = "/proc/self/task/";

  /** In a core's line of {@code /proc/stat}: idle, waiting for a disk, and taken by the host. */
  private static final int IDLE = 4;

  private static final int IO_WAIT = 5;
  private static final int STOLEN = 8;

  private final BitSet cores;
  private long unusedTicks;
  private long allTicks;

  OwnThreads(BitSet cores) {
    this.cores = cores;
  }

  /** Leaving takes root, or a limit on niceness that allows the process's own. */
  static boolean mayLeaveIdleClass() {
    CompletableFuture<Boolean> isAllowed = new CompletableFuture<>();
    // The same right lets a thread be less nice again, and trying that cannot starve it.
    Runnable trial = () -> isAllowed.complete(Linux.canBeNicerForAMoment());
    Thread.ofPlatform().daemon().start(trial);
    return isAllowed.join() && !read("/proc/self/schedstat").isEmpty();
  }

  /** The calling thread's id, as {@link #ids} gives it; 0 if that is hidden. */
  static int caller() {
    String stat = read("/proc/thread-self/stat");
    return stat.isEmpty() ? 0 : Integer.parseInt(stat.substring(0, stat.indexOf(' ')));
  }

  @Override
  public Set<Integer> ids() {
    return Stream.of(requireNonNullElse(new File(TASKS).list(), new String[0]))
        .map(Integer::valueOf)
        .collect(Collectors.toSet());
  }

  /** Linux cuts a name to 15 characters. */
  @Override
  public String nameOf(int thread) {
    return read(TASKS + thread + "/comm").strip();
  }

  @Override
  public long ranNanosIfRunnable(int thread) {
    String stat = read(TASKS + thread + "/stat");
    String times =
        stat.startsWith(") R", stat.lastIndexOf(')')) ? read(TASKS + thread + "/schedstat") : "";
    return times.isEmpty() ? -1 : Long.parseLong(times.substring(0, times.indexOf(' ')));
  }

  @Override
  public CoreNeed.Times timesOf(OwnCores.Loop loop) {
    String[] times = read(TASKS + loop.thread() + "/schedstat").split(" ", -1);
    return times.length < 2
        ? new CoreNeed.Times(0, 0, 0)
        : new CoreNeed.Times(
            Long.parseLong(times[0]), Long.parseLong(times[1]), loop.polledNanos());
  }

  @Override
  public void place(int thread, BitSet cores) {
    Linux.setAffinity(thread, cores);
  }

  @Override
  public void setIdle(int thread, boolean isIdle) {
    Linux.setIdle(thread, isIdle);
  }

  @Override
  public double unusedShare() {
    long unusedBefore = unusedTicks;
    long allBefore = allTicks;
    unusedTicks = 0;
    allTicks = 0;
    for (String line : read("/proc/stat").split("\n", -1)) {
      String[] fields =
          line.startsWith("cpu") && !line.startsWith("cpu ") ? line.split(" ", -1) : new String[0];
      if (fields.length > STOLEN && cores.get(Integer.parseInt(fields[0].substring(3)))) {
        for (int field = 1; field < STOLEN; field++) {
          long ticks = Long.parseLong(fields[field]);
          allTicks += ticks;
          unusedTicks += field == IDLE || field == IO_WAIT ? ticks : 0;
        }
      }
    }
    return (double) (unusedTicks - unusedBefore) / Math.max(1, allTicks - allBefore);
  }

  /** Empty if the thread has ended, or the system hides the file. */
  private static String read(String file) {
    try (FileInputStream in = new FileInputStream(file)) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException gone) {
      return "";
    }
  }
}
