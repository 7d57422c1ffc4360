package io.isochron.engine;

/** One shard of one table. */
public record CopyId(int table, int shard) implements Comparable<CopyId> {
  @Override
  public int compareTo(CopyId other) {
    return table != other.table ? Integer.compare(table, other.table) : shard - other.shard;
  }

  @Override
  public String toString() {
    return table + "-" + shard;
  }
}
