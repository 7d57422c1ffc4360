package io.isochron.testkit.sim;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process's view of a folder of a {@link SimDisk}. It goes by its path, as a real one does. */
record SimMount(SimDisk device, int boot, UUID clusterId, List<String> path) implements Disk {
  @Override
  public Disk folder(String name) {
    SimMount inner =
        new SimMount(
            device, boot, clusterId, Stream.concat(path.stream(), Stream.of(name)).toList());
    if (device.read(boot, inner::find) == null) {
      device.write(boot, inner::createDurably);
    }
    return inner;
  }

  @Override
  public List<String> list() {
    return device.read(boot, root -> here(root).names());
  }

  @Override
  public Output create(String name) {
    SimFile file = new SimFile(Bytes.EMPTY);
    device.write(
        boot,
        root -> {
          remove(here(root), name);
          here(root).change(null, name, file);
        });
    return new Handle(this, name, file);
  }

  @Override
  public Input open(String name) {
    return new Handle(this, name, device.read(boot, root -> file(root, name)));
  }

  @Override
  public void rename(String from, String to) {
    device.write(
        boot,
        root -> {
          SimFile file = file(root, from);
          if (!from.equals(to) && here(root).get(to) instanceof SimFile replaced) {
            free(replaced);
          }
          here(root).change(from, to, file);
        });
  }

  @Override
  public void delete(String name) {
    if (device.read(boot, root -> find(root) instanceof SimFolder it ? it.get(name) : null)
        instanceof SimFolder) {
      Disk inner = folder(name);
      inner.list().forEach(inner::delete);
    }
    device.write(
        boot,
        root -> {
          if (find(root) instanceof SimFolder folder) {
            remove(folder, name);
          }
        });
  }

  @Override
  public void sync() {
    device.write(
        boot,
        root -> {
          if (!(find(root) instanceof SimFolder folder)) {
            throw new UncheckedIOException(new NoSuchFileException(describe("")));
          }
          folder.sync();
        });
  }

  @Override
  public void evict(String name) {
    if (device.read(boot, root -> find(root) instanceof SimFolder it ? it.get(name) : null)
        instanceof SimFile file) {
      file.evict();
    }
  }

  @Override
  public long freeBytes() {
    return device.read(boot, _ -> device.freeBytes());
  }

  @Override
  public long usedBytes(String name) {
    return device.read(
        boot,
        root -> {
          SimEntry entry = find(root) instanceof SimFolder it ? it.get(name) : null;
          return entry == null ? 0L : entry.bytes();
        });
  }

  @Override
  public String describe(String name) {
    return path.isEmpty() ? name : String.join("/", path) + "/" + name;
  }

  private void createDurably(SimFolder root) {
    SimFolder folder = root;
    for (String name : path) {
      if (folder.get(name) == null) {
        folder.addDurably(name, new SimFolder());
      }
      folder = (SimFolder) requireNonNull(folder.get(name));
    }
  }

  private @Nullable SimEntry find(SimFolder root) {
    SimEntry entry = root;
    for (String name : path) {
      entry = entry instanceof SimFolder folder ? folder.get(name) : null;
    }
    return entry;
  }

  private SimFolder here(SimFolder root) {
    if (find(root) instanceof SimFolder folder) {
      return folder;
    }
    throw SqlState.DAMAGED.error(describe("") + " is missing");
  }

  private SimFile file(SimFolder root, String name) {
    if (here(root).get(name) instanceof SimFile file) {
      return file;
    }
    throw SqlState.DAMAGED.error(describe(name) + " is missing");
  }

  private void remove(SimFolder folder, String name) {
    SimEntry entry = folder.get(name);
    if (entry instanceof SimFile file) {
      free(file);
    }
    if (entry != null) {
      folder.change(name, null, entry);
    }
  }

  private void free(SimFile file) {
    device.use(-file.size());
    file.unlink();
  }

  private static final class Handle implements Input, Output {
    private final SimDisk device;
    private final int boot;
    private final String description;
    private final SimFile file;
    private final AtomicBoolean closed = new AtomicBoolean();

    Handle(SimMount folder, String name, SimFile file) {
      device = folder.device;
      boot = folder.boot;
      description = folder.describe(name);
      this.file = file;
      device.countOpenFiles(boot, 1);
    }

    @Override
    public void append(byte[] bytes, int from, int length) {
      device.write(
          boot,
          _ -> {
            int fitting = (int) Math.min(length, device.freeBytes());
            openFile().append(bytes, from, fitting);
            device.use(file.isNamed() ? fitting : 0);
            if (fitting < length) {
              throw SqlState.DISK_FULL.error(
                  "no room for " + description + "; free some disk space");
            }
          });
    }

    @Override
    public void read(long position, byte[] into, int from, int length) {
      device.read(
          boot,
          root -> {
            if (position + length > openFile().size()) {
              throw SqlState.DAMAGED.error(
                  description + " ends before byte " + (position + length));
            }
            file.read((int) position, into, from, length);
            device.countRead(length);
            return root;
          });
    }

    @Override
    public long size() {
      return device.read(boot, _ -> openFile().size());
    }

    @Override
    public void sync() {
      device.write(
          boot,
          _ -> {
            if (device.takeSyncFailure(description)) {
              openFile().failSync();
              throw new SimDisk.SyncFailed();
            }
            openFile().sync();
          });
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true)) {
        device.countOpenFiles(boot, -1);
      }
    }

    private SimFile openFile() {
      if (closed.get()) {
        throw new UncheckedIOException(new IOException(description + " is closed"));
      }
      return file;
    }
  }
}
