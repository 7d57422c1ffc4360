package io.isochron.pgwire;

import static java.util.Objects.requireNonNull;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Futures;
import io.isochron.core.run.Scheduler;
import io.isochron.rpc.PendingHandshakes;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection up to its first ReadyForQuery: encryption, the startup packet and SCRAM. */
final class Login extends SimpleChannelInboundHandler<Message> {
  private static final Logger LOG = LoggerFactory.getLogger(Login.class);
  private static final int VERSION_3_0 = 3 << 16;
  private static final int CANCEL_REQUEST = 1234 << 16 | 5678;
  private static final int SSL_REQUEST = 1234 << 16 | 5679;
  private static final int GSS_REQUEST = 1234 << 16 | 5680;
  private static final String PROTOCOL_OPTION = "_pq_.";

  private final PgServer.Settings settings;
  private final Backend backend;
  private final Roster roster;
  private final Seats seats;
  private final Scheduler scheduler;
  private final Frames frames;
  private final PendingHandshakes logins;
  private final Replies replies = new Replies();
  private final Set<Integer> requests = new HashSet<>();
  private @Nullable Future<?> timeout;
  private PendingHandshakes.@Nullable Place place;
  private @Nullable Startup startup;
  private @Nullable ScramExchange scram;
  private boolean isProven;

  Login(
      PgServer.Settings settings,
      Backend backend,
      Roster roster,
      Seats seats,
      Scheduler scheduler,
      Frames frames,
      PendingHandshakes logins) {
    this.logins = logins;
    this.settings = settings;
    this.backend = backend;
    this.roster = roster;
    this.seats = seats;
    this.scheduler = scheduler;
    this.frames = frames;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable close = () -> context.close().addListener(_ -> LOG.debug("a login took too long"));
    place = logins.enter(1, close);
    timeout =
        context.executor().schedule(close, settings.loginTimeout().toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    requireNonNull(timeout).cancel(false);
    requireNonNull(place).leave();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Hangups.handle(
        context.channel(), cause, scheduler, e -> Hangups.fatal(context.channel(), replies, e));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Message message) {
    if (!context.channel().isActive()) {
      return;
    }
    if (startup == null) {
      open(context, message);
    } else if (scram == null) {
      throw SqlState.PROTOCOL_VIOLATION.error("received data before the request for a password");
    } else if (isProven) {
      throw SqlState.PROTOCOL_VIOLATION.error("received data before the login was complete");
    } else if (message.type() != 'p') {
      throw SqlState.PROTOCOL_VIOLATION.error("expected a SASL response");
    } else if (!scram.hasChallenged()) {
      String mechanism = message.readString();
      byte[] first = message.readBytes(message.readInt());
      message.end();
      replies.saslContinue(scram.challenge(mechanism, first, roster.random()));
      send(context);
    } else {
      admit(context, scram.verify(message.body()));
    }
  }

  private void open(ChannelHandlerContext context, Message message) {
    int code = message.readInt();
    if (code == CANCEL_REQUEST) {
      roster.cancel((long) message.readInt() << 32 | Integer.toUnsignedLong(message.readInt()));
      var _ = context.close();
    } else if ((code == SSL_REQUEST || code == GSS_REQUEST) && requests.add(code)) {
      encrypt(context, code == SSL_REQUEST ? settings.tls() : null);
    } else if (code >>> 16 == VERSION_3_0 >>> 16) {
      start(context, code, message);
    } else {
      throw SqlState.NOT_SUPPORTED.error(
          "unsupported frontend protocol %d.%d: server supports 3.0"
              .formatted(code >>> 16, code & 0xFFFF));
    }
  }

  private void encrypt(ChannelHandlerContext context, @Nullable SslContext tls) {
    if (frames.hasMore()) {
      // These bytes would otherwise pass for part of the encrypted stream.
      throw SqlState.PROTOCOL_VIOLATION.error("received data after a request for encryption");
    }
    replies.encryption(tls != null);
    send(context);
    if (tls != null) {
      SslHandler handler = tls.newHandler(context.alloc());
      handler.setHandshakeTimeoutMillis(0); // The login's own limit covers it.
      context.pipeline().addFirst(handler);
    }
  }

  private void start(ChannelHandlerContext context, int version, Message message) {
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> unknownOptions = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (name.startsWith(PROTOCOL_OPTION)) {
        unknownOptions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    message.end();
    if (version != VERSION_3_0 || !unknownOptions.isEmpty()) {
      replies.negotiateVersion(VERSION_3_0, unknownOptions);
    }
    SslHandler tls = context.pipeline().get(SslHandler.class);
    if (tls == null && settings.requireTls()) {
      throw SqlState.INVALID_AUTHORIZATION.error(
          "this server takes only encrypted connections; connect with sslmode=require");
    }
    startup = Startup.of(parameters);
    frames.beginAuthentication();
    when(context, backend.verifier(startup.user()), it -> askForPassword(context, it, tls));
  }

  /** Goes on with an outcome on the connection's loop, or ends the login with its error. */
  private <T> void when(
      ChannelHandlerContext context, CompletableFuture<T> work, Consumer<T> next) {
    EventExecutor loop = context.executor();
    Executor atOnce = task -> (loop.inEventLoop() ? (Executor) Runnable::run : loop).execute(task);
    var _ =
        work.thenAcceptAsync(next, atOnce)
            .exceptionallyAsync(
                failure -> {
                  exceptionCaught(context, Futures.unwrap(failure));
                  return null;
                },
                atOnce);
  }

  private void askForPassword(
      ChannelHandlerContext context, ScramVerifier verifier, @Nullable SslHandler tls) {
    if (context.channel().isActive()) {
      scram = new ScramExchange(verifier, tls == null ? null : certificateHash(tls));
      replies.saslMechanisms(scram.mechanisms());
      send(context);
    }
  }

  /** What RFC 5929 binds a login to, or null if the certificate's kind has no such hash. */
  private static byte @Nullable [] certificateHash(SslHandler tls) {
    Certificate[] chain = tls.engine().getSession().getLocalCertificates();
    try {
      return chain != null && chain[0] instanceof X509Certificate certificate
          ? TlsServerEndpoint.getChannelBindingHash(certificate)
          : null;
    } catch (GeneralSecurityException e) {
      LOG.debug("channel binding is not offered", e);
      return null;
    }
  }

  private void admit(ChannelHandlerContext context, Optional<byte[]> signature) {
    Startup client = requireNonNull(startup);
    Channel channel = context.channel();
    InetSocketAddress from = channel.remoteAddress() instanceof InetSocketAddress it ? it : null;
    if (signature.isEmpty()) {
      backend.refused(client, from);
      throw client.refusal();
    }
    isProven = true;
    replies.saslFinal(signature.get());
    replies.authenticationOk();
    when(
        context,
        backend.admit(client, from, action -> channel.closeFuture().addListener(_ -> action.run())),
        _ -> beginSession(context, client));
  }

  private void beginSession(ChannelHandlerContext context, Startup client) {
    if (!context.channel().isActive()) {
      return;
    }
    roster.takeSeat(context.channel());
    ScramVerifier met = requireNonNull(scram).verifier();
    Conversation conversation =
        new Conversation(
            context.channel(),
            backend.nextProcessId(),
            seats,
            scheduler,
            replies,
            connection -> backend.open(client, met, connection));
    replies.backendKey(roster.register(context.channel(), conversation));
    frames.beginSession();
    context.pipeline().replace(this, "conversation", conversation);
  }

  private void send(ChannelHandlerContext context) {
    replies.sendTo(context.channel()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }
}
