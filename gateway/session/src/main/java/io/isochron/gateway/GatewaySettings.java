package io.isochron.gateway;

import io.isochron.core.disk.DescriptorLimit;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway meets its clients.
 *
 * @param tls offered to clients, unless null
 * @param requireTls refuses the clients that do not take it
 * @param password that of the administrator
 * @param writeBufferBytes the memory that all writes together may use for rows on their way out
 * @param queryMemoryBytes the memory that one statement may hold
 */
public record GatewaySettings(
    InetSocketAddress address,
    @Nullable SslContext tls,
    boolean requireTls,
    String password,
    String database,
    int maxConnections,
    long writeBufferBytes,
    long queryMemoryBytes) {
  private static final int DEFAULT_MAX_CONNECTIONS = DescriptorLimit.sixteenths(10, 5000);

  /** Settings with the limits that suit this process's heap. With TLS, all clients must use it. */
  public static GatewaySettings of(
      InetSocketAddress address, @Nullable SslContext tls, String password, String database) {
    long heap = Runtime.getRuntime().maxMemory();
    return new GatewaySettings(
        address, tls, tls != null, password, database, DEFAULT_MAX_CONNECTIONS, heap / 4, heap / 8);
  }

  @Override
  public String toString() {
    return "GatewaySettings[" + address + "]";
  }
}
