package io.isochron.core.disk;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * A disk that holds new files in memory until they are synced, or until memory runs out.
 *
 * <p>An engine's files need not be durable before its checkpoint. Left to the system, they would be
 * written out in floods that hold up the syncs which commits wait for. Here a burst of writes costs
 * the disk nothing, and a sync writes a little at a time.
 *
 * <p>A file's name is not on the disk below before its bytes are, so sync the file before its
 * folder. A process that is killed loses what it had not synced.
 */
public final class WriteBackDisk implements Disk {
  /** What a disk and its folders share. */
  private record Shared(
      Pages pages, ReentrantLock syncing, ConcurrentNavigableMap<String, HeldFile> files) {}

  private final Disk below;
  private final Shared shared;

  /** This folder's place under the first, ending in a slash. */
  private final String path;

  private WriteBackDisk(Disk below, Shared shared, String path) {
    this.below = below;
    this.shared = shared;
    this.path = path;
  }

  /** Holds up to this many bytes for a folder that nothing else writes to. */
  public static Disk over(Disk below, long memoryBytes) {
    return memoryBytes == 0
        ? below
        : new WriteBackDisk(
            below,
            new Shared(new Pages(memoryBytes), new ReentrantLock(), new ConcurrentSkipListMap<>()),
            "/");
  }

  @Override
  public UUID clusterId() {
    return below.clusterId();
  }

  @Override
  public long identity() {
    return below.identity();
  }

  @Override
  public boolean looksCopied(String name) {
    return !shared.files.containsKey(path + name) && below.looksCopied(name);
  }

  @Override
  public Disk folder(String name) {
    return new WriteBackDisk(below.folder(name), shared, path + name + "/");
  }

  /** Looks in memory first, since a file leaves it only once it is below. */
  @Override
  public List<String> list() {
    List<String> held =
        under(path).keySet().stream()
            .map(file -> file.substring(path.length()))
            .filter(name -> !name.contains("/"))
            .toList();
    return Stream.concat(held.stream(), below.list().stream()).distinct().sorted().toList();
  }

  @Override
  public Output create(String name) {
    delete(name);
    String key = path + name;
    HeldFile file =
        new HeldFile(below, name, shared.pages, shared.syncing, it -> shared.files.remove(key, it));
    shared.files.put(key, file);
    return file.output();
  }

  @Override
  public Input open(String name) {
    HeldFile file = shared.files.get(path + name);
    Input held = file == null ? null : file.input();
    return held != null ? held : below.open(name);
  }

  @Override
  public void rename(String from, String to) {
    for (String name : List.of(from, to)) {
      HeldFile file = shared.files.get(path + name);
      if (file != null) {
        file.writeOut();
      }
    }
    below.rename(from, to);
  }

  @Override
  public void delete(String name) {
    held(name).forEach(HeldFile::delete);
    below.delete(name);
  }

  @Override
  public void sync() {
    below.sync();
  }

  @Override
  public long freeBytes() {
    return Math.max(0, below.freeBytes() - shared.pages.usedBytes());
  }

  @Override
  public long usedBytes(String name) {
    return below.usedBytes(name) + held(name).mapToLong(HeldFile::size).sum();
  }

  @Override
  public String describe(String name) {
    return below.describe(name);
  }

  /** The file of this name, or all those in the folder of this name. */
  private Stream<HeldFile> held(String name) {
    return Stream.concat(
        Stream.ofNullable(shared.files.get(path + name)),
        List.copyOf(under(path + name + "/").values()).stream());
  }

  private Map<String, HeldFile> under(String folder) {
    return shared.files.subMap(folder, folder + Character.MAX_VALUE);
  }
}
