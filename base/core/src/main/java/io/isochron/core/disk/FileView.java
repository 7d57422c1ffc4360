package io.isochron.core.disk;

import io.isochron.core.bytes.Bytes;

/**
 * A finished file, read a word at a time wherever the reader likes. Nothing is checked against a
 * checksum. Thread-safe, until it or its file is closed.
 */
public interface FileView extends AutoCloseable {
  /** Eight bytes, little-endian, or 0 if they are not all in the file. Only in {@link #reading}. */
  long word(long position);

  /** Runs some reads. If the disk cannot give a word, this throws {@code DAMAGED}, perhaps late. */
  default void reading(Runnable reads) {
    reads.run();
  }

  @Override
  default void close() {}

  /** A view that asks the file for each word. */
  static FileView byReads(Disk.Input file) {
    long last = file.size() - Long.BYTES;
    return position -> {
      byte[] word = new byte[Long.BYTES];
      if (position >= 0 && position <= last) {
        file.read(position, word, 0, word.length);
      }
      return Bytes.getLong(word, 0);
    };
  }
}
