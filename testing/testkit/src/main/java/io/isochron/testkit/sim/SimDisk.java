package io.isochron.testkit.sim;

import static java.util.Objects.requireNonNull;

import io.isochron.core.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A storage device in memory, which fails in every way that {@link Disk} allows. Thread-safe.
 *
 * <p>A process uses it through {@link #mount}. After a crash of either kind, every folder and file
 * that the process held throws {@link Crashed}, and the next process mounts it afresh.
 */
public final class SimDisk {
  /** The cluster that a disk belongs to unless it is told another. */
  public static final UUID CLUSTER = new UUID(0x150C, 1);

  /** How a process ends without warning. */
  public enum Crash {
    /** What was not synced may be kept, lost or torn. */
    POWER_LOSS,
    /** Everything is kept, but what was not synced can still go in a later power loss. */
    PROCESS
  }

  /** Thrown at whoever uses a folder or file from before a crash. */
  public static final class Crashed extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    Crashed() {
      super(new IOException("the process that held this disk has crashed"));
    }
  }

  /** Thrown by a sync that {@link #failNextSync} has spoiled. */
  public static final class SyncFailed extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    SyncFailed() {
      super(new IOException("input/output error"));
    }
  }

  /** Everything that a disk held at one moment. */
  public static final class Image {
    private final SimFolder root;

    private Image(SimFolder root) {
      this.root = root;
    }
  }

  private final SplittableRandom random;
  private SimFolder root = new SimFolder();
  private int boot;
  private long operations;
  private long bytesRead;
  private long crashAt = Long.MAX_VALUE;
  private Crash plannedCrash = Crash.PROCESS;
  private long capacity = Long.MAX_VALUE;
  private long usedBytes;
  private int openFiles;
  private @Nullable String failingSync;

  public SimDisk(long seed) {
    random = new SplittableRandom(seed);
  }

  /** The root folder, until the next crash. */
  public Disk mount() {
    return mount(CLUSTER);
  }

  public synchronized Disk mount(UUID clusterId) {
    return new SimMount(this, boot, clusterId, List.of());
  }

  public void powerLoss() {
    crash(Crash.POWER_LOSS);
  }

  public synchronized void crash(Crash kind) {
    if (kind == Crash.POWER_LOSS) {
      root = root.afterPowerLoss(random);
    }
    reboot();
  }

  /** Crashes in place of the nth operation from now, counting from 1. Any crash cancels this. */
  public synchronized void crashAt(long nth, Crash kind) {
    crashAt = operations + nth;
    plannedCrash = kind;
  }

  /** Fails the next sync of a file whose path begins so. Null cancels that. */
  public synchronized void failNextSync(@Nullable String pathPrefix) {
    failingSync = pathPrefix;
  }

  /** How many creations, appends, renames, deletions and syncs there have been. */
  public synchronized long operations() {
    return operations;
  }

  public synchronized long bytesRead() {
    return bytesRead;
  }

  /** Crashes, and comes back empty. */
  public synchronized void wipe() {
    root = new SimFolder();
    reboot();
  }

  /** A copy of what a reader would see now, as a backup program would take it. */
  public synchronized Image image() {
    return new Image(root.copy());
  }

  /** Crashes, and comes back with an image of this or another disk. */
  public synchronized void rollBack(Image image) {
    root = image.root.copy();
    reboot();
  }

  /** Makes appends fail, after writing what fits, once the named files take this many bytes. */
  public synchronized void capacity(long bytes) {
    capacity = bytes;
  }

  public synchronized long usedBytes() {
    return usedBytes;
  }

  /** The handles that the running process has not closed. */
  public synchronized int openFiles() {
    return openFiles;
  }

  /** The path of every file, such as {@code a/b/name}, sorted. */
  public synchronized List<String> files() {
    return List.copyOf(root.files().keySet());
  }

  /** Flips a random bit of a random file, and returns its path; empty if there are no bytes. */
  public synchronized Optional<String> flipBit() {
    List<String> paths =
        root.files().entrySet().stream()
            .filter(file -> file.getValue().size() > 0)
            .map(Map.Entry::getKey)
            .toList();
    if (paths.isEmpty()) {
      return Optional.empty();
    }
    String path = paths.get(random.nextInt(paths.size()));
    flipBit(path);
    return Optional.of(path);
  }

  /** Flips a random bit of one file. */
  public synchronized void flipBit(String path) {
    flipBit(path, random.nextLong(8L * requireNonNull(root.files().get(path), path).size()));
  }

  public synchronized void flipBit(String path, long bit) {
    requireNonNull(root.files().get(path), path).flip(bit);
  }

  private void reboot() {
    boot++;
    crashAt = Long.MAX_VALUE;
    openFiles = 0;
    usedBytes = root.bytes();
  }

  /** Runs a call of the process that mounted this disk at {@code mountedAt}. */
  synchronized <T extends @Nullable Object> T read(int mountedAt, Function<SimFolder, T> call) {
    if (mountedAt != boot) {
      throw new Crashed();
    }
    return call.apply(root);
  }

  /** As {@link #read}, for a call that counts as an operation. */
  synchronized void write(int mountedAt, Consumer<SimFolder> call) {
    if (mountedAt == boot && ++operations == crashAt) {
      crash(plannedCrash);
    }
    call.accept(read(mountedAt, folder -> folder));
  }

  synchronized boolean takeSyncFailure(String path) {
    boolean fails = failingSync != null && path.startsWith(failingSync);
    failingSync = fails ? null : failingSync;
    return fails;
  }

  synchronized long freeBytes() {
    return Math.max(0, capacity - usedBytes);
  }

  synchronized void countRead(int bytes) {
    bytesRead += bytes;
  }

  synchronized void use(long bytes) {
    usedBytes += bytes;
  }

  synchronized void countOpenFiles(int mountedAt, int change) {
    if (mountedAt == boot) {
      openFiles += change;
    }
  }
}
