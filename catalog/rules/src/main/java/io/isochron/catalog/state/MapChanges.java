package io.isochron.catalog.state;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Finds where two versions of a map differ. It passes over the subtrees that they share, so the
 * cost follows the change. PCollections has no such walk, so this reads four private fields.
 */
public final class MapChanges {
  /** Is told of a key whose values are not the same object. Null stands for no value. */
  @FunctionalInterface
  public interface Visitor<K, V> {
    void changed(K key, @Nullable V before, @Nullable V after);
  }

  private static final MethodHandle ROOT = getter(TreePMap.class, "tree", Object.class);
  private static final Class<?> TREE = read(ROOT, TreePMap.<String, String>empty()).getClass();
  private static final MethodHandle LEFT = getter(TREE, "left", Object.class);
  private static final MethodHandle RIGHT = getter(TREE, "right", Object.class);
  private static final MethodHandle SIZE = getter(TREE, "size", int.class);

  private MapChanges() {}

  /** Visits the keys in their order. */
  @SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
  public static <K extends Comparable<K>, V> void visit(
      Map<K, V> before, Map<K, V> after, Visitor<K, V> visitor) {
    if (before == after) {
      return;
    }
    Cursor<K, V> old = new Cursor<>(tree(before));
    Cursor<K, V> now = new Cursor<>(tree(after));
    while (true) {
      while (old.subtree != now.subtree && old.ahead() + now.ahead() > 0) {
        (old.ahead() >= now.ahead() ? old : now).descend();
      }
      old.subtree = null;
      now.subtree = null;
      Map.Entry<K, V> was = old.parents.peek();
      Map.Entry<K, V> is = now.parents.peek();
      if (was == null && is == null) {
        return;
      }
      int order = was == null ? 1 : is == null ? -1 : was.getKey().compareTo(is.getKey());
      if (order < 0) {
        visitor.changed(old.parents.element().getKey(), old.pass(), null);
      } else if (order > 0) {
        visitor.changed(now.parents.element().getKey(), null, now.pass());
      } else {
        K key = now.parents.element().getKey();
        V from = old.pass();
        V to = now.pass();
        if (from != to) {
          visitor.changed(key, from, to);
        }
      }
    }
  }

  /** Whether two maps have the very same values, though one may be a copy of the other. */
  public static <K extends Comparable<K>, V> boolean areNone(Map<K, V> before, Map<K, V> after) {
    boolean[] none = {true};
    visit(before, after, (_, _, _) -> none[0] = false);
    return none[0];
  }

  /** The map itself, if it is already a persistent tree in its keys' own order. */
  public static <K extends Comparable<K>, V> TreePMap<K, V> tree(Map<K, V> map) {
    return isTree(map) ? (TreePMap<K, V>) map : TreePMap.from(map);
  }

  public static boolean isTree(Map<?, ?> map) {
    return map instanceof TreePMap<?, ?> tree
        && Comparator.naturalOrder().equals(tree.comparator());
  }

  /** What is left of a tree: a subtree, and then each parent with all that is to its right. */
  private static final class Cursor<K, V> {
    private final Deque<Map.Entry<K, V>> parents = new ArrayDeque<>();
    private @Nullable Object subtree;

    Cursor(TreePMap<K, V> map) {
      subtree = read(ROOT, map);
    }

    int ahead() {
      try {
        return subtree == null ? 0 : (int) SIZE.invokeExact(subtree);
      } catch (Throwable e) {
        throw new LinkageError("the size of a tree", e);
      }
    }

    @SuppressWarnings("unchecked") // A node of the tree is its entry.
    void descend() {
      parents.push((Map.Entry<K, V>) requireNonNull(subtree));
      subtree = read(LEFT, parents.element());
    }

    V pass() {
      Map.Entry<K, V> parent = parents.pop();
      subtree = read(RIGHT, parent);
      return parent.getValue();
    }
  }

  private static Object read(MethodHandle getter, Object owner) {
    try {
      return (Object) getter.invokeExact(owner);
    } catch (Throwable e) {
      throw new LinkageError("a branch of a tree", e);
    }
  }

  private static MethodHandle getter(Class<?> owner, String field, Class<?> result) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .unreflectGetter(owner.getDeclaredField(field))
          .asType(MethodType.methodType(result, Object.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("PCollections has changed its trees", e);
    }
  }
}
