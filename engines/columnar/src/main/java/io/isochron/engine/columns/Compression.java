package io.isochron.engine.columns;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** A general compressor for packed columns. Thread-safe. */
public interface Compression {
  Compression NONE =
      new Compression() {
        @Override
        public byte @Nullable [] compress(byte[] bytes, int length) {
          return null;
        }

        @Override
        public byte[] expand(ByteSource compressed, int length) {
          throw SqlState.DAMAGED.error("a column is compressed, which this engine never does");
        }
      };

  /** The first {@code length} bytes compressed, or null if that saves too little. */
  byte @Nullable [] compress(byte[] bytes, int length);

  /** Gives back the {@code length} bytes that were compressed. */
  byte[] expand(ByteSource compressed, int length);
}
