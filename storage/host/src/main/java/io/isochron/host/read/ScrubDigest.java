package io.isochron.host.read;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.BatchCursor;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.StoredRow;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.bytes.Hash;
import io.isochron.engine.Copy;
import io.isochron.engine.Scan;
import io.isochron.host.cold.VersionDigest;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What a scrub compares: all of a copy's versions as a scan gives them, and some of their keys as
 * lookups give them, since those go through indexes that no scan reads.
 */
public record ScrubDigest(VersionDigest versions, long lookups) {
  private static final int SAMPLED_KEYS = 512;
  private static final Codec<ScrubDigest> CODEC =
      Codec.versioned(ScrubDigest.class).acrossClusters(Format.OLDEST_WRITTEN);

  /**
   * These are compared as they are, so they must not show whether the node has heard of an upgrade.
   */
  byte[] bytes() {
    return CODEC.encode(this);
  }

  /** What a node would answer for this copy, if the scan needs no cold history. */
  public static byte[] of(Copy copy, Scan scan, long salt) {
    try (BatchCursor versions = copy.scan(scan)) {
      return of(versions, salt, key -> copy.lookup(scan.last(), BytesVector.of(key)).getFirst())
          .bytes();
    }
  }

  /** The sample is the keys with the least salted hashes, so it does not depend on their order. */
  static ScrubDigest of(BatchCursor versions, long salt, Function<byte[], StoredRow> lookUp) {
    NavigableMap<Long, byte[]> sample = new TreeMap<>();
    VersionDigest scanned = VersionDigest.of(versions.map(batch -> sample(batch, salt, sample)));
    long found = 0;
    for (byte[] key : sample.values()) {
      StoredRow row = lookUp.apply(key);
      found = Hash.of(found, row.sysFrom(), Hash.of(row.values()));
    }
    return new ScrubDigest(scanned, found);
  }

  private static Batch sample(Batch batch, long salt, NavigableMap<Long, byte[]> sample) {
    BytesVector keys = batch.keys();
    long greatest = sample.size() < SAMPLED_KEYS ? Long.MAX_VALUE : sample.lastKey();
    for (int row = 0; row < keys.size(); row++) {
      long rank = Hash.of(keys.hash(row), salt, 0);
      if (rank <= greatest) {
        sample.put(rank, keys.get(row));
        if (sample.size() > SAMPLED_KEYS) {
          sample.pollLastEntry();
          greatest = sample.lastKey();
        }
      }
    }
    return batch;
  }
}
