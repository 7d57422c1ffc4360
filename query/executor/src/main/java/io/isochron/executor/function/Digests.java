package io.isochron.executor.function;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The message digests that every JDK has. */
public final class Digests {
  private Digests() {}

  public static MessageDigest named(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
