package io.isochron.catalog.state;

import java.util.List;

/**
 * What one table's receipts need in place of the versions that are being erased.
 *
 * @param spans every span of the table that a sealed tag had when this was worked out
 */
public record Withheld(List<OfSpan> spans) {
  public static final Withheld NONE = new Withheld(List.of());

  /** A span is known by its tag, its generation and its last delta. */
  public record OfSpan(String tag, int table, long through, List<Salts.Stub> stubs) {}
}
