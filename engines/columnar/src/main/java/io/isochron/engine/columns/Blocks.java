package io.isochron.engine.columns;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.disk.BlockRef;

/** Where a run's blocks lie. */
interface Blocks {
  /** A block's payload, which is in {@code buffer} if it had to be read and that has room. */
  ByteSource read(BlockRef block, byte[] buffer);
}
