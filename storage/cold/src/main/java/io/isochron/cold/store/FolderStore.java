package io.isochron.cold.store;

import io.isochron.core.disk.Disk;
import io.isochron.core.disk.LocalDisk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cold store in a folder that all engine nodes share. */
public final class FolderStore implements ColdStore {
  private final Supplier<Disk> folder;
  private final @Nullable CopyWitness witness;

  /** The folder is asked for at each use, so that it may come and go while the node runs. */
  public FolderStore(Supplier<Disk> folder) {
    this(folder, null);
  }

  private FolderStore(Supplier<Disk> folder, @Nullable CopyWitness witness) {
    this.folder = folder;
    this.witness = witness;
  }

  /** A folder of the file system. It is never created here: it may be a mount that is away. */
  public static ColdStore at(Path path, UUID clusterId) {
    return new FolderStore(
        () -> {
          if (!Files.isDirectory(path)) {
            throw SqlState.IO_ERROR.error(
                "the cold store cannot be reached: "
                    + path
                    + " is not a folder; create or mount it");
          }
          return new LocalDisk(path, clusterId);
        },
        new CopyWitness(path, clusterId));
  }

  @Override
  public void put(String name, byte[] bytes, int length) {
    run(
        disk -> {
          // Outside readers go by the name's ending, and must not meet half a file.
          String partial = name + ".part";
          try (Disk.Output out = disk.create(partial)) {
            out.append(bytes, 0, length);
            out.sync();
          }
          disk.rename(partial, name);
          disk.sync();
        });
  }

  @Override
  public byte[] read(String name, int offset, int length) {
    byte[] bytes = new byte[length];
    withFile(name, in -> in.read(offset, bytes, 0, length));
    return bytes;
  }

  @Override
  public long size(String name) {
    long[] size = {0};
    withFile(name, in -> size[0] = in.size());
    return size[0];
  }

  @Override
  public void forEach(String prefix, Consumer<String> action) {
    run(disk -> disk.forEach(prefix, action));
  }

  @Override
  public long identity() {
    long[] identity = {0};
    run(disk -> identity[0] = disk.identity() ^ (witness == null ? 0 : witness.copy()));
    return identity[0];
  }

  @Override
  public void destroy(String name) {
    delete(name);
  }

  @Override
  public void delete(String name) {
    run(disk -> disk.delete(name));
  }

  /** Runs an action that needs no stored file, so that whatever it misses is the folder itself. */
  private void run(Consumer<Disk> action) {
    try {
      action.accept(folder.get());
    } catch (UncheckedIOException e) {
      throw unreachable(e);
    } catch (IsochronException e) {
      throw e.state() == SqlState.DAMAGED ? unreachable(e) : e;
    }
  }

  private void withFile(String name, Consumer<Disk.Input> action) {
    try (Disk.Input in = folder.get().open(name)) {
      action.accept(in);
    } catch (UncheckedIOException e) {
      throw unreachable(e);
    } catch (IsochronException e) {
      // In a shared folder, a failed read says more about this node's mount than about the file.
      boolean failedRead =
          e.state() == SqlState.DAMAGED
              && e.getCause() instanceof IOException cause
              && !(cause instanceof NoSuchFileException);
      throw failedRead ? unreachable(e) : e;
    }
  }

  private static IsochronException unreachable(RuntimeException e) {
    return SqlState.IO_ERROR.error(
        "the cold store cannot be reached: %s (%s)".formatted(e.getMessage(), e.getCause()), e);
  }
}
