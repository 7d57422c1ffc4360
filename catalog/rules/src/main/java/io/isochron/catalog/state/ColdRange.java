package io.isochron.catalog.state;

import io.isochron.core.bytes.Since;
import java.util.List;

/**
 * The files that hold every version of a table with {@code after < sys_to <= through}, except
 * perhaps those below what it keeps.
 *
 * @param files by shard, and within a shard in the order of their rows
 * @param unwitnessed whether the copies that should have compared the files with their own versions
 *     were away, and must each do so before they drop those
 */
public record ColdRange(
    long after, long through, List<ColdFile> files, @Since(2) boolean unwitnessed) {
  public ColdRange(long after, long through, List<ColdFile> files) {
    this(after, through, files, false);
  }

  public ColdRange withFiles(List<ColdFile> others) {
    return new ColdRange(after, through, others, unwitnessed);
  }

  public List<ColdFile> filesOf(int shard) {
    return files.stream().filter(file -> file.shard() == shard).toList();
  }

  public long bytes() {
    return files.stream().mapToLong(ColdFile::bytes).sum();
  }
}
