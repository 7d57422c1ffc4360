package io.isochron.catalog.state;

import java.util.List;

/**
 * The files that hold every version of a table with {@code after < sys_to <= through}, except
 * perhaps those below its floor.
 *
 * @param files by shard, and within a shard in the order of their rows
 */
public record ColdRange(long after, long through, List<ColdFile> files) {
  public long bytes() {
    return files.stream().mapToLong(ColdFile::bytes).sum();
  }
}
