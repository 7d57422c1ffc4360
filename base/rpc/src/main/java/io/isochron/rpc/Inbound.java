package io.isochron.rpc;

import static java.util.Objects.requireNonNull;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Codec;
import io.isochron.core.bytes.Format;
import io.isochron.core.error.Failure;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that this node accepted: it checks the caller, then answers its requests. */
final class Inbound extends Connection {
  private static final Logger LOG = LoggerFactory.getLogger(Inbound.class);
  static final int MOST_STRANGERS = 1024;
  private static final int HANDSHAKE_SECONDS = 10;
  private static final int MOST_UNANSWERED = 4 * Link.MOST_CALLS;
  private static final long HEARTBEAT_NANOS = Link.TICK.toNanos() / 2;
  static final Codec<Failure> FAILURE =
      Codec.versioned(Failure.class).acrossClusters(Format.OLDEST_WRITTEN);

  private final Endpoint endpoint;
  private final LookupLoops lookupLoops;
  private final EventLoopGroup bulkLoops;
  private final EventLoopGroup logLoop;
  private @Nullable Future<?> handshakeTimer;
  private PendingHandshakes.@Nullable Place stranger;
  private @Nullable Handshake handshake;
  private @Nullable UUID callerCluster;
  private int unanswered;

  private long heartbeatAt = System.nanoTime();

  Inbound(
      Channel channel,
      Endpoint endpoint,
      LookupLoops lookupLoops,
      EventLoopGroup bulkLoops,
      EventLoopGroup logLoop) {
    super(channel, endpoint.halt);
    this.endpoint = endpoint;
    this.lookupLoops = lookupLoops;
    this.bulkLoops = bulkLoops;
    this.logLoop = logLoop;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handshakeTimer =
        context.executor().schedule(() -> end("no handshake"), HANDSHAKE_SECONDS, TimeUnit.SECONDS);
    stranger =
        endpoint.strangers.enter(
            1,
            () -> {
              var _ = context.close();
            });
  }

  private void leaveStrangers() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel(false);
      handshakeTimer = null;
      requireNonNull(stranger).leave();
    }
  }

  @Override
  void ended(String reason) {
    leaveStrangers();
    LOG.debug("The connection from {} ended: {}", channel.remoteAddress(), reason);
  }

  /** Shows that we are alive, also while a long request is still arriving. */
  @Override
  void heard() {
    long now = System.nanoTime();
    if (isTrusted() && now - heartbeatAt > HEARTBEAT_NANOS) {
      heartbeatAt = now;
      send(new Frame(Frame.Kind.HEARTBEAT).finish());
    }
  }

  /** Takes no more requests from a caller that does not take its replies. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  void receive(Frame.Kind kind, ByteSource body) {
    try {
      Handshake.checkCluster(endpoint.cluster, callerCluster);
      if (!isTrusted()) {
        greet(kind, body);
      } else if (kind == Frame.Kind.REQUEST) {
        dispatch(body);
      } else if (kind != Frame.Kind.HEARTBEAT) {
        throw kind.outOfTurn();
      }
    } catch (IsochronException e) {
      send(new Frame(Frame.Kind.REFUSAL).finish(Handshake.REASON, e.getMessage()));
      end(e.getMessage());
    }
  }

  private void greet(Frame.Kind kind, ByteSource body) {
    if (kind == Frame.Kind.HELLO && handshake == null) {
      byte[] challenge = Handshake.nonce();
      handshake =
          new Handshake(endpoint.credentials.secret(), Handshake.Hello.read(body), challenge);
      send(new Frame(Frame.Kind.CHALLENGE).finish(Handshake.BYTES, challenge));
    } else if (kind == Frame.Kind.PROOF && handshake != null && handshakeTimer != null) {
      handshake.checkCaller(Handshake.BYTES.read(body));
      callerCluster = handshake.hello().cluster();
      Handshake.checkCluster(endpoint.cluster, callerCluster);
      leaveStrangers();
      Handshake.Welcome welcome = handshake.welcome(endpoint.cluster);
      // Safe only now, while the caller waits for its welcome and nothing is in flight.
      switch (handshake.hello().lane()) {
        case CONTROL -> admit(welcome);
        case BULK -> Transport.move(channel, bulkLoops.next(), () -> admit(welcome));
        case LOG -> Transport.move(channel, logLoop.next(), () -> admit(welcome));
        case LOOKUP -> {
          LookupLoops.Seat seat = lookupLoops.join();
          EventLoop loop = seat.loop();
          channel.closeFuture().addListener(_ -> seat.leave());
          Transport.move(channel, loop, () -> admit(welcome));
        }
      }
    } else {
      throw kind.outOfTurn();
    }
  }

  private void admit(Handshake.Welcome welcome) {
    trust();
    send(new Frame(Frame.Kind.WELCOME).finish(Handshake.Welcome.CODEC, welcome));
  }

  private void dispatch(ByteSource body) {
    String name = body.readString();
    long version = body.readUnsigned();
    long id = body.readUnsigned();
    long era = body.readUnsigned();
    unanswered++;
    try {
      Endpoint.Served<?, ?> served = endpoint.served.get(name);
      String node = endpoint.credentials.name();
      if (served == null) {
        throw SqlState.NODE_UNREACHABLE.error(node + " does not answer " + name + " yet");
      }
      if (served.method().version() != version) {
        throw SqlState.NOT_SUPPORTED.error(
            "%s knows version %d of %s, not version %d; run the same release on both nodes"
                .formatted(node, served.method().version(), name, version));
      }
      if (era != Endpoint.NO_ERA && endpoint.era != Endpoint.NO_ERA && era != endpoint.era) {
        throw SqlState.NODE_UNREACHABLE.error(
            "the catalog was recovered between the starts of "
                + node
                + " and its caller; restart the one that started first");
      }
      if (unanswered > MOST_UNANSWERED) {
        throw SqlState.NODE_UNREACHABLE.error(node + " has too many requests unanswered");
      }
      run(served, id, body);
    } catch (RuntimeException | Error e) {
      fail(id, e);
    }
  }

  private <Q, R> void run(Endpoint.Served<Q, R> served, long id, ByteSource body) {
    Method<Q, R> method = served.method();
    Futures.when(
        served.handler().apply(method.request().read(body)),
        reply -> reply(id, method, reply),
        failure -> fail(id, failure));
  }

  private <R> void reply(long id, Method<?, R> method, R reply) {
    Frame frame = new Frame(Frame.Kind.REPLY, method.lane());
    frame.bytes().writeUnsigned(id);
    try {
      answer(frame.finish(method.reply(), reply));
    } catch (IsochronException tooLarge) {
      fail(id, tooLarge);
    }
  }

  private void fail(long id, Throwable failure) {
    if (failure instanceof IsochronException expected) {
      Frame frame = new Frame(Frame.Kind.FAILURE);
      frame.bytes().writeUnsigned(id);
      answer(frame.finish(FAILURE, Failure.of(expected)));
    } else {
      endpoint.halt.accept(failure);
    }
  }

  /** May be called on any thread. */
  private void answer(Frame frame) {
    if (channel.eventLoop().inEventLoop()) {
      unanswered--;
      send(frame);
      return;
    }
    try {
      channel.eventLoop().execute(() -> answer(frame));
    } catch (RejectedExecutionException e) {
      LOG.debug("A reply was dropped, since the network is closed", e);
    }
  }
}
