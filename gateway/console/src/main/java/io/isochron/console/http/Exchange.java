package io.isochron.console.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Scheduler;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection's requests, one at a time. */
final class Exchange extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final String BEARER = "Bearer ";

  /** Nothing from elsewhere, nothing inline, and no way for a script to turn text into markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " form-action 'none'; frame-ancestors 'none'; base-uri 'none';"
          + " require-trusted-types-for 'script'";

  private final Scheduler scheduler;
  private final Semaphore turns;
  private final Function<Request, Response> site;
  private boolean answering;
  private boolean inputEnded;

  /** The turns bound the work in hand, which outlives a connection that closes. */
  Exchange(Scheduler scheduler, Semaphore turns, Function<Request, Response> site) {
    this.scheduler = scheduler;
    this.turns = turns;
    this.site = site;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
    if (answering) {
      // No browser or scraper pipelines, and a client that never reads must not pile up answers.
      var _ = context.close();
      return;
    }
    answering = true;
    if (message.decoderResult().isFailure()) {
      send(context, Response.text(400, "the request is malformed or too large"), false);
    } else if (!turns.tryAcquire()) {
      send(context, Response.text(429, "too many requests are in hand; try again"), false);
    } else {
      Request request = read(message);
      scheduler.start(() -> send(context, answer(request), true));
    }
  }

  private static Request read(FullHttpRequest message) {
    String credential = message.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    boolean isBearer = credential.regionMatches(true, 0, BEARER, 0, BEARER.length());
    return new Request(
        // The codec leaves the body out of the answer to a HEAD.
        (message.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : message.method()).name(),
        new QueryStringDecoder(message.uri()).rawPath(),
        isBearer ? credential.substring(BEARER.length()) : "",
        message.content().toString(UTF_8));
  }

  private Response answer(Request request) {
    try {
      return scheduler.contain(() -> site.apply(request));
    } catch (IsochronException e) {
      return Response.of(e);
    } finally {
      turns.release();
    }
  }

  private void send(ChannelHandlerContext context, Response response, boolean keepAlive) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
        .set("x-content-type-options", "nosniff");
    if (message.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    HttpUtil.setKeepAlive(message, keepAlive);
    // The listener is set first, so that it has run by the time that the next request is read.
    var _ =
        context.writeAndFlush(message, context.newPromise().addListener(_ -> answered(context)));
  }

  private void answered(ChannelHandlerContext context) {
    answering = false;
    if (inputEnded) {
      var _ = context.close();
    }
  }

  /** A client may close its sending side, and still wait for its answer. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      if (!answering) {
        var _ = context.close();
      }
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug(
        "Closing the connection from {}: {}", context.channel().remoteAddress(), cause.toString());
    var _ = context.close();
  }
}
