package io.isochron.engine.tarantool;

import static java.util.Objects.requireNonNullElse;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.engine.server.ServerUrl;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tarantool.driver.TarantoolVersionHolder;
import io.tarantool.driver.api.TarantoolClientConfig;
import io.tarantool.driver.auth.SimpleTarantoolCredentials;
import io.tarantool.driver.core.RequestFutureManager;
import io.tarantool.driver.core.TarantoolChannelInitializer;
import io.tarantool.driver.core.connection.TarantoolConnectionImpl;
import io.tarantool.driver.exceptions.TarantoolClientException;
import io.tarantool.driver.handlers.TarantoolRequestHandler;
import io.tarantool.driver.mappers.DefaultMessagePackMapper;
import io.tarantool.driver.mappers.MessagePackMapper;
import io.tarantool.driver.protocol.TarantoolProtocolException;
import io.tarantool.driver.protocol.TarantoolRequest;
import io.tarantool.driver.protocol.requests.TarantoolEvalRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.msgpack.value.Value;
import org.msgpack.value.ValueFactory;

/**
 * Connections to the server, through the lower layer of its makers' driver. The upper one would
 * read every space's definition at each change of one, and turn strings of bytes into text.
 */
final class Connections implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int USUAL_PORT = 3301;

  /**
   * Takes no task. The driver's timer for a request would keep the reply in memory until it rang.
   */
  private static final ScheduledExecutorService NO_TIMERS = noTimers();

  /** Values go to and from the driver as they are. */
  private static final MessagePackMapper AS_IS =
      new DefaultMessagePackMapper() {
        @Override
        @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The driver's signature.
        public <V extends Value, O> V toValue(O value) {
          return (V)
              switch (value) {
                case String text -> ValueFactory.newString(text);
                case List<?> values -> ValueFactory.newArray((List<Value>) values);
                default -> value;
              };
        }

        @Override
        @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
        public <V extends Value, O> O fromValue(V value) {
          return (O) value;
        }
      };

  private final ServerUrl url;
  private final TarantoolClientConfig config;
  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("tarantool", true), NioIoHandler.newFactory());

  Connections(ServerUrl url) {
    this.url = url;
    config =
        TarantoolClientConfig.builder()
            .withCredentials(
                new SimpleTarantoolCredentials(
                    requireNonNullElse(url.user(), "guest"),
                    requireNonNullElse(url.password(), "")))
            .build();
  }

  private static ScheduledExecutorService noTimers() {
    var timers = new ScheduledThreadPoolExecutor(0, new ThreadPoolExecutor.DiscardPolicy());
    timers.shutdown();
    return timers;
  }

  /** One connection, made when it is needed, with at most so many requests under way. */
  final class Lane {
    private final Semaphore turns;
    private @Nullable Link link;

    Lane(int mostAtOnce) {
      turns = new Semaphore(mostAtOnce, true);
    }

    /** Runs Lua, which gets the arguments as values and never as part of its text. */
    List<Value> eval(String lua, List<Value> arguments) {
      Link used = connected();
      turns.acquireUninterruptibly();
      try {
        return used.send(
            new TarantoolEvalRequest.Builder()
                .withExpression(lua)
                .withArguments(arguments)
                .build(AS_IS));
      } catch (TarantoolProtocolException e) {
        throw new IllegalStateException("the request has its expression", e);
      } finally {
        turns.release();
      }
    }

    private synchronized Link connected() {
      if (link == null || !link.channel.isOpen()) {
        link = new Link();
      }
      return link;
    }
  }

  /** A socket. When it closes, every request that has waited for it fails at once. */
  private final class Link {
    private final RequestFutureManager replies = new RequestFutureManager(config, NO_TIMERS);
    private final TarantoolVersionHolder version = new TarantoolVersionHolder();
    private final CompletableFuture<Channel> loggedIn = new CompletableFuture<>();
    private final Set<Runnable> onClose = ConcurrentHashMap.newKeySet();
    private final Channel channel;
    private final TarantoolConnectionImpl connection;

    Link() {
      ChannelFuture connecting =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.TCP_NODELAY, true)
              .option(ChannelOption.SO_KEEPALIVE, true)
              .handler(new TarantoolChannelInitializer(config, replies, version, loggedIn))
              .connect(url.host(), url.port() < 0 ? USUAL_PORT : url.port());
      channel = connecting.channel();
      connection = new TarantoolConnectionImpl(replies, version, channel);
      var _ =
          connecting.addListener(
              done -> {
                if (!done.isSuccess()) {
                  loggedIn.completeExceptionally(done.cause());
                }
              });
      // On a failed write the driver's handler looks for a request that is over, and logs a trace.
      var _ = loggedIn.thenRun(() -> channel.pipeline().remove(TarantoolRequestHandler.class));
      var _ = channel.closeFuture().addListener(_ -> onClose.forEach(Runnable::run));
    }

    List<Value> send(TarantoolRequest request) {
      try {
        await(loggedIn);
      } catch (IsochronException e) {
        var _ = channel.close();
        throw e;
      }
      CompletableFuture<Value> reply;
      try {
        reply = connection.sendRequest(request, AS_IS);
      } catch (TarantoolClientException e) {
        throw unreachable(e);
      }
      return await(reply).asArrayValue().list();
    }

    private <T> T await(CompletableFuture<T> reply) {
      Runnable breakOff =
          () -> reply.completeExceptionally(new IOException("the connection is closed"));
      onClose.add(breakOff);
      try {
        if (!channel.isOpen()) {
          breakOff.run();
        }
        return reply.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        throw unreachable(requireNonNullElse(e.getCause(), e));
      } catch (TimeoutException e) {
        var _ = channel.close();
        throw SqlState.NODE_UNREACHABLE.error(
            url + ": no answer in " + PATIENCE.toSeconds() + " s", e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw unreachable(e);
      } finally {
        onClose.remove(breakOff);
      }
    }
  }

  private IsochronException unreachable(Throwable cause) {
    String reason = requireNonNullElse(cause.getMessage(), cause.toString());
    return SqlState.NODE_UNREACHABLE.error(
        url + ": " + reason.replaceFirst("(?s)^InnerErrorMessage:.*?message: ", ""), cause);
  }

  @Override
  public void close() {
    var _ = loop.shutdownGracefully(0, PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }
}
