package io.isochron.catalog.state;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An immutable list that grows at its end and shrinks at its start in constant time, and that key
 * lookups read as fast as an array.
 *
 * <p>Versions are windows on one array, each slot of which is written once. The first version to
 * append at a slot takes it; any other copies.
 */
public final class ChangeList extends AbstractList<Change> implements RandomAccess {
  private final Change[] slots;
  private final AtomicInteger taken;
  private final int from;
  private final int to;

  private ChangeList(Change[] slots, AtomicInteger taken, int from, int to) {
    this.slots = slots;
    this.taken = taken;
    this.from = from;
    this.to = to;
  }

  public static ChangeList of(List<Change> changes) {
    return changes instanceof ChangeList list ? list : withRoom(changes);
  }

  /** How many changes at the end of one list are also the start of a later one. */
  @SuppressWarnings("ReferenceEquality") // A change that was made anew counts as another.
  public static int overlap(List<Change> before, List<Change> after) {
    if (before instanceof ChangeList was
        && after instanceof ChangeList is
        && was.slots == is.slots
        && was.from <= is.from
        && was.to <= is.to) {
      return Math.max(0, was.to - is.from);
    }
    int from = 0;
    while (from < before.size() && (after.isEmpty() || before.get(from) != after.getFirst())) {
      from++;
    }
    int count = before.size() - from;
    for (int nth = 0; nth < count; nth++) {
      if (nth == after.size() || before.get(from + nth) != after.get(nth)) {
        return 0;
      }
    }
    return count;
  }

  private static ChangeList withRoom(List<Change> changes) {
    int size = changes.size();
    return new ChangeList(
        changes.toArray(new Change[2 * size + 2]), new AtomicInteger(size), 0, size);
  }

  public ChangeList plus(Change change) {
    if (to == slots.length || !taken.compareAndSet(to, to + 1)) {
      return withRoom(this).plus(change);
    }
    slots[to] = change;
    return new ChangeList(slots, taken, from, to + 1);
  }

  /** All but the first {@code count}. The array is let go once most of it is out of sight. */
  public ChangeList after(int count) {
    ChangeList rest = new ChangeList(slots, taken, from + count, to);
    return rest.from > rest.size() ? withRoom(rest) : rest;
  }

  @Override
  public Change get(int index) {
    return slots[from + Objects.checkIndex(index, size())];
  }

  @Override
  public int size() {
    return to - from;
  }
}
