package io.isochron.core.bytes;

import io.isochron.core.error.SqlState;

/**
 * The one version number of everything that is stored or sent. A release writes its own format, and
 * reads what was stored in any earlier one.
 */
public final class Format {
  public static final int CURRENT = 3;

  private Format() {}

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
