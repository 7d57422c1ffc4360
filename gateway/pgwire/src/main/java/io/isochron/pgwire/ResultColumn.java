package io.isochron.pgwire;

import io.isochron.core.schema.DataType;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A column of a result. */
public record ResultColumn(String name, DataType type) {
  /** Whether a client is told the same of two results. It is told nothing of an enum's labels. */
  public static boolean describeAlike(
      @Nullable List<ResultColumn> some, @Nullable List<ResultColumn> others) {
    return Objects.equals(some, others)
        || some != null
            && others != null
            && some.size() == others.size()
            && IntStream.range(0, some.size()).allMatch(i -> some.get(i).isLike(others.get(i)));
  }

  private boolean isLike(ResultColumn other) {
    return name.equals(other.name)
        && (type.equals(other.type)
            || type.isArray() == other.type.isArray()
                && type.scalar().isSameEnum(other.type.scalar()));
  }
}
