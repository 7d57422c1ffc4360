package io.isochron.client.wire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PgTypes;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.Security;
import java.util.List;
import javax.crypto.Cipher;

/**
 * Readies a new JVM for its first login. The JDK would take these steps one after another, and
 * together they take longer than all else that a load does before its first row.
 */
public final class LoginWarmUp {
  private static final String PROVIDER = "security.provider.";
  private static final String HMAC_PROVIDER = "SunJCE";

  private LoginWarmUp() {}

  /** Does not wait. It reorders the JVM's security providers, so only a main method may call it. */
  public static void start() {
    // Before any thread starts: the JDK reads the list once, and midway it lacks a provider.
    preferHmacProvider();
    Thread.ofPlatform().daemon().start(LoginWarmUp::loadScram);
    Thread.ofPlatform().daemon().start(() -> PgTypes.oid(DataType.TEXT));
    // The first search for a service opens every jar.
    Thread.ofPlatform().daemon().start(() -> new InetSocketAddress("localhost", 0).isUnresolved());
  }

  private static void loadScram() {
    Thread.ofPlatform().daemon().start(LoginWarmUp::readPolicy);
    Thread.ofPlatform().daemon().start(LoginWarmUp::compileSha256);
    ScramFunctions.saltedPassword(
        ScramMechanism.SCRAM_SHA_256,
        StringPreparation.POSTGRESQL_PREPARATION,
        new char[] {'x'},
        new byte[1],
        256);
  }

  /**
   * A search for HMAC loads every provider ahead of the one that has it, such as all the curves.
   */
  private static void preferHmacProvider() {
    List<String> usual = List.of("SUN", "SunRsaSign", "SunEC", "SunJSSE", HMAC_PROVIDER);
    for (int i = 0; i < usual.size(); i++) {
      if (!usual.get(i).equals(Security.getProperty(PROVIDER + (i + 1)))) {
        return; // An order that the operator has chosen stays.
      }
    }
    Security.setProperty(PROVIDER + 2, HMAC_PROVIDER);
    for (int i = 1; i < usual.size() - 1; i++) {
      Security.setProperty(PROVIDER + (i + 2), usual.get(i));
    }
  }

  private static void readPolicy() {
    try {
      var _ = Cipher.getMaxAllowedKeyLength("AES");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has AES", e);
    }
  }

  private static void compileSha256() {
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      byte[] block = new byte[64];
      for (int round = 0; round < 1024; round++) {
        var _ = sha256.digest(block);
      }
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
