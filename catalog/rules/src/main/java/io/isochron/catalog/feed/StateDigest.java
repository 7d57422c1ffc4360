package io.isochron.catalog.feed;

import io.isochron.catalog.state.Change;
import io.isochron.core.bytes.Since;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A digest that is the same in every process, which neither hash codes nor the order of a set's
 * elements are. It leaves out the components that a format lacks, so it is also the same in every
 * release that writes that format, and must never change.
 *
 * @param withRows false to leave out the rows of small commits, which not every node has
 */
public record StateDigest(int format, boolean withRows) {
  public StateDigest(int format) {
    this(format, true);
  }

  /** The one by which the nodes of a cluster at some version compare their states. */
  public static StateDigest ofNodesAt(int version) {
    return new StateDigest(version, version < 5);
  }

  private record Part(Method accessor, int since) {
    static Part of(RecordComponent component) {
      component.getAccessor().setAccessible(true);
      Since since = component.getAnnotation(Since.class);
      return new Part(component.getAccessor(), since == null ? 1 : since.value());
    }

    @Nullable Object in(Record record) {
      try {
        return accessor.invoke(record);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(accessor.toString(), e);
      }
    }
  }

  private static final ClassValue<Part[]> PARTS =
      new ClassValue<>() {
        @Override
        protected Part[] computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(Part::of).toArray(Part[]::new);
        }
      };

  /** With loops, since streams would make garbage on the nodes that serve point reads. */
  public long of(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Change change when !withRows && change.rows() != null ->
          ofParts(change.carrying(Change.WITHHELD));
      case Record record -> ofParts(record);
      case Map<?, ?> map -> ofUnordered(map.entrySet());
      case Map.Entry<?, ?> entry -> mix(of(entry.getKey()), of(entry.getValue()));
      case Set<?> set -> ofUnordered(set);
      case List<?> list -> ofOrdered(list);
      case Enum<?> constant -> constant.name().hashCode();
      case byte[] bytes -> Arrays.hashCode(bytes);
      case int[] numbers -> Arrays.hashCode(numbers);
      case long[] numbers -> Arrays.hashCode(numbers);
      default -> value.hashCode();
    };
  }

  private long ofParts(Record record) {
    long digest = 1;
    for (Part part : PARTS.get(record.getClass())) {
      digest = part.since > format ? digest : mix(digest, of(part.in(record)));
    }
    return digest;
  }

  private long ofOrdered(List<?> list) {
    long digest = 1;
    for (Object element : list) {
      digest = mix(digest, of(element));
    }
    return digest;
  }

  private long ofUnordered(Set<?> set) {
    long digest = 0;
    for (Object element : set) {
      digest += mix(1, of(element));
    }
    return digest;
  }

  private static long mix(long before, long next) {
    return Long.rotateLeft((before * 31 + next) * 0x9E3779B97F4A7C15L, 29);
  }
}
