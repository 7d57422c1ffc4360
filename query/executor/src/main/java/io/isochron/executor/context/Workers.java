package io.isochron.executor.context;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs the parts of one step of a query, perhaps side by side. */
public interface Workers {
  /**
   * The result of each task below {@code count}, or the error of the first that fails. Tasks only
   * compute: they never wait.
   */
  default <T> List<T> map(int count, IntFunction<T> task) {
    return IntStream.range(0, count).mapToObj(task).toList();
  }
}
