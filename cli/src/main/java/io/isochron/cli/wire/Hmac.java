package io.isochron.cli.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * HMAC-SHA-256 (RFC 2104) over the JDK's SHA-256. The JDK's own {@code Mac} first loads every
 * security provider, which takes longer than all the rest of a login.
 */
public final class Hmac {
  private static final int BLOCK_BYTES = 64;

  private final MessageDigest inner;
  private final MessageDigest outer;

  Hmac(byte[] key) {
    byte[] block =
        Arrays.copyOf(key.length > BLOCK_BYTES ? sha256().digest(key) : key, BLOCK_BYTES);
    inner = primed(block, 0x36);
    outer = primed(block, 0x5c);
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private static MessageDigest primed(byte[] block, int pad) {
    MessageDigest digest = sha256();
    for (byte each : block) {
      digest.update((byte) (each ^ pad));
    }
    return digest;
  }

  byte[] of(byte[] message) {
    try {
      return ((MessageDigest) outer.clone())
          .digest(((MessageDigest) inner.clone()).digest(message));
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the JDK's SHA-256 can be cloned", e);
    }
  }

  byte[] of(String message) {
    return of(message.getBytes(UTF_8));
  }

  /** PBKDF2 of the key, for one block: the function Hi of RFC 5802. */
  byte[] stretch(byte[] salt, int iterations) {
    byte[] last = of(ByteBuffer.allocate(salt.length + Integer.BYTES).put(salt).putInt(1).array());
    byte[] sum = last.clone();
    for (int round = 1; round < iterations; round++) {
      last = of(last);
      xor(sum, last);
    }
    return sum;
  }

  static void xor(byte[] into, byte[] other) {
    for (int i = 0; i < into.length; i++) {
      into[i] ^= other[i];
    }
  }
}
