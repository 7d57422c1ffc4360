package io.isochron.engine.rows;

import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Since;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a run without reading it.
 *
 * @param bytes the size of its pages
 * @param meanTo the mean SYS_TO of a run of history
 * @param keys at most as many as it has distinct keys; 0 in format 1
 * @param sample see {@link KeySample}
 * @param firstWidth of the key's first column, if the filters hold its values too
 */
public record Footer(
    long entries,
    long bytes,
    long minFrom,
    long maxFrom,
    double meanTo,
    long maxTo,
    byte[] lastKey,
    BlockIndex sections,
    @Since(2) long keys,
    @Since(2) long[] sample,
    @Since(2) @Nullable Integer firstWidth) {
  static final Codec<Footer> CODEC = Codec.of(Footer.class);

  boolean isFormatOne() {
    return keys == 0;
  }
}
