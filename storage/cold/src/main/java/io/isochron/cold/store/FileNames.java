package io.isochron.cold.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** The names of a store's files. */
public interface FileNames {
  /** Those that begin with a prefix, in any order, for when they may be too many to hold. */
  void forEach(String prefix, Consumer<String> action);

  /** Those that begin with a prefix, sorted. */
  default List<String> list(String prefix) {
    List<String> names = new ArrayList<>();
    forEach(prefix, names::add);
    Collections.sort(names);
    return names;
  }
}
