package io.isochron.catalog.state;

/**
 * Sums up a set of staged chunks. The sum does not depend on their order, so the streams of a write
 * add up to one manifest for each shard, which a node can check against the chunks that it holds.
 */
public record Manifest(long chunks, long rows, long bytes, long digest) {
  public static final Manifest EMPTY = new Manifest(0, 0, 0, 0);

  public Manifest plus(Manifest other) {
    return new Manifest(
        chunks + other.chunks, rows + other.rows, bytes + other.bytes, digest + other.digest);
  }
}
