package io.isochron.catalog.state;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Gives each version of a span a salt, from one secret. The two halves of a node's SHA-256 are its
 * children, and a version's place names a leaf. Replacing a node by its children, and so on down,
 * forgets one salt and no other. One thread at a time.
 */
public final class SaltTree {
  public static final int BYTES = 16;

  /** A path says in so many bits how many more name the rank. */
  private static final int LENGTH_BITS = 6;

  private static final int MOST_BLOCK_BITS = 7;

  private final NavigableMap<String, byte[]> nodes = new TreeMap<>();
  private final MessageDigest sha = Octets.sha256();
  private final long after;
  private final long through;
  private final Salts salts;

  public SaltTree(long after, long through, Salts salts) {
    this.after = after;
    this.through = through;
    this.salts = salts;
    salts.keys().forEach(key -> nodes.put(key.path(), key.secret().bytes()));
  }

  /** The salts of some ranks in a row. One that is forgotten is all zeros. */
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
    byte[] block = new byte[BYTES << bits];
    fill(path.substring(0, path.length() - bits), bits, block, 0);
    return new Block(((rank + 1) >> bits << bits) - 1, block);
  }

  private void fill(String path, int levels, byte[] block, int at) {
    Map.Entry<String, byte[]> above = nodes.floorEntry(path);
    if (above != null && path.startsWith(above.getKey())) {
      byte[] pair = Arrays.copyOf(above.getValue(), 2 * BYTES);
      int half = 0;
      for (int bit = above.getKey().length(); bit < path.length(); bit++) {
        split(pair, half, pair, 0);
        half = path.charAt(bit) == '0' ? 0 : BYTES;
      }
      System.arraycopy(pair, half, block, at, BYTES);
      for (int level = 0; level < levels; level++) {
        for (int node = (1 << level) - 1; node >= 0; node--) {
          split(block, at + node * BYTES, block, at + 2 * node * BYTES);
        }
      }
    } else if (levels > 0) {
      fill(path + '0', levels - 1, block, at);
      fill(path + '1', levels - 1, block, at + (BYTES << (levels - 1)));
    }
  }

  private void split(byte[] node, int from, byte[] children, int to) {
    sha.update(node, from, BYTES);
    try {
      sha.digest(children, to, 2 * BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Forgets the salts of some erased versions, and of all that ended up to a floor, among which
   * there may be more of the same rows. A floor past the span forgets everything.
   */
  public Salts forget(List<Salts.Stub> erased, long floor) {
    if (floor > through) {
      return Salts.NONE;
    }
    for (long next = 1, last = floor - after; next <= last; ) {
      int bits = Math.min(Long.numberOfTrailingZeros(next), bitsOf(last - next + 1) - 1);
      forget(binary(next >> bits, endedBits() - bits));
      next += 1L << bits;
    }
    Map<String, Salts.Stub> stubs = new LinkedHashMap<>();
    for (List<Salts.Stub> some : List.of(salts.stubs(), erased)) {
      some.stream()
          .filter(stub -> stub.ended() == 0 || stub.ended() > floor)
          .forEach(stub -> stubs.put(path(stub.ended(), stub.rank()), stub));
    }
    stubs.keySet().forEach(this::forget);
    return new Salts(
        floor > after ? floor : 0,
        nodes.entrySet().stream()
            .map(node -> new Salts.Key(node.getKey(), new Octets(node.getValue())))
            .toList(),
        List.copyOf(stubs.values()));
  }

  private void forget(String path) {
    String above = nodes.floorKey(path);
    if (above != null && path.startsWith(above)) {
      byte[] node = nodes.remove(above);
      for (int bit = above.length(); bit < path.length(); bit++) {
        byte[] pair = sha.digest(node);
        int taken = path.charAt(bit) - '0';
        nodes.put(path.substring(0, bit) + (1 - taken), half(pair, 1 - taken));
        node = half(pair, taken);
      }
    }
    nodes.subMap(path, path + '2').clear();
  }

  private static byte[] half(byte[] pair, int which) {
    return Arrays.copyOfRange(pair, which * BYTES, (which + 1) * BYTES);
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
