package io.isochron.loader.input;

import io.isochron.config.TextFiles;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A file that can be read again and again.
 *
 * @param name what the user calls it
 * @param size in bytes, as it is stored
 */
public record Source(String name, Path path, Kind kind, long size, Partition partition) {
  private static final byte[] GZIP = {0x1f, (byte) 0x8b};
  private static final byte[] ZSTD = {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd};

  /**
   * A frame that holds no content, as at the start of pzstd's files. Its low four bits are free.
   */
  private static final byte[] ZSTD_SKIPPABLE = {0x50, 0x2a, 0x4d, 0x18};

  private static final byte[] PARQUET = {'P', 'A', 'R', '1'};

  /** A file that lies in no partition. */
  public Source(String name, Path path, Kind kind, long size) {
    this(name, path, kind, size, Partition.NONE);
  }

  /** The first bytes tell, whatever the name says. */
  public enum Kind {
    PLAIN,
    GZIP,
    /** A gzip file that is so much of its load that it is worth many cores. */
    MAIN_GZIP,
    ZSTD,
    PARQUET
  }

  /**
   * Standard input, named {@code -}, and pipes are copied aside, since a retry reads them again.
   */
  public static Source of(Path given, Scratch scratch) {
    try {
      if (given.toString().equals("-")) {
        return of("standard input", scratch.keep(System.in), Partition.NONE);
      }
      if (Files.isRegularFile(given)) {
        return of(given.toString(), given, Partition.of(given));
      }
      try (InputStream pipe = Files.newInputStream(given)) {
        return of(given.toString(), scratch.keep(pipe), Partition.of(given));
      }
    } catch (IOException e) {
      throw TextFiles.failure("read", given, e);
    }
  }

  private static Source of(String name, Path path, Partition partition) throws IOException {
    byte[] start;
    try (InputStream in = Files.newInputStream(path)) {
      start = in.readNBytes(PARQUET.length + 1);
    }
    // A Parquet file goes on with a Thrift field, which is a control character; a CSV would not.
    boolean parquet =
        begins(start, PARQUET) && start.length > PARQUET.length && start[PARQUET.length] == 0x15;
    byte[] masked = Arrays.copyOf(start, ZSTD_SKIPPABLE.length);
    masked[0] &= (byte) 0xf0;
    boolean zstd = begins(start, ZSTD) || begins(masked, ZSTD_SKIPPABLE);
    Kind kind =
        parquet ? Kind.PARQUET : begins(start, GZIP) ? Kind.GZIP : zstd ? Kind.ZSTD : Kind.PLAIN;
    return new Source(name, path, kind, Files.size(path), partition);
  }

  private static boolean begins(byte[] bytes, byte[] magic) {
    return Arrays.equals(Arrays.copyOf(bytes, magic.length), magic);
  }

  /** This file as one of several that have so many bytes in all. */
  Source among(long bytes) {
    return kind == Kind.GZIP && size > bytes / 2 && ParallelGzip.pays(size)
        ? new Source(name, path, Kind.MAIN_GZIP, size, partition)
        : this;
  }

  /** As {@link #decompress}, for one who reads it all. */
  ReadableByteChannel content(FileChannel file) throws IOException {
    return switch (kind) {
      case MAIN_GZIP -> new ParallelGzip(file, ParallelGzip.threads(), ParallelGzip.PART_BYTES);
      case GZIP, ZSTD -> new ReadAhead(decompress(file));
      case PLAIN, PARQUET -> file;
    };
  }

  boolean isCompressed() {
    return kind == Kind.GZIP || kind == Kind.MAIN_GZIP || kind == Kind.ZSTD;
  }

  /** The content, from where the file stands. */
  InputStream decompress(FileChannel file) throws IOException {
    return switch (kind) {
      case GZIP, MAIN_GZIP -> new WholeGzip(file);
      case ZSTD -> Channels.newInputStream(new WholeZstd(file));
      case PLAIN, PARQUET -> Channels.newInputStream(file);
    };
  }

  /** Refuses a file whose content is known to be something else. */
  void requireText() {
    try (FileChannel file = FileChannel.open(path);
        InputStream content = decompress(file)) {
      OtherFormats.refuse(name, content.readNBytes(OtherFormats.START_BYTES));
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  IsochronException unreadable(Exception cause) {
    return SqlState.IO_ERROR.error("cannot read " + name + ": " + cause, cause);
  }

  /** The message of an error at a place, such as {@code line 7}. The column may be empty. */
  String at(String place, String column, String problem) {
    return at(place, column) + ": " + problem;
  }

  String at(String place, String column) {
    return name + ", " + place + (column.isEmpty() ? "" : ", column " + column);
  }

  /** A digest of the whole content, which is the sum of those that its pieces give. */
  public long digest() {
    try (Chunks chunks = new Chunks(this, 0, _ -> {})) {
      while (chunks.next().hasRemaining()) {}
      return chunks.digest();
    }
  }
}
