package io.isochron.cli.kestrel;

import org.jspecify.annotations.Nullable;

/**
 * What one connection reads.
 *
 * @param engine a value for {@code SET engine}
 * @param delta null for the latest
 */
public record Source(String engine, @Nullable Long delta) {
  public static final String ANY_ENGINE = "auto";
  public static final Source LATEST = new Source(ANY_ENGINE, null);
}
