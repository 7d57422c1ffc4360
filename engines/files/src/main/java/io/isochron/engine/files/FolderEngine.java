package io.isochron.engine.files;

import io.isochron.core.batch.BatchCursor;
import io.isochron.core.disk.Disk;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.Copy;
import io.isochron.engine.CopyId;
import io.isochron.engine.Engine;
import io.isochron.engine.Snapshot;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An engine that keeps each copy in a folder of its own, as a {@link FileSet}.
 *
 * <p>A restore fills the folder's next generation, {@code TABLE-SHARD.N}, and takes effect when it
 * writes its manifest. So the newest generation that has a manifest is the copy.
 */
public abstract class FolderEngine implements Engine {
  /** A generation with a file of this name outlives a restore. */
  private static final String DISPUTED = "disputed";

  private final Disk disk;

  /** The folders on the disk, which is listed only once. */
  private final NavigableSet<Generation> folders =
      new ConcurrentSkipListSet<>(
          Comparator.comparing(Generation::id).thenComparingInt(Generation::number));

  protected FolderEngine(Disk disk) {
    this.disk = disk;
    disk.list().stream().flatMap(Generation::parse).forEach(folders::add);
  }

  /** Opens the copy in a folder, which has no manifest if the copy is new. */
  protected abstract Copy open(Disk folder);

  /** Fills an empty folder, and writes its manifest once, last of all. */
  protected abstract Copy restore(Disk folder, Snapshot snapshot, BatchCursor versions);

  @Override
  public final List<CopyId> stored() {
    return folders.stream().map(Generation::id).distinct().toList();
  }

  @Override
  public final Map<CopyId, Long> sizes() {
    Map<CopyId, Long> sizes = new TreeMap<>();
    folders.forEach(each -> sizes.merge(each.id, disk.usedBytes(each.name()), Math::max));
    return sizes;
  }

  @Override
  public final Copy open(CopyId id) {
    List<Generation> found = generations(id);
    Generation first = new Generation(id, 0);
    if (found.isEmpty()) {
      return open(new LazyFolder(disk, first.name(), () -> make(first)));
    }
    Generation live = live(id).orElse(first);
    Disk folder = make(live);
    if (isDisputed(live)) {
      throw SqlState.DAMAGED.error(disk.describe(live.name()) + " is disputed");
    }
    if (found.size() > 1) {
      folder.sync(); // After a killed restore, this manifest may be visible and not yet durable.
    }
    keepOnly(live);
    return open(folder);
  }

  private Disk make(Generation generation) {
    folders.add(generation);
    return disk.folder(generation.name());
  }

  @Override
  public final Copy restore(CopyId id, Snapshot snapshot, BatchCursor versions) {
    List<Generation> earlier = generations(id);
    Generation next = new Generation(id, earlier.isEmpty() ? 0 : earlier.getLast().number + 1);
    Copy copy;
    try {
      copy = restore(make(next), snapshot, versions);
    } catch (IsochronException e) {
      delete(next);
      throw e;
    }
    keepOnly(next);
    return copy;
  }

  @Override
  public final void drop(CopyId id) {
    generations(id).forEach(this::delete);
  }

  @Override
  public final List<String> keepAsDisputed(CopyId id) {
    live(id)
        .map(live -> disk.folder(live.name()))
        .ifPresent(
            folder -> {
              try (Disk.Output mark = folder.create(DISPUTED)) {
                mark.sync();
              }
              folder.sync();
            });
    return generations(id).stream()
        .filter(this::isDisputed)
        .map(generation -> disk.describe(generation.name()))
        .toList();
  }

  private Optional<Generation> live(CopyId id) {
    return generations(id).stream()
        .filter(generation -> FileSet.hasManifest(disk.folder(generation.name())))
        .reduce((_, newer) -> newer);
  }

  private boolean isDisputed(Generation generation) {
    return disk.folder(generation.name()).list().contains(DISPUTED);
  }

  private void keepOnly(Generation live) {
    generations(live.id).stream()
        .filter(other -> !other.equals(live) && !isDisputed(other))
        .forEach(this::delete);
  }

  private void delete(Generation generation) {
    FileSet.deleteManifest(disk.folder(generation.name()));
    disk.delete(generation.name());
    disk.sync();
    folders.remove(generation);
  }

  /** Oldest first. */
  private List<Generation> generations(CopyId id) {
    return List.copyOf(
        folders.subSet(new Generation(id, 0), new Generation(id, Integer.MAX_VALUE)));
  }

  private record Generation(CopyId id, int number) {
    private static final Pattern NAME = Pattern.compile("([0-9]{1,9})-([0-9]{1,9})\\.([0-9]{1,9})");

    /** Nothing, if it is not a generation's name. */
    static Stream<Generation> parse(String name) {
      Matcher parts = NAME.matcher(name);
      if (!parts.matches()) {
        return Stream.empty();
      }
      CopyId id = new CopyId(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
      return Stream.of(new Generation(id, Integer.parseInt(parts.group(3))));
    }

    String name() {
      return id + "." + number;
    }
  }
}
