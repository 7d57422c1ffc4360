package io.isochron.catalog.raft;

import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A log entry's term and index. Of two logs, the one that ends at the greater is more up to date.
 */
public record Position(long term, long index) implements Comparable<Position> {
  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

  static Position of(TermIndex entry) {
    return new Position(entry.getTerm(), entry.getIndex());
  }

  TermIndex toTermIndex() {
    return TermIndex.valueOf(term, index);
  }

  boolean isBefore(Position other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Position other) {
    return ORDER.compare(this, other);
  }
}
