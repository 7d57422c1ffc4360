package io.isochron.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * Event loops that take new connections a handful each in turn. A few connections then share a few
 * loops, where their reads share wake-ups, packets and probes.
 */
final class PackedLoops extends MultiThreadIoEventLoopGroup {
  private final List<EventLoop> loops = new ArrayList<>();
  private final int[] connections;
  private final int handful;

  PackedLoops(int threads, int handful, ThreadFactory factory, IoHandlerFactory io) {
    super(threads, factory, io);
    this.handful = handful;
    forEach(loop -> loops.add((EventLoop) loop));
    connections = new int[threads];
  }

  @Override
  public ChannelFuture register(Channel channel) {
    int chosen = admit();
    channel.closeFuture().addListener(_ -> dismiss(chosen));
    return loops.get(chosen).register(channel);
  }

  private synchronized int admit() {
    int chosen = 0;
    for (int i = 1; i < connections.length; i++) {
      chosen = connections[i] / handful < connections[chosen] / handful ? i : chosen;
    }
    connections[chosen]++;
    return chosen;
  }

  private synchronized void dismiss(int loop) {
    connections[loop]--;
  }
}
