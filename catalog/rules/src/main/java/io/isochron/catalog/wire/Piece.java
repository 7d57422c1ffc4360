package io.isochron.catalog.wire;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import java.util.function.Function;

/** Some bytes of something too large for one message, which the sender keeps on offer. */
public record Piece(long offer, int totalBytes, byte[] bytes) {
  /** Asks for the piece that begins at an offset. */
  public record Wanted(long offer, int offset) {}

  /** All the bytes, of which this is the first piece. */
  public ByteSource withTheRest(Function<Wanted, Piece> fetch) {
    ByteSink whole = new ByteSink(totalBytes);
    whole.write(bytes);
    while (whole.size() < totalBytes) {
      whole.write(fetch.apply(new Wanted(offer, whole.size())).bytes());
    }
    return new ByteSource(whole.array(), 0, whole.size());
  }
}
