package io.isochron.loader.input;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;

/**
 * A zstd file that must end with a frame. The libraries' own streams take a file that is cut in a
 * later frame for a whole one.
 */
final class WholeZstd implements ReadableByteChannel {
  private static final int BUFFER_BYTES = 128 << 10;

  private final FileChannel file;
  private final ZstdDecompressCtx frames = new ZstdDecompressCtx();
  private final ByteBuffer stored = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private final ByteBuffer content = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private boolean betweenFrames;

  WholeZstd(FileChannel file) {
    this.file = file;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    while (!content.hasRemaining()) {
      if (!refill()) {
        return -1;
      }
    }
    int count = Math.min(into.remaining(), content.remaining());
    into.put(content.slice(content.position(), count));
    content.position(content.position() + count);
    return count;
  }

  /** False at the end of the file. */
  private boolean refill() throws IOException {
    boolean ended = false;
    if (!stored.hasRemaining()) {
      ended = file.read(stored.clear()) < 0;
      stored.flip();
    }
    if (ended && betweenFrames) {
      return false;
    }
    try {
      betweenFrames = frames.decompressDirectByteBufferStream(content.clear(), stored);
    } catch (ZstdException e) {
      throw new IOException(
          Math.abs(e.getErrorCode()) == Zstd.errFrameParameterWindowTooLarge()
              ? "it was packed with a window of over 128 MB; pipe it through `zstd -dc --long=31`"
              : "it is damaged, or goes on with what is not zstd data",
          e);
    }
    if (!content.flip().hasRemaining() && ended && !betweenFrames) {
      throw new EOFException("it ends in the middle of a zstd frame");
    }
    return true;
  }

  @Override
  public boolean isOpen() {
    return file.isOpen();
  }

  @Override
  public void close() throws IOException {
    frames.close();
    file.close();
  }
}
