package io.isochron.core.disk;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.Optional;

/** A file of one value, replaced atomically and durably. */
public record SmallFile<T>(Disk disk, String name, FileKind kind, Codec<T> codec) {
  public void write(T value) {
    String temporary = name + ".new";
    try (BlockWriter writer = new BlockWriter(disk, temporary, kind)) {
      writer.finish(codec, value);
      writer.sync();
    }
    disk.rename(temporary, name);
    disk.sync();
  }

  /** The value last written, if any ever was. */
  public Optional<T> read() {
    if (!disk.list().contains(name)) {
      return Optional.empty();
    }
    try (BlockReader reader = BlockReader.open(disk, name, kind)) {
      return Optional.of(decode(reader.footer()));
    }
  }

  /** These bytes have passed their checksum, so they are what some build wrote. */
  private T decode(ByteSource stored) {
    try {
      return codec.read(stored);
    } catch (IsochronException e) {
      throw SqlState.NOT_SUPPORTED.error(
          "%s is intact, but not in a released format (%s); run the build that wrote it"
              .formatted(disk.describe(name), e.getMessage()),
          e);
    }
  }
}
