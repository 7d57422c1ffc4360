package io.isochron.pgwire;

import io.isochron.core.disk.DescriptorLimit;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.PendingHandshakes;
import io.isochron.rpc.Transport;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Listens for PostgreSQL clients, on event loops that belong to someone else. */
public final class PgServer implements AutoCloseable {
  /** The most that a statement, or one set of parameters, may take. COPY data has no limit. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** Connections beyond the sessions: those that are logging in, or have come to cancel. */
  static final int MAX_LOGINS = DescriptorLimit.forStrangers(1024);

  /**
   * Where and how to listen.
   *
   * @param tls offered to clients, unless null
   * @param requireTls refuses clients that do not take it
   */
  public record Settings(
      InetSocketAddress address,
      @Nullable SslContext tls,
      boolean requireTls,
      int maxConnections,
      Duration loginTimeout) {}

  private final Channel listener;
  private final ChannelGroup connections;
  private final MemoryBudget memory;

  private PgServer(Channel listener, ChannelGroup connections, MemoryBudget memory) {
    this.memory = memory;
    this.listener = listener;
    this.connections = connections;
  }

  /** Returns once the port is open. */
  public static PgServer start(
      Settings settings, Backend backend, Scheduler scheduler, Seats seats) {
    EventLoopGroup loops = seats.ordinary();
    Roster roster = new Roster(settings.maxConnections());
    PendingHandshakes logins = new PendingHandshakes(MAX_LOGINS);
    PendingHandshakes arriving =
        new PendingHandshakes(Math.max(MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 8));
    MemoryBudget memory = new MemoryBudget(Runtime.getRuntime().maxMemory() / 8 * 3);
    ChannelGroup connections = new DefaultChannelGroup(loops.next(), true);
    ChannelFuture bound =
        Transport.server(loops)
            // A COPY shares its thread with other sessions, so it reads only a little in each turn.
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(64, 2048, 128 << 10).maxMessagesPerRead(1))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    connections.add(channel);
                    Frames frames = new Frames(arriving, memory.open());
                    Login login =
                        new Login(
                            settings,
                            backend,
                            roster,
                            seats,
                            scheduler.forRequests(),
                            frames,
                            logins);
                    channel.pipeline().addLast(frames, login);
                  }
                })
            .bind(settings.address())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw SqlState.BAD_CONFIGURATION.error(
          "cannot listen for clients on " + settings.address() + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return new PgServer(bound.channel(), connections, memory);
  }

  /** The memory that all its clients share. */
  public MemoryBudget memory() {
    return memory;
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /**
   * Stops listening, and waits at most {@code limit} while each connection is ended between two
   * transactions. For the first second they are left alone, since some have only just connected.
   */
  public void drain(Duration limit) {
    listener.close().awaitUninterruptibly();
    long deadline = System.nanoTime() + limit.toNanos();
    while (!connections.newCloseFuture().awaitUninterruptibly(1000)
        && System.nanoTime() - deadline < 0) {
      for (Channel channel : connections) {
        Conversation conversation = channel.pipeline().get(Conversation.class);
        if (conversation != null) {
          conversation.leaveAtRest();
        }
      }
    }
  }

  /** Stops listening and closes every connection. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
  }
}
