package io.isochron.rpc;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.SqlState;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * How two nodes show each other that they know the cluster's secret, without sending it. The caller
 * goes first, so a stranger who calls gets nothing but a random number.
 */
final class Handshake {
  private static final String PROTOCOL = "isochron-rpc";

  /** Every release since this format lays a handshake out in the same way. */
  private static final int LAYOUT = 3;

  private static final String HMAC = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  record Hello(String caller, Lane lane, @Nullable UUID cluster, byte[] nonce) {
    private static final Codec<Hello> CODEC = Codec.of(Hello.class).inFormat(LAYOUT);

    Frame toFrame(int written) {
      Frame frame = new Frame(Frame.Kind.HELLO);
      frame.bytes().writeString(PROTOCOL);
      frame.bytes().writeUnsigned(written);
      frame.bytes().writeUnsigned(Format.CURRENT);
      return frame.finish(CODEC, this);
    }

    static Hello read(ByteSource in) {
      if (!in.readString().equals(PROTOCOL)) {
        throw SqlState.PROTOCOL_VIOLATION.error("the caller is not an Isochron node");
      }
      long oldest = in.readUnsigned();
      long newest = oldest < LAYOUT ? oldest : in.readUnsigned();
      if (oldest > Format.CURRENT || newest < Format.written()) {
        throw SqlState.NOT_SUPPORTED.error(
            "the caller speaks versions %d to %d of the protocol between nodes, and the called node %d to %d; run the cluster's release on both"
                .formatted(oldest, newest, Format.written(), Format.CURRENT));
      }
      return CODEC.read(in);
    }
  }

  record Welcome(@Nullable UUID cluster, byte[] proof) {
    static final Codec<Welcome> CODEC = Codec.of(Welcome.class).inFormat(LAYOUT);
  }

  static final Codec<byte[]> BYTES = Codec.of(byte[].class);
  static final Codec<String> REASON = Codec.of(String.class);

  private final byte[] secret;
  private final Hello hello;
  private final byte[] challenge;

  Handshake(byte[] secret, Hello hello, byte[] challenge) {
    this.secret = secret;
    this.hello = hello;
    this.challenge = challenge;
  }

  static byte[] nonce() {
    byte[] nonce = new byte[32];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  Hello hello() {
    return hello;
  }

  byte[] callerProof() {
    return sign("caller");
  }

  Welcome welcome(@Nullable UUID cluster) {
    return new Welcome(cluster, sign("welcome to " + cluster));
  }

  void checkCaller(byte[] proof) {
    check(callerProof(), proof);
  }

  void checkWelcome(Welcome welcome) {
    check(welcome(welcome.cluster()).proof(), welcome.proof());
  }

  /** Refuses a node of another cluster. One that has not yet learned its cluster's id passes. */
  static void checkCluster(@Nullable UUID ours, @Nullable UUID theirs) {
    if (ours != null && theirs != null && !ours.equals(theirs)) {
      throw SqlState.INVALID_AUTHORIZATION.error(
          "the nodes belong to different clusters, %s and %s; check their data folders"
              .formatted(ours, theirs));
    }
  }

  private static void check(byte[] expected, byte[] proof) {
    if (!MessageDigest.isEqual(expected, proof)) {
      throw SqlState.INVALID_AUTHORIZATION.error("the nodes do not have the same cluster secret");
    }
  }

  private byte[] sign(String purpose) {
    ByteSink transcript = new ByteSink();
    transcript.writeString(purpose);
    Hello.CODEC.write(hello, transcript);
    transcript.writeSized(challenge);
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(secret, HMAC));
      return mac.doFinal(transcript.toArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }
}
