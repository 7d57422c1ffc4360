package io.isochron.testkit.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated folder's names: those that readers see, and those that are safe. */
final class SimFolder implements SimEntry {
  /** A creation, deletion or rename, which a power loss keeps or loses as a whole. */
  private record Change(@Nullable String removed, @Nullable String added, SimEntry entry) {
    void applyTo(Map<String, SimEntry> names) {
      if (removed != null) {
        names.remove(removed);
      }
      if (added != null) {
        // If an earlier rename was lost, the entry still goes by its old name.
        names.values().remove(entry);
        names.put(added, entry);
      }
    }
  }

  private final TreeMap<String, SimEntry> visible = new TreeMap<>();
  private final TreeMap<String, SimEntry> durable = new TreeMap<>();
  private final List<Change> unsynced = new ArrayList<>();

  List<String> names() {
    return List.copyOf(visible.keySet());
  }

  @Nullable SimEntry get(String name) {
    return visible.get(name);
  }

  void addDurably(String name, SimEntry entry) {
    unsynced.removeIf(change -> name.equals(change.removed) || name.equals(change.added));
    visible.put(name, entry);
    durable.put(name, entry);
  }

  /** Takes a name from an entry, gives it one, or both. */
  void change(@Nullable String removed, @Nullable String added, SimEntry entry) {
    Change change = new Change(removed, added, entry);
    change.applyTo(visible);
    unsynced.add(change);
  }

  void sync() {
    unsynced.forEach(change -> change.applyTo(durable));
    unsynced.clear();
  }

  /** Every file here and below, by path. */
  SortedMap<String, SimFile> files() {
    SortedMap<String, SimFile> files = new TreeMap<>();
    visible.forEach(
        (name, entry) -> {
          switch (entry) {
            case SimFile file -> files.put(name, file);
            case SimFolder inner ->
                inner.files().forEach((path, file) -> files.put(name + "/" + path, file));
          }
        });
    return files;
  }

  @Override
  public long bytes() {
    return visible.values().stream().mapToLong(SimEntry::bytes).sum();
  }

  @Override
  public SimFolder copy() {
    SimFolder copy = new SimFolder();
    visible.forEach((name, entry) -> copy.addDurably(name, entry.copy()));
    return copy;
  }

  @Override
  public SimFolder afterPowerLoss(RandomGenerator random) {
    Map<String, SimEntry> names = new TreeMap<>(durable);
    int quartersKept = random.nextInt(5);
    for (Change change : unsynced) {
      if (random.nextInt(4) < quartersKept) {
        change.applyTo(names);
      }
    }
    SimFolder survivor = new SimFolder();
    names.forEach((name, entry) -> survivor.addDurably(name, entry.afterPowerLoss(random)));
    return survivor;
  }
}
