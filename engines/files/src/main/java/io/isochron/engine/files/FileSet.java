package io.isochron.engine.files;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Since;
import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockWriter;
import io.isochron.core.disk.Disk;
import io.isochron.core.disk.FileKind;
import io.isochron.core.disk.SmallFile;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.YieldPoint;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One copy's numbered, write-once files, and the manifest that says which of them count.
 * Thread-safe, with one {@link #commit} at a time.
 *
 * <p>Files are written without syncing. A commit syncs those it names and then replaces the
 * manifest, so a crash leaves the last committed set, and strays that the next open deletes.
 *
 * @param <M> what the engine keeps in its manifest
 */
public final class FileSet<M> {
  private static final String MANIFEST = "manifest";
  private static final String ANNEX = "annex";

  /** The engine's content is in the format that this names, which is the first if it is zero. */
  private record Manifest(Set<Long> files, byte[] content, @Since(2) int format) {}

  private final Disk folder;
  private final FileKind dataKind;
  private final Codec<M> codec;
  private final SmallFile<Manifest> manifest;
  private final Optional<M> found;
  private final AtomicLong lastNumber = new AtomicLong();

  /** The files that the manifest on disk names, or may name once the running commit ends. */
  private final Set<Long> pinned = new TreeSet<>();

  private final Set<Long> retired = new TreeSet<>();
  private Set<Long> synced;

  /** Reads the folder's manifest, and deletes every file that it does not name. */
  public FileSet(Disk folder, FileKind manifestKind, FileKind dataKind, Class<M> type) {
    this.folder = folder;
    this.dataKind = dataKind;
    codec = Codec.of(type);
    manifest = new SmallFile<>(folder, MANIFEST, manifestKind, Codec.of(Manifest.class));
    Optional<Manifest> stored = manifest.read();
    found =
        stored.map(it -> codec.read(new ByteSource(it.content).inFormat(Math.max(1, it.format))));
    synced = stored.map(Manifest::files).orElse(Set.of());
    pinned.addAll(synced);
    pinned.forEach(number -> lastNumber.accumulateAndGet(number, Math::max));
    // A process that was killed between renaming the manifest and syncing the folder leaves it
    // visible but not yet durable.
    folder.sync();
    Set<String> kept = pinned.stream().map(FileSet::name).collect(Collectors.toSet());
    folder.list().stream()
        .filter(name -> !name.equals(MANIFEST) && !name.equals(ANNEX) && !kept.contains(name))
        .forEach(folder::delete);
  }

  /** A folder in a set's own that it leaves alone, for a second set of the same copy. */
  public static Disk annex(Disk folder) {
    return folder.list().contains(ANNEX)
        ? folder.folder(ANNEX)
        : new LazyFolder(folder, ANNEX, () -> folder.folder(ANNEX));
  }

  static boolean hasManifest(Disk folder) {
    return folder.list().contains(MANIFEST);
  }

  static void deleteManifest(Disk folder) {
    folder.delete(MANIFEST);
    folder.sync();
  }

  /** What the manifest held when this set was opened; empty for a new copy. */
  public Optional<M> found() {
    return found;
  }

  /** Writes a new file, which {@code content} must flush or finish, and returns its number. */
  public long write(Consumer<BlockWriter> content) {
    long number = lastNumber.incrementAndGet();
    try (BlockWriter writer = new BlockWriter(folder, name(number), dataKind)) {
      content.accept(writer);
      return number;
    } catch (IsochronException e) {
      folder.delete(name(number));
      throw e;
    }
  }

  public BlockReader open(long number) {
    return BlockReader.open(folder, name(number), dataKind);
  }

  /** Deletes a file that no later commit will name, as soon as the manifest does not need it. */
  public void retire(long number) {
    synchronized (this) {
      retired.add(number);
    }
    deleteRetired();
  }

  /** Durably replaces the manifest. None of {@code files} may have been retired before the call. */
  public void commit(M content, Collection<Long> files) {
    Set<Long> named = new TreeSet<>(files);
    synchronized (this) {
      pinned.addAll(named);
    }
    for (long number : named) {
      if (!synced.contains(number)) {
        try (Disk.Input file = folder.open(name(number))) {
          file.syncInSteps();
        }
      }
    }
    folder.sync();
    int format = Format.written();
    manifest.write(new Manifest(named, codec.inFormat(format).encode(content), format));
    synced = named;
    synchronized (this) {
      pinned.retainAll(named);
    }
    deleteRetired();
  }

  /** Checks the manifest on disk, and every block of the files that it names. */
  public void verify() {
    Optional<Manifest> stored = manifest.read();
    if (stored.isEmpty() && !synced.isEmpty()) {
      throw SqlState.DAMAGED.error(folder.describe(MANIFEST) + " is missing");
    }
    for (long number : synced) {
      try (BlockReader file = open(number)) {
        if (!file.forEachIntact((_, _) -> YieldPoint.pass())) {
          throw SqlState.DAMAGED.error(folder.describe(name(number)) + " fails its checksum");
        }
      }
    }
  }

  private void deleteRetired() {
    List<Long> free;
    synchronized (this) {
      free = retired.stream().filter(number -> !pinned.contains(number)).toList();
      free.forEach(retired::remove);
    }
    free.forEach(number -> folder.delete(name(number)));
  }

  private static String name(long number) {
    return number + ".data";
  }
}
