package io.isochron.nodeapi;

import io.isochron.catalog.state.Manifest;
import io.isochron.core.bytes.Hash;
import io.isochron.engine.CopyId;

/**
 * The unit of staging: some changes to one shard, in key order, with no key twice. Every node that
 * stages a chunk holds the same bytes.
 *
 * @param changes how many changes went into it, before repeated keys were dropped
 * @param unpackedBytes the memory that it takes once unpacked
 * @param packed a {@code PackedBatch} of changes
 */
public record StagedChunk(
    CopyId shard, Place place, int changes, int unpackedBytes, byte[] packed) {

  /**
   * A chunk's place among those of its write and shard. Of two changes to a key, the later wins.
   */
  public record Place(long stream, int sequence) implements Comparable<Place> {
    /** Numbers from here to twice this are for a statement's superseded changes. */
    public static final int FIRST_SUPERSEDED = 1 << 28;

    /** Whether its chunk serves only to count late upserts, and never takes effect. */
    public boolean isSuperseded() {
      return sequence >= FIRST_SUPERSEDED && sequence < 2 * FIRST_SUPERSEDED;
    }

    @Override
    public int compareTo(Place other) {
      return stream != other.stream
          ? Long.compare(stream, other.stream)
          : Integer.compare(sequence, other.sequence);
    }
  }

  /** The same rows, as ones that add nothing to their write's count. */
  public StagedChunk uncounted() {
    return new StagedChunk(shard, place, 0, unpackedBytes, packed);
  }

  /** This chunk's share of its shard's manifest. Reads every byte. */
  public Manifest manifest() {
    return new Manifest(
        1, changes, packed.length, Hash.of(place.stream, place.sequence, Hash.ofBulk(packed)));
  }
}
