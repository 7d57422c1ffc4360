package io.isochron.catalog.diff;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.state.MapChanges;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Map;
import org.pcollections.TreePMap;

/** Gives a map that is in its keys' order by the keys that changed, and any other whole. */
@SuppressWarnings({"unchecked", "rawtypes"}) // Only the declaration knows the type of the keys.
final class MapDiffer implements Differ {
  private static final int END = 0;
  private static final int EDITED = 1;
  private static final int ADDED = 2;
  private static final int REMOVED = 3;
  private static final int WHOLE = 4;

  private final Differ whole;
  private final Codec<Object> keys;
  private final Codec<Object> values;
  private final Differ edits;
  private final boolean comparable;

  MapDiffer(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    whole = new Whole(Codec.ofDeclared(type));
    keys = Codec.ofDeclared(arguments[0]);
    values = Codec.ofDeclared(arguments[1]);
    edits = Differ.of(arguments[1]);
    comparable = arguments[0] instanceof Class<?> key && Comparable.class.isAssignableFrom(key);
  }

  @Override
  public boolean write(Object before, Object after, Out out) {
    ByteSink bytes = out.bytes();
    if (!comparable || !isInOrder((Map) before) || !isInOrder((Map) after)) {
      bytes.writeByte(WHOLE);
      return whole.write(before, after, out);
    }
    int start = bytes.size();
    MapChanges.Visitor<Comparable, Object> writer =
        (key, was, is) -> {
          int mark = bytes.size();
          bytes.writeByte(is == null ? REMOVED : was == null ? ADDED : EDITED);
          keys.write(key, bytes);
          if (was != null && is != null) {
            edits.writeOrUndo(was, is, out, mark);
          } else if (is != null) {
            values.write(is, bytes);
          }
        };
    MapChanges.visit((Map) before, (Map) after, writer);
    boolean differs = bytes.size() > start;
    bytes.writeByte(END);
    return differs;
  }

  private static boolean isInOrder(Map<Comparable, ?> map) {
    if (MapChanges.isTree(map)) {
      return true;
    }
    Comparable last = null;
    for (Comparable key : map.keySet()) {
      if (last != null && last.compareTo(key) >= 0) {
        return false;
      }
      last = key;
    }
    return true;
  }

  @Override
  public Object apply(Object before, In in) {
    ByteSource bytes = in.bytes();
    int kind = bytes.readByte();
    if (kind == WHOLE) {
      return whole.apply(before, in);
    }
    TreePMap<Object, Object> map = MapChanges.tree((Map) before);
    for (; kind != END; kind = bytes.readByte()) {
      Object key = keys.read(bytes);
      map =
          switch (kind) {
            case EDITED -> map.plus(key, edits.apply(requireNonNull(map.get(key)), in));
            case ADDED -> map.plus(key, values.read(bytes));
            default -> map.minus(key);
          };
    }
    return map;
  }
}
