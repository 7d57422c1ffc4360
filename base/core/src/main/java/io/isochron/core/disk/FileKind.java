package io.isochron.core.disk;

import static io.isochron.core.error.Invariants.invariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.util.UUID;

/**
 * What a file holds.
 *
 * @param tag four ASCII letters
 */
public record FileKind(String tag) {
  private static final String MAGIC = "ISOC";

  /** The header, a block of its own: magic, tag, format and cluster id. */
  static final int HEADER_BYTES = 28;

  byte[] header(UUID clusterId, int format) {
    ByteSink out = new ByteSink(HEADER_BYTES);
    out.write((MAGIC + tag).getBytes(UTF_8));
    out.writeInt(format);
    Codec.of(UUID.class).write(clusterId, out);
    invariant(out.size() == HEADER_BYTES, "a file's tag has four letters");
    return out.toArray();
  }

  /** Returns a file's format. Refuses an unknown one, and a file of another kind or cluster. */
  int check(ByteSource header, UUID clusterId, String file) {
    if (!new String(header.array(), header.skip(8), 8, UTF_8).equals(MAGIC + tag)) {
      throw SqlState.DAMAGED.error(file + " is not a file of kind " + tag);
    }
    int format = Format.requireKnown(header.readInt(), file);
    UUID owner = Codec.of(UUID.class).read(header);
    if (!owner.equals(clusterId)) {
      throw SqlState.BAD_CONFIGURATION.error(
          "%s belongs to cluster %s, not %s; give this node its own data folder or an empty one"
              .formatted(file, owner, clusterId));
    }
    return Format.adopt(format, file);
  }
}
