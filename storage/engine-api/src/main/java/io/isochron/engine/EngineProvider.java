package io.isochron.engine;

import io.isochron.core.disk.Disk;

/** Makes an engine known to {@link java.util.ServiceLoader}. */
public interface EngineProvider {
  /** The name that users give it, such as {@code row}. */
  String name();

  /**
   * Names the storage code that it shares with other engines. When copies disagree, all those of
   * one family are one vote.
   */
  default String family() {
    return name();
  }

  /**
   * Opens the engine.
   *
   * @param disk a folder for this engine alone
   * @param memoryBytes how much memory it may keep, on and off the heap, over all its copies
   */
  Engine open(Disk disk, long memoryBytes);
}
