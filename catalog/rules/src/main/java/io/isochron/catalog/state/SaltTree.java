package io.isochron.catalog.state;

import io.isochron.core.bytes.Bytes;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gives each version of a span a salt, from one secret. The two halves of a node's SHA-256 are its
 * children, and a version's place names a leaf. One thread at a time.
 */
public final class SaltTree {
  public static final int BYTES = 16;

  /** A path says in so many bits how many more name the rank. */
  private static final int LENGTH_BITS = 6;

  private static final int MOST_BLOCK_BITS = 7;

  private final MessageDigest sha = Octets.sha256();
  private final long after;
  private final long through;
  private final byte[] root;

  public SaltTree(long after, long through, Salts salts) {
    this.after = after;
    this.through = through;
    root =
        Arrays.copyOf(
            salts.keys().isEmpty() ? Bytes.EMPTY : salts.keys().getFirst().secret().bytes(), BYTES);
  }

  /** The salts of some ranks in a row. */
  public record Block(long first, byte[] salts) {
    public boolean has(long rank) {
      return rank >= first && rank - first < salts.length / BYTES;
    }

    public int offsetOf(long rank) {
      return (int) (rank - first) * BYTES;
    }
  }

  /** Among the versions that a delta ended, or with 0 those that none did. */
  public Block blockWith(long ended, long rank) {
    String path = path(ended, rank);
    int bits = Math.min(MOST_BLOCK_BITS, bitsOf(rank + 1) - 1);
    byte[] block = Arrays.copyOf(node(path.substring(0, path.length() - bits)), BYTES << bits);
    for (int level = 0; level < bits; level++) {
      for (int node = (1 << level) - 1; node >= 0; node--) {
        split(block, node * BYTES, block, 2 * node * BYTES);
      }
    }
    return new Block(((rank + 1) >> bits << bits) - 1, block);
  }

  private byte[] node(String path) {
    byte[] pair = Arrays.copyOf(root, 2 * BYTES);
    int half = 0;
    for (int bit = 0; bit < path.length(); bit++) {
      split(pair, half, pair, 0);
      half = path.charAt(bit) == '0' ? 0 : BYTES;
    }
    return Arrays.copyOfRange(pair, half, half + BYTES);
  }

  private void split(byte[] node, int from, byte[] children, int to) {
    sha.update(node, from, BYTES);
    try {
      sha.digest(children, to, 2 * BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The nodes from which all salts follow but those of the versions that ended up to a floor. */
  public List<Salts.Key> keysAfter(long floor) {
    List<String> paths = new ArrayList<>(List.of(floor > after ? binary(0, endedBits()) : ""));
    for (long next = floor - after + 1; next > 1 && next <= through - after; ) {
      int bits = Long.numberOfTrailingZeros(next);
      paths.add(binary(next >> bits, endedBits() - bits));
      next += 1L << bits;
    }
    return paths.stream().map(path -> new Salts.Key(path, new Octets(node(path)))).toList();
  }

  private String path(long ended, long rank) {
    int bits = bitsOf(rank + 1) - 1;
    return binary(ended == 0 ? 0 : ended - after, endedBits())
        + binary(bits, LENGTH_BITS)
        + binary(rank + 1, bits);
  }

  private int endedBits() {
    return bitsOf(through - after);
  }

  private static int bitsOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  /** The lowest bits of a number, the highest of them first. */
  private static String binary(long number, int bits) {
    char[] digits = new char[bits];
    for (int i = 0; i < bits; i++) {
      digits[i] = (number >> (bits - 1 - i) & 1) == 0 ? '0' : '1';
    }
    return new String(digits);
  }
}
