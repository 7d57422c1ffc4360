package io.isochron.catalog.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a sealed tag keeps, so that its receipt can be worked out again from the rows. Only the
 * receipt is to be trusted, and only if it was kept elsewhere. See {@code
 * docs/formats/receipts.md}.
 *
 * @param readAt the latest delta when its rows began to be read
 * @param parts one for each of the tag's tables
 */
public record TagSeal(Octets receipt, long readAt, List<Part> parts) {
  /**
   * One table's history since it was last sealed.
   *
   * @param table the generation at the tag's delta
   * @param previous the sealed tag whose last span of this table comes before these, if any
   * @param spans oldest first; none if the table has not changed since
   */
  public record Part(int table, @Nullable String previous, List<Span> spans) {}

  /**
   * Some deltas over which a table has the same columns and generation.
   *
   * @param marks the chain's value after deltas that changed rows, oldest first, with the last
   * @param thinned whether some such deltas have no mark
   * @param rows the digest of the rows at {@code through}
   */
  public record Span(
      int table,
      long after,
      long through,
      List<Mark> marks,
      boolean thinned,
      Octets rows,
      Salts salts) {
    public Span with(Salts changed) {
      return new Span(table, after, through, marks, thinned, rows, changed);
    }

    /**
     * The oldest delta that can still be checked with all that follows it in this span, or null if
     * not even its last can.
     */
    public @Nullable Long reach(Table generation) {
      long floor = generation.floor() <= generation.createdAt() ? 0 : generation.floor();
      long first = Math.max(after, floor);
      if (salts.keys().isEmpty() || first > through && !generation.history().isReadable(through)) {
        return null;
      }
      return Math.min(first, through);
    }
  }

  /**
   * A link of a span's chain.
   *
   * @param changes how many versions the span's deltas have written or ended up to here
   */
  public record Mark(long delta, long changes, Octets digest) {}

  public List<Span> spans() {
    return parts.stream().flatMap(part -> part.spans().stream()).toList();
  }

  /** Those of each span, in order. */
  public List<Salts> salts() {
    return spans().stream().map(Span::salts).toList();
  }

  public TagSeal withSalts(List<Salts> all) {
    Iterator<Salts> next = all.iterator();
    List<Part> changed = new ArrayList<>();
    for (Part part : parts) {
      List<Span> spans = part.spans.stream().map(span -> span.with(next.next())).toList();
      changed.add(new Part(part.table, part.previous, spans));
    }
    return new TagSeal(receipt, readAt, List.copyOf(changed));
  }
}
