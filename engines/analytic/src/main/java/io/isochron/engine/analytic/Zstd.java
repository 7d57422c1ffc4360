package io.isochron.engine.analytic;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;
import io.isochron.engine.columns.Compression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Zstandard, where it saves enough to be worth undoing at every read. */
final class Zstd implements Compression {
  private static final int LEAST_BYTES = 1024;
  private static final double LARGEST_SHARE = 0.8;

  @Override
  public byte @Nullable [] compress(byte[] bytes, int length) {
    if (length < LEAST_BYTES) {
      return null;
    }
    ZstdCompressor compressor = ZstdCompressor.create();
    byte[] out = new byte[compressor.maxCompressedLength(length)];
    int size = compressor.compress(bytes, 0, length, out, 0, out.length);
    return size <= LARGEST_SHARE * length ? Arrays.copyOf(out, size) : null;
  }

  @Override
  public byte[] expand(ByteSource in, int length) {
    byte[] out = new byte[length];
    try {
      ZstdDecompressor.create()
          .decompress(in.array(), in.position(), in.remaining(), out, 0, length);
      return out;
    } catch (MalformedInputException e) {
      throw SqlState.DAMAGED.error("a column does not decompress", e);
    }
  }
}
