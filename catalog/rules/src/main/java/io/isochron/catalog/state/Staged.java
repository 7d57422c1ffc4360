package io.isochron.catalog.state;

import java.util.List;

/** What a stream, or a whole write, staged for one shard. */
public record Staged(int table, int shard, Manifest manifest) {
  /** Without the shards whose chunks were all discarded, which the write does not change. */
  public static List<Staged> withChunks(List<Staged> all) {
    return all.stream().filter(it -> it.manifest.chunks() > 0).toList();
  }
}
