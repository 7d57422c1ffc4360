package io.isochron.rpc;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.run.Futures;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.util.collection.LongObjectHashMap;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls to one peer that share a connection, which is made again whenever it is lost. Any
 * thread may {@link #call}; all else happens on the link's event loop.
 */
final class Link {
  static final int MOST_CALLS = 16_384;
  static final Duration TICK = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final long MOST_WAITING_BYTES = 64 << 20;
  private static final long RECONNECT_NANOS = Duration.ofMillis(20).toNanos();
  private static final long TIMER_SLACK_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * Silence is counted in ticks, not in time, so that a pause of our own is not blamed on peers.
   */
  private static final int MOST_SILENT_TICKS = 8;

  private record Unsent(Call<?> call, Frame frame) {}

  private final Endpoint endpoint;
  private final Address peer;
  private final Lane lane;
  private final EventLoop loop;
  private final AtomicLong ids = new AtomicLong();

  private final LongObjectHashMap<Call<?>> calls = new LongObjectHashMap<>();
  private final ArrayDeque<Unsent> waiting = new ArrayDeque<>();
  private long waitingBytes;

  /** Not null from the start of an attempt to connect until the connection's loss. */
  private @Nullable Future<?> ticker;

  private @Nullable Outbound connection;
  private boolean owedAnswer;
  private int silentTicks;
  private long reconnectAt = System.nanoTime();
  private String lastLoss = "";

  /** One timer, set for the earliest deadline, serves all the calls. */
  private @Nullable Future<?> timer;

  private long timerAt;

  Link(Endpoint endpoint, Address peer, Lane lane, EventLoop loop) {
    this.endpoint = endpoint;
    this.peer = peer;
    this.lane = lane;
    this.loop = loop;
  }

  /** Encodes the request on the caller's thread, which may then reuse whatever it held. */
  <Q, R> CompletableFuture<R> call(long era, Method<Q, R> method, Q request, Duration timeout) {
    Call<R> call = new Call<>(ids.incrementAndGet(), method, timeout);
    Frame frame = new Frame(Frame.Kind.REQUEST, lane);
    frame.bytes().writeString(method.name());
    frame.bytes().writeUnsigned(method.version());
    frame.bytes().writeUnsigned(call.id);
    frame.bytes().writeUnsigned(era);
    frame.finish(method.request(), request);
    try {
      if (loop.inEventLoop()) {
        submit(call, frame);
      } else {
        loop.execute(() -> submit(call, frame));
      }
    } catch (RejectedExecutionException e) {
      call.fail(peer, "this node's network is closed");
    }
    return call.result;
  }

  private void submit(Call<?> call, Frame frame) {
    String obstacle = obstacle();
    if (obstacle != null) {
      frame.recycle();
      // Later, so that a caller who retries from its callback does not recurse.
      loop.execute(() -> call.fail(peer, obstacle));
      return;
    }
    calls.put(call.id, call);
    waiting.add(new Unsent(call, frame));
    waitingBytes += frame.size();
    owedAnswer = true;
    expireBy(call.deadlineNanos);
    if (ticker == null) {
      connect();
    }
    sendWaiting();
  }

  private @Nullable String obstacle() {
    if (loop.isShuttingDown()) {
      return "this node's network is closed";
    }
    if (calls.size() >= MOST_CALLS || waitingBytes >= MOST_WAITING_BYTES) {
      return "too much is already waiting for that node";
    }
    return ticker == null && System.nanoTime() - reconnectAt < 0 ? lastLoss : null;
  }

  void sendWaiting() {
    Outbound to = connection;
    while (to != null && to.isTrusted() && to.channel.isWritable() && !waiting.isEmpty()) {
      Frame frame = waiting.remove().frame();
      waitingBytes -= frame.size();
      to.send(frame);
    }
  }

  boolean isAboutToSend() {
    return connection != null && connection.isTrusted() && connection.isFlushDue();
  }

  private void connect() {
    silentTicks = 0;
    long tick = TICK.toNanos();
    Future<?> attempt = loop.scheduleWithFixedDelay(this::tick, tick, tick, TimeUnit.NANOSECONDS);
    ticker = attempt;
    // Looking a name up blocks, so it must stay off the event loop.
    Futures.bestEffort(
        CompletableFuture.supplyAsync(peer::resolve, Thread::startVirtualThread)
            .thenAcceptAsync(
                address -> {
                  if (!attempt.isCancelled()) {
                    open(address, attempt);
                  }
                },
                loop),
        "connecting");
  }

  private void open(InetSocketAddress address, Future<?> attempt) {
    if (address.isUnresolved()) {
      lose("its host name is unknown");
      return;
    }
    ChannelFuture connected =
        Transport.client(loop)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Credentials.Tls tls = endpoint.credentials.tls();
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(
                              tls.client().newHandler(channel.alloc(), peer.host(), peer.port()));
                    }
                    connection = new Outbound(channel, endpoint, lane, Link.this);
                    channel.pipeline().addLast(connection);
                  }
                })
            .connect(address);
    connected.addListener(
        _ -> {
          if (!connected.isSuccess() && !attempt.isCancelled()) {
            lose(String.valueOf(connected.cause().getMessage()));
          }
        });
  }

  void heard() {
    owedAnswer = false;
    silentTicks = 0;
  }

  void answered(Frame.Kind kind, ByteSource body) {
    Call<?> call = calls.remove(body.readUnsigned());
    if (call != null) {
      call.finish(kind, body);
    }
  }

  private void tick() {
    if (!owedAnswer && calls.isEmpty()) {
      return;
    }
    if (++silentTicks > MOST_SILENT_TICKS) {
      lose("the node is silent");
    } else if (silentTicks > 1 && connection != null && connection.isTrusted()) {
      connection.send(new Frame(Frame.Kind.HEARTBEAT).finish());
    }
  }

  void lost(Outbound which, String reason) {
    if (which.equals(connection)) {
      lose(reason);
    }
  }

  /** Fails every call and drops the connection. The next call makes a new one. */
  void lose(String reason) {
    if (ticker == null) {
      return;
    }
    ticker.cancel(false);
    ticker = null;
    Outbound old = connection;
    connection = null;
    if (old != null) {
      old.end(reason);
    }
    if (!reason.equals(lastLoss) && lane == Lane.CONTROL) {
      LOG.info("No connection to {}: {}", peer, reason);
    }
    lastLoss = reason;
    reconnectAt = System.nanoTime() + RECONNECT_NANOS;
    fail(List.copyOf(calls.values()), reason);
  }

  private void expireBy(long deadlineNanos) {
    if (timer != null) {
      if (timerAt - deadlineNanos <= TIMER_SLACK_NANOS) {
        return;
      }
      timer.cancel(false);
    }
    long now = System.nanoTime();
    long delay = Math.max(deadlineNanos - now, TIMER_SLACK_NANOS);
    timerAt = now + delay;
    timer = loop.schedule(this::expire, delay, TimeUnit.NANOSECONDS);
  }

  private void expire() {
    timer = null;
    long now = System.nanoTime();
    if (endpoint.awaitsArrivingReplies && connection != null && connection.isWithinFrame()) {
      expireBy(now + TICK.toNanos()); // If its bytes stop, the ticks end the connection.
      return;
    }
    long soonest = Long.MAX_VALUE;
    List<Call<?>> late = new ArrayList<>();
    for (Call<?> call : calls.values()) {
      long left = call.deadlineNanos - now;
      if (left <= 0) {
        late.add(call);
      } else {
        soonest = Math.min(soonest, left);
      }
    }
    if (soonest != Long.MAX_VALUE) {
      expireBy(now + soonest);
    }
    fail(late, "no reply in time");
  }

  /** Forgets the calls before it fails them, since their callbacks may make new ones. */
  private void fail(List<Call<?>> failed, String reason) {
    failed.forEach(call -> calls.remove(call.id));
    for (int left = waiting.size(); left > 0; left--) {
      Unsent unsent = waiting.remove();
      if (calls.containsKey(unsent.call().id)) {
        waiting.add(unsent);
      } else {
        waitingBytes -= unsent.frame().size();
        unsent.frame().recycle();
      }
    }
    failed.forEach(call -> call.fail(peer, reason));
  }

  /** May be called on any thread. */
  void close() {
    loop.execute(() -> lose("this node's network is closed"));
  }
}
