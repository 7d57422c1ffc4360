package io.isochron.engine.files;

import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A folder that is made when its first file is. Most shards of a small table never have one. */
final class LazyFolder implements Disk {
  private final Disk parent;
  private final String folder;
  private final Supplier<Disk> make;
  private volatile @Nullable Disk made;

  /** Threads may race to call {@code make}. */
  LazyFolder(Disk parent, String folder, Supplier<Disk> make) {
    this.parent = parent;
    this.folder = folder;
    this.make = make;
  }

  private Disk made() {
    Disk disk = made;
    if (disk == null) {
      disk = make.get();
      made = disk;
    }
    return disk;
  }

  @Override
  public UUID clusterId() {
    return parent.clusterId();
  }

  @Override
  public Disk folder(String name) {
    return made().folder(name);
  }

  @Override
  public List<String> list() {
    return made == null ? List.of() : made().list();
  }

  @Override
  public Output create(String name) {
    return made().create(name);
  }

  @Override
  public Input open(String name) {
    if (made == null) {
      throw SqlState.DAMAGED.error(describe(name) + " is missing");
    }
    return made().open(name);
  }

  @Override
  public void rename(String from, String to) {
    made().rename(from, to);
  }

  @Override
  public void delete(String name) {
    if (made != null) {
      made().delete(name);
    }
  }

  @Override
  public void sync() {
    if (made != null) {
      made().sync();
    }
  }

  @Override
  public void evict(String name) {
    if (made != null) {
      made().evict(name);
    }
  }

  @Override
  public long freeBytes() {
    return parent.freeBytes();
  }

  @Override
  public long usedBytes(String name) {
    return made == null ? 0 : made().usedBytes(name);
  }

  @Override
  public String describe(String name) {
    return parent.describe(folder + "/" + name);
  }
}
