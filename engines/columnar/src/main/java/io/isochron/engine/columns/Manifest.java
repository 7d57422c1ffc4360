package io.isochron.engine.columns;

import java.util.List;
import java.util.stream.Stream;

/** A checkpoint: the numbers of a copy's files, oldest first. */
record Manifest(
    long applied, long floor, List<Long> current, List<Long> history, List<SideFile> sideFiles) {
  static final Manifest EMPTY = new Manifest(0, 0, List.of(), List.of(), List.of());

  List<Long> files() {
    return Stream.of(current.stream(), history.stream(), sideFiles.stream().map(SideFile::number))
        .flatMap(numbers -> numbers)
        .toList();
  }
}
