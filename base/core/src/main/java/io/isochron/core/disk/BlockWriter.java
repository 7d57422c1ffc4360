package io.isochron.core.disk;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;

/**
 * Writes a file as a header and checksummed blocks. One thread at a time.
 *
 * <p>A file that is written once ends with {@link #finish}, whose footer says where its blocks are.
 * A log has no footer, and is read with {@link BlockReader#forEachIntact}. After a {@code
 * DISK_FULL} the file may end in a torn block, and must not be appended to again.
 */
public final class BlockWriter implements AutoCloseable {
  /** Small enough to stay in the processor's cache beside the rows that are being packed. */
  private static final int BUFFER_BYTES = 64 << 10;

  private final Disk.Output file;
  private final ByteSink buffer = new ByteSink();
  private final int format;
  private long size;

  public BlockWriter(Disk disk, String name, FileKind kind) {
    this(disk, name, kind, Format.written());
  }

  BlockWriter(Disk disk, String name, FileKind kind, int format) {
    this.format = format;
    file = disk.create(name);
    append(kind.header(disk.clusterId(), format));
  }

  /** The bytes appended so far. */
  public long size() {
    return size;
  }

  /** The {@link Format} that the header names, and that every block must be in. */
  public int format() {
    return format;
  }

  /** Whether the cluster's version has risen since, so that a log must go on in a new file. */
  public boolean isOutdated() {
    return format < Format.written();
  }

  public <T> BlockRef append(Codec<T> codec, T value) {
    return append(codec.inFormat(format).encode(value));
  }

  public BlockRef append(byte[] payload) {
    return append(payload, 0, payload.length);
  }

  /** Appends a block, which readers see after the next flush. */
  public BlockRef append(byte[] payload, int from, int length) {
    BlockRef block = new BlockRef(size, length);
    buffer.writeInt(length);
    int checksum = block.checksum(buffer.array(), buffer.size() - Integer.BYTES, payload, from);
    if (length < BUFFER_BYTES) {
      buffer.write(payload, from, length);
    } else {
      flush();
      file.append(payload, from, length);
    }
    buffer.writeInt(checksum);
    size = block.end();
    if (buffer.size() >= BUFFER_BYTES) {
      flush();
    }
    return block;
  }

  public void flush() {
    file.append(buffer.array(), 0, buffer.size());
    buffer.truncate(0);
  }

  public <T> void finish(Codec<T> codec, T footer) {
    finish(codec.inFormat(format).encode(footer));
  }

  /** Ends the file with a block that {@link BlockReader#footer} finds, and flushes. */
  public void finish(byte[] footer) {
    BlockRef block = append(footer);
    byte[] trailer = new byte[Integer.BYTES];
    Bytes.setInt(trailer, 0, block.length());
    append(trailer);
    flush();
  }

  /** Flushes, and makes the file's bytes durable. Its name needs {@link Disk#sync} as well. */
  public void sync() {
    flush();
    file.sync();
  }

  /** Closes without flushing. */
  @Override
  public void close() {
    file.close();
  }
}
