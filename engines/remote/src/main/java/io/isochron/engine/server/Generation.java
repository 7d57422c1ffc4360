package io.isochron.engine.server;

import io.isochron.engine.CopyId;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One life of a copy, from its first change or a rebuild until the next rebuild.
 *
 * @param token random, so that a backup of an earlier life never passes for this one
 */
public record Generation(CopyId copy, long token) {
  private static final Pattern NAME = Pattern.compile("t(\\d{1,9})_s(\\d{2,4})_([0-9a-f]{16})");

  /** The inverse of {@link #toString}; empty for any other text. */
  public static Optional<Generation> parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    CopyId copy = new CopyId(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
    return Optional.of(new Generation(copy, Long.parseUnsignedLong(parts.group(3), 16)));
  }

  /** A name for its store, of lower-case letters, digits and underscores. */
  @Override
  public String toString() {
    return String.format(Locale.ROOT, "t%d_s%02d_%016x", copy.table(), copy.shard(), token);
  }
}
