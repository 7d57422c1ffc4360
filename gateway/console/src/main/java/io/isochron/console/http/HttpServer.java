package io.isochron.console.http;

import io.isochron.core.disk.DescriptorLimit;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.PendingHandshakes;
import io.isochron.rpc.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Listens on an event loop of its own, so that no handshake or large page holds up a lookup. */
public final class HttpServer implements AutoCloseable {
  /** One more, and the oldest is closed. */
  static final int MAX_CONNECTIONS = DescriptorLimit.forStrangers(256);

  private static final int MAX_BODY_BYTES = 8192;
  private static final int IDLE_SECONDS = 120;

  private final EventLoopGroup loop;
  private final Channel listener;

  private HttpServer(EventLoopGroup loop, Channel listener) {
    this.loop = loop;
    this.listener = listener;
  }

  /**
   * Returns once the port is open.
   *
   * @param tls required of every client, unless null
   * @param site may block, and may refuse with an {@link IsochronException}
   */
  public static HttpServer start(
      InetSocketAddress address,
      @Nullable SslContext tls,
      Scheduler scheduler,
      Function<Request, Response> site) {
    EventLoopGroup loop = Transport.loops("http", 1);
    PendingHandshakes connections = new PendingHandshakes(MAX_CONNECTIONS);
    Semaphore turns = new Semaphore(MAX_CONNECTIONS);
    ChannelFuture bound =
        Transport.server(loop)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    PendingHandshakes.Place place =
                        connections.enter(
                            1,
                            () -> {
                              var _ = channel.close();
                            });
                    var _ = channel.closeFuture().addListener(_ -> place.leave());
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new ReadTimeoutHandler(IDLE_SECONDS),
                            new HttpServerCodec(),
                            new HttpServerKeepAliveHandler(),
                            new HttpObjectAggregator(MAX_BODY_BYTES, true),
                            new Exchange(scheduler, turns, site));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    HttpServer server = new HttpServer(loop, bound.channel());
    if (!bound.isSuccess()) {
      server.close();
      throw SqlState.BAD_CONFIGURATION.error(
          "cannot listen for HTTP on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return server;
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
