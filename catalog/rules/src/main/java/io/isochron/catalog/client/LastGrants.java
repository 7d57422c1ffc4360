package io.isochron.catalog.client;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Edits;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.OpenWrite;
import io.isochron.catalog.state.Securable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The rights on the things that a node has lately seen go, as they were at the end. Thread-safe.
 */
final class LastGrants {
  private static final int MOST = 10_000;

  private record Gone(long index, Securable thing, Grants grants) {}

  private final Deque<Gone> gone = new ArrayDeque<>();

  /** By open write, the rights that it had left on each thing as it dropped that. */
  private final Map<Long, Map<Securable, Grants>> droppedBy = new HashMap<>();

  /** Takes note of one entry. It replaces any other at its index, which was only a preview. */
  @SuppressWarnings("ReferenceEquality") // States share the one map until a right changes.
  synchronized void note(CatalogState before, CatalogState after) {
    while (!gone.isEmpty() && gone.getLast().index >= after.index()) {
      gone.removeLast();
    }
    // A standby learns what definitions have come to, and so of no REVOKE just before a drop.
    if (!before.site().takesWrites()) {
      return;
    }
    droppedBy.keySet().retainAll(before.writes().keySet());
    after.writes().values().forEach(write -> noteDrops(before, write));
    Map<Securable, Grants> had = before.access().grants();
    Map<Securable, Grants> left = after.access().grants();
    if (left != had) {
      had.keySet().stream()
          .filter(thing -> !left.containsKey(thing))
          .forEach(
              thing ->
                  atItsEnd(before, thing).ifPresent(it -> add(new Gone(after.index(), thing, it))));
    }
  }

  @SuppressWarnings("ReferenceEquality") // A write keeps the one object until it defines something.
  private void noteDrops(CatalogState before, OpenWrite write) {
    OpenWrite earlier = before.writes().get(write.id());
    Edits former = earlier == null ? Edits.NONE : earlier.definitions().edits();
    Edits edits = write.definitions().edits();
    if (edits == former) {
      return;
    }
    Set<Securable> dropped = new HashSet<>(edits.droppedGrants());
    former.droppedGrants().forEach(dropped::remove);
    for (Securable thing : dropped) {
      droppedBy
          .computeIfAbsent(write.id(), _ -> new HashMap<>())
          .put(thing, former.grants().getOrDefault(thing, before.access().on(thing)));
    }
  }

  private Optional<Grants> atItsEnd(CatalogState before, Securable thing) {
    for (OpenWrite write : before.writes().values()) {
      if (write.definitions().edits().droppedGrants().contains(thing)) {
        return Optional.ofNullable(droppedBy.get(write.id())).map(it -> it.get(thing));
      }
    }
    return Optional.of(before.access().on(thing));
  }

  /** The node has passed over some entries, in which open writes may have done anything. */
  synchronized void noteGap() {
    droppedBy.clear();
  }

  private void add(Gone latest) {
    if (gone.size() == MOST) {
      gone.remove();
    }
    gone.add(latest);
  }

  synchronized Optional<Grants> on(Securable thing, long goneAfter) {
    return gone.stream()
        .filter(it -> it.index > goneAfter && it.thing.equals(thing))
        .map(Gone::grants)
        .findFirst();
  }
}
