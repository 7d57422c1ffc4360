package io.isochron.client.wire;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Readies a new JVM for TLS. Its first handshake would take these steps one after another, while
 * the other handshakes wait. No key that is made here is used for anything.
 */
final class TlsWarmUp {
  /** Enough calls for the JVM to compile the cipher to the processor's own instructions. */
  private static final int RECORDS = 200;

  private static final int TAG_BITS = 128;
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private interface Step {
    void take() throws GeneralSecurityException;
  }

  private TlsWarmUp() {}

  /** Does not wait, and does nothing after the first call. */
  static void start() {
    if (STARTED.getAndSet(true)) {
      return;
    }
    for (Step step : List.<Step>of(TlsWarmUp::fillCurveTable, TlsWarmUp::agree, TlsWarmUp::seal)) {
      Thread.ofPlatform().daemon().start(() -> take(step));
    }
  }

  private static void take(Step step) {
    try {
      step.take();
    } catch (GeneralSecurityException e) {
      // The operator has taken the algorithm out of this JDK, so no handshake will need it.
    }
  }

  /** The first use of P-256 works out a thousand multiples of its generator. */
  private static void fillCurveTable() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    var _ = generator.generateKeyPair();
  }

  private static void agree() throws GeneralSecurityException {
    KeyPair pair = KeyPairGenerator.getInstance("X25519").generateKeyPair();
    KeyAgreement agreement = KeyAgreement.getInstance("XDH");
    agreement.init(pair.getPrivate());
    agreement.doPhase(
        KeyFactory.getInstance("XDH")
            .generatePublic(new X509EncodedKeySpec(pair.getPublic().getEncoded())),
        true);
  }

  /** In place, with a header, and ending inside a block, as TLS does it. */
  private static void seal() throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    SecretKeySpec key = new SecretKeySpec(new byte[32], "AES");
    ByteBuffer nonce = ByteBuffer.allocate(12);
    ByteBuffer record = ByteBuffer.allocate(1024);
    for (int i = 0; i < RECORDS; i++) {
      cipher.init(
          Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(TAG_BITS, nonce.putInt(0, i).array()));
      cipher.updateAAD(new byte[5]);
      cipher.doFinal(record.clear().duplicate().limit(1 + i * 4), record);
    }
  }
}
