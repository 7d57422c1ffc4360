package io.isochron.core.disk;

import java.util.zip.CRC32C;

/** Where a block lies in its file, and the length of its payload. */
public record BlockRef(long position, int length) {
  /** What a block adds to its payload: a length before it and a checksum after. */
  static final int FRAMING_BYTES = 8;

  /** Where the following block begins. */
  public long end() {
    return position + length + FRAMING_BYTES;
  }

  /** CRC-32C of length and payload, mixed with the position so that a misplaced block fails too. */
  int checksum(byte[] framed, int from) {
    return checksum(framed, from, framed, from + Integer.BYTES);
  }

  /** The same, where the length and the payload lie apart. */
  int checksum(byte[] lengthBytes, int lengthAt, byte[] payload, int from) {
    CRC32C crc = new CRC32C();
    crc.update(lengthBytes, lengthAt, Integer.BYTES);
    crc.update(payload, from, length);
    return checksum(crc);
  }

  /** The same, where length and payload have been summed already. */
  int checksum(CRC32C crc) {
    return (int) crc.getValue() ^ Long.hashCode(position);
  }
}
