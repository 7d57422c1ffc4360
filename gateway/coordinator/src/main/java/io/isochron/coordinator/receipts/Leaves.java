package io.isochron.coordinator.receipts;

import io.isochron.catalog.state.Octets;
import io.isochron.catalog.state.Salts;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The digest of some versions' leaves, in the order of their keys. */
final class Leaves {
  static final int LEAF_BYTES = 32;
  static final Octets NONE = Octets.digestOf(new byte[0]);

  /** By rank. */
  private Map<Long, Salts.Stub> stubs = Map.of();

  private final MessageDigest sha = Octets.sha256();
  private long count;

  void expect(long rank, Salts.Stub stub) {
    stubs = stubs.isEmpty() ? new HashMap<>() : stubs;
    stubs.put(rank, stub);
  }

  /** The rank of the next version that is still there. Those that are gone before it are added. */
  long nextRank() {
    for (Salts.Stub stub = stub(); stub != null && stub.remainder() == null; stub = stub()) {
      add(stub.leaf().bytes());
    }
    return count;
  }

  /** Of the next version, if that has been erased. */
  Salts.@Nullable Stub stub() {
    return stubs.isEmpty() ? null : stubs.get(count);
  }

  /** With null it only counts a version, and the digest is then of no use. */
  void add(byte @Nullable [] leaf) {
    if (leaf != null) {
      sha.update(leaf, 0, LEAF_BYTES);
    }
    count++;
  }

  Octets finish() {
    var _ = nextRank();
    return new Octets(sha.digest());
  }

  long count() {
    return count;
  }
}
