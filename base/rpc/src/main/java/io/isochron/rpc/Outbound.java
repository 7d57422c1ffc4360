package io.isochron.rpc;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Format;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A connection that this node made: it checks the peer, then passes its replies to the link. */
final class Outbound extends Connection {
  private final Endpoint endpoint;
  private final Link link;
  private final Handshake.Hello hello;
  private @Nullable Handshake handshake;
  private @Nullable UUID peerCluster;

  Outbound(Channel channel, Endpoint endpoint, Lane lane, Link link) {
    super(channel, endpoint.halt);
    this.endpoint = endpoint;
    this.link = link;
    hello =
        new Handshake.Hello(endpoint.credentials.name(), lane, endpoint.cluster, Handshake.nonce());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    send(hello.toFrame(endpoint.callsAnotherCluster ? Format.OLDEST_WRITTEN : Format.written()));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // Later, since this event can come in the middle of sending a frame.
      context.executor().execute(link::sendWaiting);
    }
  }

  @Override
  void heard() {
    link.heard();
  }

  @Override
  void ended(String reason) {
    link.lost(this, reason);
  }

  @Override
  void receive(Frame.Kind kind, ByteSource body) {
    Handshake.checkCluster(endpoint.cluster, peerCluster);
    if (kind == Frame.Kind.REFUSAL) {
      end("refused, since " + Handshake.REASON.read(body));
    } else if (!isTrusted()) {
      greet(kind, body);
    } else if (kind == Frame.Kind.REPLY || kind == Frame.Kind.FAILURE) {
      link.answered(kind, body);
    } else if (kind != Frame.Kind.HEARTBEAT) {
      throw kind.outOfTurn();
    }
  }

  private void greet(Frame.Kind kind, ByteSource body) {
    if (kind == Frame.Kind.CHALLENGE && handshake == null) {
      handshake = new Handshake(endpoint.credentials.secret(), hello, Handshake.BYTES.read(body));
      send(new Frame(Frame.Kind.PROOF).finish(Handshake.BYTES, handshake.callerProof()));
    } else if (kind == Frame.Kind.WELCOME && handshake != null) {
      Handshake.Welcome welcome = Handshake.Welcome.CODEC.read(body);
      handshake.checkWelcome(welcome);
      peerCluster = welcome.cluster();
      Handshake.checkCluster(endpoint.cluster, peerCluster);
      trust();
      link.sendWaiting();
    } else {
      throw kind.outOfTurn();
    }
  }
}
