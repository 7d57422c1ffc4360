package io.isochron.engine.rows;

import org.jspecify.annotations.Nullable;

/**
 * How a run is cut up.
 *
 * @param pageBytes a page ends with the row that takes it to this size
 * @param filterBits for each key. Twelve let one absent key in a hundred through, and six one in
 *     fourteen. With none no whole key is filtered.
 * @param firstWidth of the key's first column, which then gets a filter too; null if the key has no
 *     other, or if it is not known
 */
public record Paging(int pageBytes, int filterBits, @Nullable Integer firstWidth) {
  public Paging(int pageBytes, int filterBits) {
    this(pageBytes, filterBits, null);
  }

  Paging withFirstWidth(int width) {
    return new Paging(pageBytes, filterBits, width);
  }
}
