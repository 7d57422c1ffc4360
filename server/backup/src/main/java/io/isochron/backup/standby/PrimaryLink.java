package io.isochron.backup.standby;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.NamedConsumer;
import io.isochron.config.ClusterKeys;
import io.isochron.config.ConfigFile;
import io.isochron.config.Secrets;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * How a standby reaches its primary. Its catalog keeps this, encrypted under its own secret, so
 * every gateway has it and no backup shows it.
 *
 * @param members the addresses of the primary's catalog members
 * @param consumer the name under which the primary knows how far this standby is
 */
record PrimaryLink(List<String> members, ClusterKeys keys, String consumer) {
  private static final Codec<PrimaryLink> CODEC = Codec.versioned(PrimaryLink.class);
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final int KEY_BYTES = 32;

  /** The consumer's name follows from the standby's secret, so a second try finds the first's. */
  static PrimaryLink between(ConfigFile primary, ConfigFile standby) {
    return new PrimaryLink(
        primary.read().catalogAddresses(),
        ClusterKeys.of(primary),
        NamedConsumer.STANDBY_PREFIX
            + HexFormat.of().formatHex(derive(standby.secrets(), "consumer", 4)));
  }

  PrimaryLink withMembers(List<String> now) {
    return new PrimaryLink(now, keys, consumer);
  }

  byte[] encrypt(Secrets own) {
    byte[] nonce = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(nonce);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(nonce);
    out.writeBytes(crypt(Cipher.ENCRYPT_MODE, own, nonce, CODEC.encode(this)));
    return out.toByteArray();
  }

  static PrimaryLink decrypt(byte[] stored, Secrets own) {
    byte[] nonce = Arrays.copyOf(stored, NONCE_BYTES);
    byte[] text = Arrays.copyOfRange(stored, NONCE_BYTES, stored.length);
    return CODEC.decode(crypt(Cipher.DECRYPT_MODE, own, nonce, text));
  }

  private static byte[] crypt(int mode, Secrets own, byte[] nonce, byte[] text) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          new SecretKeySpec(derive(own, "link", KEY_BYTES), "AES"),
          new GCMParameterSpec(TAG_BITS, nonce));
      return cipher.doFinal(text);
    } catch (GeneralSecurityException e) {
      throw SqlState.BAD_CONFIGURATION.error(
          "this cluster's secret has changed since it was linked to its primary; run `isochron standby` again",
          e);
    }
  }

  private static byte[] derive(Secrets own, String purpose, int bytes) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(
              HKDFParameterSpec.ofExtract()
                  .addIKM(own.credentials("", false).secret())
                  .thenExpand(purpose.getBytes(UTF_8), bytes));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HKDF", e);
    }
  }
}
