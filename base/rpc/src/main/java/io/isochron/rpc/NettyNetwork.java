package io.isochron.rpc;

import io.isochron.core.bytes.Format;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Cores;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The real network. Each lane has its own connections to a peer, and its own threads. {@code
 * docs/formats/rpc.md} describes the bytes.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final int BULK_CONNECTIONS = 4;

  /** The links to one address. They connect when first used. */
  private record Peer(
      Link control, Link log, List<Link> lookup, List<Link> bulk, AtomicInteger bulkTurn) {}

  /** Netty would only log what a task throws. */
  private record Turns(EventLoop loop, Consumer<Throwable> halt) implements Loop {
    @Override
    public void after(Duration delay, Runnable action) {
      if (loop.isShuttingDown()) {
        return;
      }
      Runnable guarded =
          () -> {
            try {
              action.run();
            } catch (RuntimeException | Error e) {
              halt.accept(e);
            }
          };
      if (delay.isZero()) {
        loop.execute(guarded);
      } else {
        var _ = loop.schedule(guarded, delay.toNanos(), TimeUnit.NANOSECONDS);
      }
    }
  }

  private final Endpoint endpoint;
  private final LookupLoops loops;
  private final EventLoopGroup bulkLoops;
  private final EventLoopGroup controlLoop;
  private final EventLoopGroup logLoop;
  private final List<EventLoop> eachLoop;
  private final List<Loop> turns = new ArrayList<>();
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();

  /** For a program that shares its cores with no lookups. */
  public NettyNetwork(
      Credentials credentials, int threads, int bulkThreads, Consumer<Throwable> halt) {
    this(credentials, threads, bulkThreads, Cores.UNMANAGED, halt);
  }

  /**
   * A network that can call at once, and be called after {@link #listen}.
   *
   * @param threads how many event loops serve lookups
   * @param bulkThreads how many move rows
   * @param halt stops the node
   */
  public NettyNetwork(
      Credentials credentials,
      int threads,
      int bulkThreads,
      Cores cores,
      Consumer<Throwable> halt) {
    endpoint = new Endpoint(credentials, halt);
    loops = new LookupLoops(threads, cores);
    controlLoop = Transport.loops("control", 1, cores, Cores.Duty.CONTROL);
    logLoop = Transport.loops("log", 1, cores, Cores.Duty.CONTROL);
    bulkLoops = Transport.loops("bulk", bulkThreads, cores, Cores.Duty.TRANSFER);
    eachLoop = loops.all();
    eachLoop.forEach(loop -> turns.add(new Turns(loop, halt)));
  }

  /** Accepts connections, and returns the port, which is any free one if 0 was asked for. */
  public int listen(Address address) {
    ChannelFuture bound =
        Transport.server(controlLoop)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Credentials.Tls tls = endpoint.credentials.tls();
                    if (tls != null) {
                      channel.pipeline().addLast(tls.server().newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(new Inbound(channel, endpoint, loops, bulkLoops, logLoop));
                  }
                })
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw SqlState.BAD_CONFIGURATION.error(
          "cannot listen on %s (%s); free that port or choose another"
              .formatted(address, bound.cause().getMessage()),
          bound.cause());
    }
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** From now on, refuses the nodes of any other cluster, even if they know the secret. */
  public void belongTo(UUID cluster) {
    endpoint.cluster = cluster;
  }

  /**
   * From now on, refuses the calls that are made within any other era. Gives this network as it
   * makes its own within that one.
   *
   * @param era positive, and the same for nodes that mean the same by a delta's number
   */
  public Network enter(long era) {
    endpoint.era = era;
    return new Network() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          String address, Method<Q, R> method, Q request, Duration timeout) {
        return NettyNetwork.this.call(era, address, method, request, timeout);
      }

      @Override
      public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        NettyNetwork.this.serve(method, handler);
      }

      @Override
      public @Nullable Loop currentLoop() {
        return NettyNetwork.this.currentLoop();
      }

      @Override
      public boolean hasLookupFor(String address) {
        return NettyNetwork.this.hasLookupFor(address);
      }
    };
  }

  /** A lookup made on one of these is sent, and its reply delivered, on that same loop. */
  public LookupLoops lookupLoops() {
    return loops;
  }

  /** Says, before any call, that the peers' version is not that of this process's own cluster. */
  public void callAnotherCluster() {
    endpoint.callsAnotherCluster = true;
  }

  /**
   * For a link of any speed: no call is late while a reply, its own or an earlier one, is arriving.
   */
  public void awaitArrivingReplies() {
    endpoint.awaitsArrivingReplies = true;
  }

  /** The loops that move rows. {@link Transport#server} puts other sockets on them. */
  public EventLoopGroup bulkLoops() {
    return bulkLoops;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return call(Endpoint.NO_ERA, address, method, request, timeout);
  }

  private <Q, R> CompletableFuture<R> call(
      long era, String address, Method<Q, R> method, Q request, Duration timeout) {
    try {
      return link(address, method.lane())
          .call(
              era,
              endpoint.callsAnotherCluster ? method.acrossClusters(Format.OLDEST_WRITTEN) : method,
              request,
              timeout);
    } catch (IsochronException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private Link link(String address, Lane lane) {
    Peer peer = peers.get(address);
    if (peer == null) {
      if (address.isEmpty()) {
        throw SqlState.NODE_UNREACHABLE.error("that node has no address; remove it");
      }
      peer = peers.computeIfAbsent(address, _ -> peer(Address.parse(address)));
    }
    return switch (lane) {
      case CONTROL -> peer.control();
      case LOG -> peer.log();
      case LOOKUP -> peer.lookup().get(nearestLoop());
      case BULK ->
          peer.bulk().get(Math.floorMod(peer.bulkTurn().getAndIncrement(), BULK_CONNECTIONS));
    };
  }

  @Override
  public @Nullable Loop currentLoop() {
    int own = ownLoop();
    return own < 0 ? null : turns.get(own);
  }

  @Override
  public boolean hasLookupFor(String address) {
    Peer peer = peers.get(address);
    int own = ownLoop();
    return peer != null && own >= 0 && peer.lookup().get(own).isAboutToSend();
  }

  private int nearestLoop() {
    int own = ownLoop();
    return own < 0 ? Math.floorMod(Thread.currentThread().threadId(), eachLoop.size()) : own;
  }

  private int ownLoop() {
    Thread thread = Thread.currentThread();
    for (int i = 0; i < eachLoop.size(); i++) {
      if (eachLoop.get(i).inEventLoop(thread)) {
        return i;
      }
    }
    return -1;
  }

  private Peer peer(Address address) {
    return new Peer(
        new Link(endpoint, address, Lane.CONTROL, controlLoop.next()),
        new Link(endpoint, address, Lane.LOG, logLoop.next()),
        eachLoop.stream().map(loop -> new Link(endpoint, address, Lane.LOOKUP, loop)).toList(),
        Stream.generate(() -> new Link(endpoint, address, Lane.BULK, bulkLoops.next()))
            .limit(BULK_CONNECTIONS)
            .toList(),
        new AtomicInteger());
  }

  @Override
  public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    endpoint.served.put(method.name(), new Endpoint.Served<>(method, handler));
  }

  /** Closes every connection, fails the calls that wait, and ends the threads. */
  @Override
  public void close() {
    if (controlLoop.isShuttingDown()) {
      return;
    }
    for (Peer peer : peers.values()) {
      peer.control().close();
      peer.log().close();
      peer.lookup().forEach(Link::close);
      peer.bulk().forEach(Link::close);
    }
    Stream.of(loops.group(), controlLoop, logLoop, bulkLoops)
        .map(group -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(stopped -> stopped.awaitUninterruptibly());
  }
}
