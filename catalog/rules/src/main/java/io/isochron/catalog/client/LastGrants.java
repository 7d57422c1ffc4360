package io.isochron.catalog.client;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Grants;
import io.isochron.catalog.state.Securable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;

/**
 * The rights on the things that a node has lately seen go, as they were at the end. Thread-safe.
 */
final class LastGrants {
  private static final int MOST = 10_000;

  private record Gone(long index, Securable thing, Grants grants) {}

  private final Deque<Gone> gone = new ArrayDeque<>();

  /** Takes note of one entry. */
  @SuppressWarnings("ReferenceEquality") // States share the one map until a right changes.
  void note(CatalogState before, CatalogState after) {
    Map<Securable, Grants> left = after.access().grants();
    if (left != before.access().grants() && left.size() <= before.access().grants().size()) {
      before
          .access()
          .grants()
          .forEach(
              (thing, grants) -> {
                if (!left.containsKey(thing)) {
                  add(new Gone(after.index(), thing, grants));
                }
              });
    }
  }

  private synchronized void add(Gone latest) {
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
