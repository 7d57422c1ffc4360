package io.isochron.core.bytes;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The one version number of everything that is stored or sent. A release reads every format up to
 * its own, and writes that of its cluster's version, so that nodes of two releases can run
 * together.
 *
 * <p>A cluster's version only rises, and nothing is written in a format before the catalog has
 * committed it. So any file or message proves that the version is at least its format.
 */
public final class Format {
  /** The newest format that this release reads and writes. */
  public static final int CURRENT = 5;

  /** The oldest format that it writes. To come from an older one, a cluster stops all its nodes. */
  public static final int OLDEST_WRITTEN = 3;

  private static final AtomicInteger WRITTEN = new AtomicInteger(OLDEST_WRITTEN);

  private Format() {}

  /** The cluster's version, as far as this process knows. Ask once for each file or message. */
  public static int written() {
    return WRITTEN.get();
  }

  /**
   * Refuses work that could lose data or give a wrong answer under the rules of an older version.
   */
  public static void requireVersion(int least, String work) {
    if (written() < least) {
      throw refusal(written(), work);
    }
  }

  /** The error for such work. */
  public static IsochronException refusal(int version, String work) {
    return SqlState.NOT_SUPPORTED.error(
        "%s is not safe while the cluster is at version %d; give every node this release, and run `isochron cluster upgrade`"
            .formatted(work, version));
  }

  /** As {@link #requireKnown}, for a format that the cluster is known to have reached. */
  public static int adopt(int found, String what) {
    if (requireKnown(found, what) > written()) {
      WRITTEN.accumulateAndGet(found, Math::max);
    }
    return found;
  }

  /** Returns a stored format's number, or refuses one that this release does not know. */
  public static int requireKnown(int found, String what) {
    if (found < 1 || found > CURRENT) {
      throw SqlState.NOT_SUPPORTED.error(
          "%s has format version %d, and this release reads versions 1 to %d; run the release that wrote it"
              .formatted(what, found, CURRENT));
    }
    return found;
  }
}
