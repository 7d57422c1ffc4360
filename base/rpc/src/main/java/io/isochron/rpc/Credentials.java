package io.isochron.rpc;

import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/**
 * What a node shows to the others.
 *
 * @param name goes in the clear, for logs and proxies; it grants nothing
 * @param secret shared by the whole cluster, and never sent
 * @param tls null if connections are not encrypted
 */
public record Credentials(String name, byte[] secret, @Nullable Tls tls) {
  /** How to encrypt the connections that this node accepts, and those that it makes. */
  public record Tls(SslContext server, SslContext client) {}
}
