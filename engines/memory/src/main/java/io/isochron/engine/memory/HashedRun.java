package io.isochron.engine.memory;

import io.isochron.core.batch.StoredRow;
import io.isochron.engine.rows.packing.FlatFrame;
import org.jspecify.annotations.Nullable;

/** What a {@link HashLookup} needs of a run, in the engine's process or in another. */
interface HashedRun {
  RunIndex index();

  /** Eight bytes that lie within one cache line. */
  long word(long position);

  void read(long position, byte[] into, int length);

  FlatFrame frame(HashIndex index, int number);

  /** A key's last entry at or before a delta, found without the hashes; null if there is none. */
  @Nullable StoredRow search(byte[] key, long delta);
}
