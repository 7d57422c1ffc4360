package io.isochron.rpc;

import io.isochron.core.run.Cores;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;

/** Sockets and event loops that fit each other: epoll where there is one, and NIO elsewhere. */
public final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();

  private Transport() {}

  /** Event loops on daemon threads. */
  public static EventLoopGroup loops(String name, int threads) {
    return loops(name, threads, DefaultSelectStrategyFactory.INSTANCE);
  }

  /** The same. {@code waiting} is asked once for each loop, in their order. */
  static EventLoopGroup loops(String name, int threads, SelectStrategyFactory waiting) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true),
        EPOLL
            ? EpollIoHandler.newFactory(0, waiting)
            : NioIoHandler.newFactory(SelectorProvider.provider(), waiting));
  }

  /** The same, started now and placed for a duty. */
  static EventLoopGroup loops(String name, int threads, Cores cores, Cores.Duty duty) {
    EventLoopGroup loops = loops(name, threads);
    loops.forEach(loop -> loop.execute(() -> cores.place(duty)));
    return loops;
  }

  /** Whether nothing waits to be written to a socket. Only its own loop may ask. */
  public static boolean hasSentAll(Channel channel) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent != null && unsent.totalPendingWriteBytes() == 0;
  }

  /**
   * Moves a socket that has nothing left to send to another loop, and then runs an action there.
   * Nothing may use the socket meanwhile.
   */
  public static void move(Channel channel, EventLoop to, Runnable then) {
    channel
        .deregister()
        .addListener(
            _ -> {
              if (channel.isOpen()) {
                to.register(channel).addListener(_ -> then.run());
              } else {
                then.run();
              }
            });
  }

  /** A server on these loops, which still needs its child handler. */
  public static ServerBootstrap server(EventLoopGroup loops) {
    return new ServerBootstrap()
        .group(loops)
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true);
  }

  static Bootstrap client(EventLoop loop) {
    return new Bootstrap()
        .group(loop)
        .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .option(ChannelOption.TCP_NODELAY, true);
  }
}
