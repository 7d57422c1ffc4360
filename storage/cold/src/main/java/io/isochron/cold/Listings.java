package io.isochron.cold;

import io.isochron.catalog.state.ColdFile;
import io.isochron.catalog.state.ColdListing;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * The bytes of a listing: the records of some cold files, kept beside them and not in the catalog.
 */
public final class Listings {
  /** The first that had listings. */
  static final int FIRST_FORMAT = 2;

  private static final int MOST_FILES = 512;
  private static final String KIND = "ISOCLIST";
  private static final Codec<Records> CODEC = Codec.of(Records.class);

  record Records(List<ColdFile> files) {}

  /** A listing that is yet to be stored. */
  public record Encoded(ColdListing listing, byte[] bytes) {}

  private Listings() {}

  /** A range's files, cut into those of each listing. */
  public static List<List<ColdFile>> cut(List<ColdFile> files) {
    return files.stream().gather(Gatherers.windowFixed(MOST_FILES)).toList();
  }

  /** The listing, named after one epoch, of some files that are all named after another. */
  public static Encoded encode(String name, long madeIn, long epoch, List<ColdFile> files) {
    return encode(Format.written(), name, madeIn, epoch, files);
  }

  /** As a release of some format wrote it. */
  static Encoded encode(int format, String name, long madeIn, long epoch, List<ColdFile> files) {
    ByteSink out = new ByteSink().inFormat(format);
    out.writeString(KIND);
    out.writeInt(format);
    CODEC.write(new Records(files), out);
    byte[] bytes = out.toArray();
    return new Encoded(ColdListing.of(name, madeIn, bytes, epoch, files), bytes);
  }

  /** From bytes that have been checked against the listing's digest. */
  public static List<ColdFile> decode(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    if (!in.readString().equals(KIND)) {
      throw SqlState.DAMAGED.error("it is no listing of cold files");
    }
    return CODEC.read(in.inFormat(Format.requireKnown(in.readInt(), "a listing"))).files();
  }
}
