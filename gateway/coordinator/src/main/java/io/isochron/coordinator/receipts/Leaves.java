package io.isochron.coordinator.receipts;

import io.isochron.catalog.state.Octets;
import java.security.MessageDigest;

/** The digest of some versions' leaves, in the order of their keys. */
final class Leaves {
  static final int LEAF_BYTES = 32;
  static final Octets NONE = Octets.digestOf(new byte[0]);

  private final MessageDigest sha = Octets.sha256();
  private long count;

  void add(byte[] leaf) {
    sha.update(leaf, 0, LEAF_BYTES);
    count++;
  }

  Octets finish() {
    return new Octets(sha.digest());
  }

  long count() {
    return count;
  }
}
