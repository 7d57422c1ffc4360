package io.isochron.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.SqlState;
import io.isochron.rpc.Credentials;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The contents of the secrets that open a cluster's nodes, for a standby of it to keep.
 *
 * @param tls null if its connections are not encrypted
 */
public record ClusterKeys(byte[] secret, @Nullable Pem tls) {
  /** The cluster's authority, and a certificate that it has signed, with its key. */
  public record Pem(byte[] authority, byte[] certificate, byte[] key) {}

  public static ClusterKeys of(ConfigFile cluster) {
    Secrets secrets = cluster.secrets();
    boolean tls = cluster.read().tls();
    return new ClusterKeys(
        secrets.credentials("", tls).secret(),
        tls
            ? new Pem(
                read(secrets.authorityFile()),
                read(secrets.certificateFile()),
                read(secrets.keyFile()))
            : null);
  }

  private static byte[] read(Path file) {
    return TextFiles.read(file).getBytes(UTF_8);
  }

  /** For a network that only makes calls. */
  public Credentials credentials(String name) {
    if (tls == null) {
      return new Credentials(name, secret, null);
    }
    try {
      SslContext client =
          Secrets.client()
              .keyManager(
                  new ByteArrayInputStream(tls.certificate), new ByteArrayInputStream(tls.key))
              .trustManager(new ByteArrayInputStream(tls.authority))
              .build();
      return new Credentials(name, secret, new Credentials.Tls(client, client));
    } catch (SSLException | IllegalArgumentException e) {
      throw SqlState.BAD_CONFIGURATION.error(
          "cannot use the primary's certificates: " + e.getMessage(), e);
    }
  }
}
