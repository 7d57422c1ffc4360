package io.isochron.bench.fleet;

import java.util.List;
import java.util.stream.IntStream;

/** The lines of a version from {@code from} up to {@code to}. */
record Lines(long from, long to) {
  long count() {
    return to - from;
  }

  Lines part(int index, int parts) {
    return new Lines(from + count() * index / parts, from + count() * (index + 1) / parts);
  }

  List<Lines> split(int parts) {
    return IntStream.range(0, parts).mapToObj(index -> part(index, parts)).toList();
  }
}
