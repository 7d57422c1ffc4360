package io.isochron.engine;

import io.isochron.core.batch.StoredRow;
import io.isochron.core.run.MemoryFile;
import org.jspecify.annotations.Nullable;

/** A copy at one delta, as another process on its machine reads it in place. Thread-safe. */
public interface MappedCopy {
  /**
   * Where a copy's rows lie.
   *
   * @param parts for {@link EngineProvider#map} alone
   */
  record Layout(MemoryFile.Name memory, long delta, byte[] parts) {}

  /** A key's row, or null if the copy's own node must be asked. Does not block. */
  @Nullable StoredRow find(byte[] key);

  /** The parts that it knows, and that a later layout need only name. */
  long[] partIds();
}
