package io.isochron.loader.load;

import io.isochron.config.TextFiles;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Hash;
import io.isochron.loader.input.Scratch;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Rows on disk, shared out by key, so that one bucket at a time fits in memory. Thread-safe. */
final class Buckets {
  static final int COUNT = 64;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** Takes a line of COPY text, of which the first bytes are its key. */
  interface Reader {
    /** Returns whether to go on. */
    boolean accept(int origin, int keyLength, byte[] line);
  }

  private final Path[] files = new Path[COUNT];
  private final int depth;

  /** Buckets of another depth share the same keys out differently. */
  Buckets(Scratch scratch, int depth) {
    this.depth = depth;
    Arrays.setAll(files, _ -> scratch.newFile());
  }

  /** One thread's way in. Its rows of one key keep their order. */
  final class Writer {
    private final ByteSink[] buffers = new ByteSink[COUNT];

    Writer() {
      Arrays.setAll(buffers, _ -> new ByteSink());
    }

    void add(int origin, int keyLength, byte[] bytes, int from, int length) {
      int bucket = Math.floorMod(Hash.of(Hash.of(bytes, from, keyLength), depth, 0), COUNT);
      ByteSink buffer = buffers[bucket];
      buffer.writeInt(origin);
      buffer.writeInt(keyLength);
      buffer.writeInt(length);
      buffer.write(bytes, from, length);
      if (buffer.size() >= BUFFER_BYTES) {
        flush(bucket);
      }
    }

    void finish() {
      IntStream.range(0, COUNT).filter(bucket -> buffers[bucket].size() > 0).forEach(this::flush);
    }

    private void flush(int bucket) {
      append(files[bucket], buffers[bucket]);
      if (buffers[bucket].array().length > 4 * BUFFER_BYTES) {
        buffers[bucket] = new ByteSink(); // Or a few long rows would leave every buffer that large.
      }
    }
  }

  /** Moves a buffer's bytes to the end of a file, which other threads may be adding to. */
  static void append(Path file, ByteSink buffer) {
    synchronized (file) {
      try (OutputStream out =
          Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
        out.write(buffer.array(), 0, buffer.size());
      } catch (IOException e) {
        throw TextFiles.failure("write", file, e);
      }
    }
    buffer.truncate(0);
  }

  /** Reads a bucket, once all writers have finished. Returns false if the reader stopped it. */
  boolean read(int bucket, Reader reader) {
    if (!Files.exists(files[bucket])) {
      return true;
    }
    try (DataInputStream in =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(files[bucket]), BUFFER_BYTES))) {
      byte[] header = new byte[HEADER_BYTES];
      while (in.readNBytes(header, 0, HEADER_BYTES) > 0) {
        ByteSource fields = new ByteSource(header);
        int origin = fields.readInt();
        int keyLength = fields.readInt();
        byte[] line = new byte[fields.readInt()];
        in.readFully(line);
        if (!reader.accept(origin, keyLength, line)) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      throw TextFiles.failure("read", files[bucket], e);
    }
  }

  void delete(int bucket) {
    TextFiles.delete(files[bucket]);
  }
}
