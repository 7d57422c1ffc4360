package io.isochron.engine;

import io.isochron.core.disk.Disk;
import io.isochron.core.error.SqlState;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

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

  /**
   * The same beside a gateway, for which it may keep its rows so as to give a {@link Copy#layout}.
   */
  default Engine openShared(Disk disk, long memoryBytes) {
    return open(disk, memoryBytes);
  }

  /**
   * Reads a copy of this engine from another process.
   *
   * @param earlier the copy whose parts were known when the layout was asked for
   */
  default MappedCopy map(
      MemorySegment memory, MappedCopy.Layout layout, @Nullable MappedCopy earlier) {
    throw SqlState.NOT_SUPPORTED.error("the engine " + name() + " shares no memory");
  }
}
