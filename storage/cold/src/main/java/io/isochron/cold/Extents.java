package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.cold.store.ColdStore;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Hash;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.zip.CRC32;

/** Checked reads of one cold file, through a window that saves requests. One thread at a time. */
final class Extents {
  private final ColdStore store;
  private final ColdFile file;
  private byte[] window = Bytes.EMPTY;
  private int windowAt;

  Extents(ColdStore store, ColdFile file) {
    this.store = store;
    this.file = file;
  }

  /** CRC-32, which is what Parquet's page headers hold. */
  static int checksum(byte[] bytes, int from, int length) {
    CRC32 crc = new CRC32();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }

  /** The bytes of a file in the making, from an offset to its end so far. */
  static ColdFile.Extent since(int offset, ByteSink file) {
    int length = file.size() - offset;
    return new ColdFile.Extent(offset, length, checksum(file.array(), offset, length));
  }

  /** An extent's bytes. If they have to be fetched, so is all up to {@code aheadTo}. */
  ByteSource read(ColdFile.Extent extent, int aheadTo) {
    if (extent.offset() < windowAt || extent.end() > windowAt + window.length) {
      fetch(extent.offset(), Math.clamp(aheadTo, extent.end(), file.bytes()));
    }
    int from = extent.offset() - windowAt;
    if (checksum(window, from, extent.length()) != extent.checksum()) {
      throw damaged("the bytes from " + extent.offset() + " fail their checksum");
    }
    return new ByteSource(window, from, from + extent.length());
  }

  int windowBytes() {
    return window.length;
  }

  void dropWindow() {
    window = Bytes.EMPTY;
  }

  /** Fetches the whole file, and checks the parts that only other programs read too. */
  byte[] fetchWhole() {
    fetch(0, file.bytes());
    if (Hash.of(window) != file.digest()) {
      throw damaged("it differs from what was written");
    }
    return window;
  }

  private void fetch(int from, int to) {
    try {
      window = store.read(file.name(), from, to - from);
      windowAt = from;
    } catch (IsochronException e) {
      throw e.state() == SqlState.DAMAGED ? damaged(e.getMessage()) : e;
    }
  }

  private IsochronException damaged(String reason) {
    return SqlState.DAMAGED
        .error("the cold file %s is damaged: %s".formatted(file.name(), reason))
        .with(IsochronException.Field.HINT, "Put back a good copy of it from the store's backup.");
  }
}
