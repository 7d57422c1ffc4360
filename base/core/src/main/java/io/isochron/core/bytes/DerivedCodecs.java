package io.isochron.core.bytes;

import static io.isochron.core.error.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the codecs that {@link Codec#of} describes. */
final class DerivedCodecs {
  private static final Map<Class<?>, Codec<Object>> CACHE = new ConcurrentHashMap<>();

  static {
    scalar(
        boolean.class,
        Boolean.class,
        (v, out) -> out.writeByte(v ? 1 : 0),
        in -> in.readByte() != 0);
    scalar(int.class, Integer.class, (v, out) -> out.writeSigned(v), in -> (int) in.readSigned());
    scalar(long.class, Long.class, (v, out) -> out.writeSigned(v), ByteSource::readSigned);
    scalar(
        double.class,
        Double.class,
        (v, out) -> out.writeLong(Double.doubleToRawLongBits(v)),
        in -> Double.longBitsToDouble(in.readLong()));
    plain(String.class, (v, out) -> out.writeString(v), ByteSource::readString);
    plain(byte[].class, (v, out) -> out.writeSized(v), ByteSource::readSized);
    plain(long[].class, DerivedCodecs::writeLongs, DerivedCodecs::readLongs);
    plain(int[].class, DerivedCodecs::writeInts, DerivedCodecs::readInts);
    plain(
        Duration.class,
        (v, out) -> out.writeSigned(v.toNanos()),
        in -> Duration.ofNanos(in.readSigned()));
    plain(
        Instant.class,
        (v, out) -> out.writeSigned(Duration.between(Instant.EPOCH, v).toNanos()),
        in -> Instant.EPOCH.plusNanos(in.readSigned()));
    plain(
        UUID.class,
        (v, out) -> {
          out.writeLong(v.getMostSignificantBits());
          out.writeLong(v.getLeastSignificantBits());
        },
        in -> new UUID(in.readLong(), in.readLong()));
  }

  private DerivedCodecs() {}

  @SuppressWarnings("unchecked") // The cache maps each class to a codec of that class.
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) CACHE.computeIfAbsent(type, Lazy::new);
  }

  /** Derives on first use, so that types may refer to themselves. */
  private static final class Lazy implements Codec<Object> {
    private final Class<?> type;
    private volatile @Nullable Codec<Object> derived;

    Lazy(Class<?> type) {
      this.type = type;
    }

    private Codec<Object> derived() {
      Codec<Object> codec = derived;
      if (codec == null) {
        codec =
            type.isRecord() ? new OfRecord(type) : type.isEnum() ? ofEnum(type) : ofSealed(type);
        derived = codec;
      }
      return codec;
    }

    @Override
    public void write(Object value, ByteSink out) {
      derived().write(value, out);
    }

    @Override
    public Object read(ByteSource in) {
      return derived().read(in);
    }
  }

  private static final class OfRecord implements Codec<Object> {
    private record Part(
        RecordComponent component,
        MethodHandle getter,
        Codec<Object> codec,
        boolean nullable,
        int since) {
      @Nullable Object read(ByteSource in) {
        if (in.format() < since) {
          return nullable ? null : absent();
        }
        return nullable && in.readByte() == 0 ? null : codec.read(in);
      }

      void write(@Nullable Object value, ByteSink out) {
        if (out.format() < since) {
          if (!isAbsent(value)) {
            throw tooNew(
                component.getDeclaringRecord().getSimpleName() + "." + component.getName(),
                since,
                out);
          }
          return;
        }
        if (nullable) {
          out.writeByte(value == null ? 0 : 1);
        }
        if (value != null || !nullable) {
          codec.write(requireNonNull(value), out);
        }
      }

      private boolean isAbsent(@Nullable Object value) {
        return value == null
            || !nullable && Arrays.equals(codec.encode(value), codec.encode(absent()));
      }

      /** False, zero and whatever is empty are all written as zeros. */
      private Object absent() {
        Class<?> type = component.getType();
        return type.isEnum() ? type.getEnumConstants()[0] : codec.decode(new byte[ABSENT_BYTES]);
      }
    }

    private static final int ABSENT_BYTES = 64;

    private final List<Part> parts = new ArrayList<>();
    private final MethodHandle constructor;
    private final String name;
    private final @Nullable Since added;

    OfRecord(Class<?> type) {
      name = type.getSimpleName();
      added = type.getAnnotation(Since.class);
      try {
        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        List<Class<?>> types = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
          types.add(component.getType());
          Since since = component.getAnnotation(Since.class);
          parts.add(
              new Part(
                  component,
                  lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1)),
                  ofType(component.getGenericType()),
                  component.getAnnotatedType().isAnnotationPresent(Nullable.class),
                  since == null ? 1 : since.value()));
        }
        constructor =
            lookup
                .findConstructor(type, MethodType.methodType(void.class, types))
                .asType(MethodType.genericMethodType(types.size()))
                .asSpreader(Object[].class, types.size());
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot derive a codec for " + type, e);
      }
    }

    @Override
    public void write(Object value, ByteSink out) {
      requireWritable(name, added, out);
      for (Part part : parts) {
        Object component;
        try {
          component = (Object) part.getter.invokeExact(value);
        } catch (Throwable e) {
          throw new IllegalStateException(e);
        }
        part.write(component, out);
      }
    }

    @Override
    public Object read(ByteSource in) {
      @Nullable Object[] components = new Object[parts.size()];
      for (int i = 0; i < components.length; i++) {
        components[i] = parts.get(i).read(in);
      }
      try {
        return (Object) constructor.invokeExact(components);
      } catch (Error e) {
        throw e;
      } catch (Throwable e) {
        throw SqlState.DAMAGED.error("a record holds values that cannot go together: " + e, e);
      }
    }
  }

  private static void requireWritable(String name, @Nullable Since added, ByteSink out) {
    if (added != null && out.format() < added.value()) {
      throw tooNew(name, added.value(), out);
    }
  }

  private static IsochronException tooNew(String name, int since, ByteSink out) {
    return SqlState.NOT_SUPPORTED.error(
        "%s needs cluster version %d, and this cluster is at %d; run `cluster upgrade` once every node has the new release"
            .formatted(name, since, out.format()));
  }

  private static Codec<Object> ofEnum(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    Map<String, Since> added = new HashMap<>();
    for (Field field : type.getFields()) {
      added.put(field.getName(), field.getAnnotation(Since.class));
    }
    return codec(
        (v, out) -> {
          String name = ((Enum<?>) v).name();
          requireWritable(name, added.get(name), out);
          out.writeString(name);
        },
        in -> named(constants, in.readString(), type));
  }

  private static Codec<Object> ofSealed(Class<?> type) {
    Map<String, Codec<Object>> cases = new HashMap<>();
    addCases(type, cases);
    return codec(
        (v, out) -> {
          String name = v.getClass().getSimpleName();
          out.writeString(name);
          named(cases, name, type).write(v, out);
        },
        in -> named(cases, in.readString(), type).read(in));
  }

  private static void addCases(Class<?> type, Map<String, Codec<Object>> cases) {
    if (type.isRecord() || type.isEnum()) {
      Codec<Object> codec = ofType(type);
      invariant(
          cases.computeIfAbsent(type.getSimpleName(), _ -> codec).equals(codec),
          "cases have distinct names");
      return;
    }
    invariant(type.isSealed(), type + " is a record, an enum or sealed");
    for (Class<?> permitted : type.getPermittedSubclasses()) {
      addCases(permitted, cases);
    }
  }

  private static <T> T named(Map<String, T> known, String name, Class<?> type) {
    T found = known.get(name);
    if (found == null) {
      throw SqlState.DAMAGED.error("'" + name + "' is not a known " + type.getSimpleName());
    }
    return found;
  }

  static Codec<Object> ofType(Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return CACHE.computeIfAbsent((Class<?>) type, Lazy::new);
    }
    Type[] arguments = generic.getActualTypeArguments();
    Codec<Object> first = ofType(arguments[0]);
    if (generic.getRawType() == Map.class) {
      return ofMap(first, ofType(arguments[1]));
    }
    boolean isSet = generic.getRawType() == Set.class;
    invariant(isSet || generic.getRawType() == List.class, type + " is a List, a Set or a Map");
    return codec(
        (v, out) -> {
          out.writeUnsigned(((Collection<?>) v).size());
          ((Collection<?>) v).forEach(element -> first.write(element, out));
        },
        in -> {
          Collection<Object> elements = isSet ? new LinkedHashSet<>() : new ArrayList<>();
          for (int left = in.readCount(); left > 0; left--) {
            elements.add(first.read(in));
          }
          return elements;
        });
  }

  private static Codec<Object> ofMap(Codec<Object> keys, Codec<Object> values) {
    return codec(
        (v, out) -> {
          out.writeUnsigned(((Map<?, ?>) v).size());
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) v).entrySet()) {
            keys.write(entry.getKey(), out);
            values.write(entry.getValue(), out);
          }
        },
        in -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int left = in.readCount(); left > 0; left--) {
            map.put(keys.read(in), values.read(in));
          }
          return map;
        });
  }

  private static void writeLongs(long[] values, ByteSink out) {
    out.writeUnsigned(values.length);
    for (long value : values) {
      out.writeSigned(value);
    }
  }

  private static long[] readLongs(ByteSource in) {
    long[] values = new long[in.readCount()];
    Arrays.setAll(values, _ -> in.readSigned());
    return values;
  }

  private static void writeInts(int[] values, ByteSink out) {
    out.writeUnsigned(values.length);
    for (int value : values) {
      out.writeSigned(value);
    }
  }

  private static int[] readInts(ByteSource in) {
    int[] values = new int[in.readCount()];
    Arrays.setAll(values, _ -> (int) in.readSigned());
    return values;
  }

  private static <T> void scalar(
      Class<T> primitive,
      Class<T> boxed,
      BiConsumer<T, ByteSink> write,
      Function<ByteSource, T> read) {
    plain(boxed, write, read);
    CACHE.put(primitive, requireNonNull(CACHE.get(boxed)));
  }

  private static <T> void plain(
      Class<T> type, BiConsumer<T, ByteSink> write, Function<ByteSource, T> read) {
    CACHE.put(type, codec((v, out) -> write.accept(type.cast(v), out), read::apply));
  }

  private static Codec<Object> codec(
      BiConsumer<Object, ByteSink> write, Function<ByteSource, Object> read) {
    return new Codec<>() {
      @Override
      public void write(Object value, ByteSink out) {
        write.accept(value, out);
      }

      @Override
      public Object read(ByteSource in) {
        return read.apply(in);
      }
    };
  }
}
