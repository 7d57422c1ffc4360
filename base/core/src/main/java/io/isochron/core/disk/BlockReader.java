package io.isochron.core.disk;

import static io.isochron.core.error.Invariants.invariant;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a {@link BlockWriter} wrote, verifying each block before returning it. Thread-safe.
 *
 * <p>The file stays open until {@link #close} has been called once, and once more for each
 * successful {@link #retain}. So a scan can outlive the merge that deletes its files.
 */
public final class BlockReader implements AutoCloseable {
  /** The most that is allocated on the word of a length which no checksum has vouched for. */
  private static final int UNCHECKED_BYTES = 2 << 20;

  private final Disk.Input file;
  private final String description;
  private final AtomicInteger users = new AtomicInteger(1);
  private int format = Format.CURRENT;

  private BlockReader(Disk.Input file, String description) {
    this.file = file;
    this.description = description;
  }

  /** Opens a file and checks its header. */
  public static BlockReader open(Disk disk, String name, FileKind kind) {
    BlockReader reader = new BlockReader(disk.open(name), disk.describe(name));
    try {
      reader.format = kind.check(reader.read(header()), disk.clusterId(), reader.description);
      return reader;
    } catch (IsochronException e) {
      reader.close();
      throw e;
    }
  }

  private static BlockRef header() {
    return new BlockRef(0, FileKind.HEADER_BYTES);
  }

  /** The {@link Format} in which the file was written, which each of its blocks also gives. */
  public int format() {
    return format;
  }

  public long size() {
    return file.size();
  }

  /** One block's payload, in an array that the caller may keep. */
  public ByteSource read(BlockRef block) {
    return read(block, Bytes.EMPTY);
  }

  /** One block's payload, in {@code buffer} if that has room for it and its framing. */
  public ByteSource read(BlockRef block, byte[] buffer) {
    ByteSource payload = readIfIntact(block, buffer);
    if (payload == null) {
      throw damaged(block.position());
    }
    return payload;
  }

  /**
   * Reads the blocks from {@code first} to {@code last} at once, and checks each. They lie in
   * {@code into} as in the file, so a payload begins four bytes after its block.
   */
  public void readAdjacent(BlockRef first, BlockRef last, byte[] into) {
    int size = Math.toIntExact(last.end() - first.position());
    file.read(first.position(), into, 0, size);
    for (int at = 0; at < size; ) {
      int length = size - at < BlockRef.FRAMING_BYTES ? -1 : Bytes.getInt(into, at);
      BlockRef block = new BlockRef(first.position() + at, length);
      if (length < 0
          || block.end() > last.end()
          || Bytes.getInt(into, at + Integer.BYTES + length) != block.checksum(into, at)) {
        throw damaged(block.position());
      }
      at += length + BlockRef.FRAMING_BYTES;
    }
  }

  /** See {@link Disk.Input#prefetch}. */
  public void prefetch(long position, long length) {
    file.prefetch(position, length);
  }

  /** See {@link Disk.Input#view}. */
  public FileView view() {
    return file.view();
  }

  /** The payload that {@link BlockWriter#finish} wrote. */
  public ByteSource footer() {
    long trailer = size() - BlockRef.FRAMING_BYTES - Integer.BYTES;
    int length = read(new BlockRef(trailer, Integer.BYTES)).readInt();
    return read(new BlockRef(trailer - BlockRef.FRAMING_BYTES - length, length));
  }

  /**
   * Visits a log's blocks, up to the first that is torn or damaged. Returns whether that was all.
   */
  public boolean forEachIntact(BiConsumer<BlockRef, ByteSource> visitor) {
    byte[] length = new byte[Integer.BYTES];
    long size = size();
    long position = header().end();
    while (size - position >= BlockRef.FRAMING_BYTES) {
      file.read(position, length, 0, length.length);
      BlockRef block = new BlockRef(position, Bytes.getInt(length, 0));
      boolean isPlausible =
          block.end() <= size && (block.length() <= UNCHECKED_BYTES || checksInPieces(block));
      ByteSource payload = isPlausible ? readIfIntact(block, Bytes.EMPTY) : null;
      if (payload == null) {
        break;
      }
      visitor.accept(block, payload);
      position = block.end();
    }
    return position == size;
  }

  private boolean checksInPieces(BlockRef block) {
    byte[] piece = new byte[UNCHECKED_BYTES];
    CRC32C crc = new CRC32C();
    long end = block.end() - Integer.BYTES;
    for (long at = block.position(); at < end; at += piece.length) {
      int length = (int) Math.min(piece.length, end - at);
      file.read(at, piece, 0, length);
      crc.update(piece, 0, length);
    }
    file.read(end, piece, 0, Integer.BYTES);
    return Bytes.getInt(piece, 0) == block.checksum(crc);
  }

  private @Nullable ByteSource readIfIntact(BlockRef block, byte[] buffer) {
    if (block.position() < 0 || block.length() < 0) {
      return null;
    }
    int end = Integer.BYTES + block.length();
    int length = end + Integer.BYTES;
    byte[] framed = buffer.length >= length ? buffer : new byte[length];
    file.read(block.position(), framed, 0, length);
    boolean intact = Bytes.getInt(framed, end) == block.checksum(framed, 0);
    return intact ? new ByteSource(framed, Integer.BYTES, end).inFormat(format) : null;
  }

  private IsochronException damaged(long position) {
    return SqlState.DAMAGED.error(description + " fails its checksum at byte " + position);
  }

  /** Makes the file's bytes durable. */
  public void sync() {
    file.sync();
  }

  /** Keeps the file open until a matching {@link #close}. False if it is closed already. */
  public boolean retain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void close() {
    int left = users.decrementAndGet();
    invariant(left >= 0, "a file is closed once for each user");
    if (left == 0) {
      file.close();
    }
  }
}
