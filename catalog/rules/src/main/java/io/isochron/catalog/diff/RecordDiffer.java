package io.isochron.catalog.diff;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Since;
import io.isochron.core.error.SqlState;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Names each component that changed by its place, which no later format moves. */
@SuppressWarnings("ReferenceEquality") // States share the parts that did not change.
final class RecordDiffer implements Differ {
  private static final int END = 0;
  private static final int EDITED = 1;
  private static final int SET = 2;
  private static final int CLEARED = 3;
  private static final int KINDS = 4;

  private static final Map<Class<?>, RecordDiffer> ALL = new ConcurrentHashMap<>();

  private record Part(
      MethodHandle getter, Differ differ, Codec<Object> codec, boolean primitive, int since) {
    @Nullable Object of(Object record) {
      try {
        return (Object) getter.invokeExact(record);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private record Shape(Part[] parts, MethodHandle constructor) {}

  private final Class<?> type;
  private volatile @Nullable Shape derived;

  private RecordDiffer(Class<?> type) {
    this.type = type;
  }

  static RecordDiffer of(Class<?> type) {
    return ALL.computeIfAbsent(type, RecordDiffer::new);
  }

  @Override
  public boolean write(Object before, Object after, Out out) {
    Part[] parts = shape().parts;
    int start = out.bytes().size();
    for (int place = 0; place < parts.length; place++) {
      Part part = parts[place];
      Object was = part.of(before);
      Object is = part.of(after);
      if (was == is || part.primitive && requireNonNull(was).equals(is)) {
        continue;
      }
      int mark = out.bytes().size();
      int kind = is == null ? CLEARED : was == null ? SET : EDITED;
      out.bytes().writeUnsigned((long) place * KINDS + kind);
      if (was != null && is != null) {
        part.differ.writeOrUndo(was, is, out, mark);
      } else if (is != null) {
        part.codec.write(is, out.bytes());
      }
      if (part.since > out.bytes().format() && out.bytes().size() > mark) {
        throw SqlState.NOT_SUPPORTED.error(
            "this change of a %s needs cluster version %d; run `cluster upgrade` once every node has the new release"
                .formatted(type.getSimpleName(), part.since));
      }
    }
    boolean differs = out.bytes().size() > start;
    out.bytes().writeUnsigned(END);
    return differs;
  }

  @Override
  public Object apply(Object before, In in) {
    Shape shape = shape();
    @Nullable Object[] values = new Object[shape.parts.length];
    for (int place = 0; place < values.length; place++) {
      values[place] = shape.parts[place].of(before);
    }
    for (long tag = in.bytes().readUnsigned(); tag != END; tag = in.bytes().readUnsigned()) {
      int place = (int) (tag / KINDS);
      Part part = shape.parts[place];
      values[place] =
          switch ((int) (tag % KINDS)) {
            case EDITED -> part.differ.apply(requireNonNull(values[place]), in);
            case SET -> part.codec.read(in.bytes());
            default -> null;
          };
    }
    try {
      return (Object) shape.constructor.invokeExact(values);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw SqlState.DAMAGED.error("a result holds values that cannot go together: " + e, e);
    }
  }

  /** Derived on first use, so that types may refer to themselves. */
  private Shape shape() {
    Shape shape = derived;
    if (shape == null) {
      shape = derive();
      derived = shape;
    }
    return shape;
  }

  private Shape derive() {
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      List<Part> parts = new ArrayList<>();
      List<Class<?>> types = new ArrayList<>();
      for (RecordComponent component : type.getRecordComponents()) {
        types.add(component.getType());
        Since since = component.getAnnotation(Since.class);
        parts.add(
            new Part(
                lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1)),
                Differ.of(component.getGenericType()),
                Codec.ofDeclared(component.getGenericType()),
                component.getType().isPrimitive(),
                since == null ? 1 : since.value()));
      }
      return new Shape(
          parts.toArray(Part[]::new),
          lookup
              .findConstructor(type, MethodType.methodType(void.class, types))
              .asType(MethodType.genericMethodType(types.size()))
              .asSpreader(Object[].class, types.size()));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot compare values of " + type, e);
    }
  }
}
