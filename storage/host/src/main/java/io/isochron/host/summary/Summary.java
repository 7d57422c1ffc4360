package io.isochron.host.summary;

/** One view's partial result for one copy, over some deltas in which it stays the same. */
final class Summary {
  final long from;
  final byte[] bytes;

  /** About how many versions a scan would read to make it. */
  final long versions;

  /** The last delta at which it is known to hold. It only rises. */
  volatile long through;

  Summary(long from, long through, byte[] bytes, long versions) {
    this.from = from;
    this.through = through;
    this.bytes = bytes;
    this.versions = versions;
  }
}
