package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sums up a set of staged chunks. The sum does not depend on their order, so the streams of a write
 * add up to one manifest for each shard, which a node can check against the chunks that it holds.
 *
 * @param discarded the streams that were rolled back after they had sent chunks. A node may hold
 *     any of those chunks, and they are no part of the sum or of the write.
 */
public record Manifest(
    long chunks, long rows, long bytes, long digest, @Since(3) List<StreamRange> discarded) {
  public static final Manifest EMPTY = new Manifest(0, 0, 0, 0);

  /** The streams with ids from one to another, both included. */
  public record StreamRange(long first, long last) {}

  public Manifest(long chunks, long rows, long bytes, long digest) {
    this(chunks, rows, bytes, digest, List.of());
  }

  /** No chunks, and the news that some streams are discarded. */
  public static Manifest discarding(List<StreamRange> streams) {
    return new Manifest(0, 0, 0, 0, List.copyOf(streams));
  }

  public Manifest plus(Manifest other) {
    return new Manifest(
        chunks + other.chunks,
        rows + other.rows,
        bytes + other.bytes,
        digest + other.digest,
        other.discarded.isEmpty() ? discarded : union(discarded, other.discarded));
  }

  /** What takes these chunks out of a sum again. */
  public Manifest negated() {
    return new Manifest(-chunks, -rows, -bytes, -digest, discarded);
  }

  /** Whether both sum up the same chunks, whatever they discard. */
  public boolean hasSumOf(Manifest other) {
    return chunks == other.chunks
        && rows == other.rows
        && bytes == other.bytes
        && digest == other.digest;
  }

  public boolean discards(long stream) {
    for (StreamRange range : discarded) {
      if (range.first <= stream && stream <= range.last) {
        return true;
      }
    }
    return false;
  }

  private static List<StreamRange> union(List<StreamRange> some, List<StreamRange> others) {
    return Stream.concat(some.stream(), others.stream())
        .distinct()
        .sorted(Comparator.comparingLong(StreamRange::first).thenComparingLong(StreamRange::last))
        .toList();
  }
}
