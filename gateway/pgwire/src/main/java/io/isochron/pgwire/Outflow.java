package io.isochron.pgwire;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a long result from a thread that may wait, while the event loop sends nothing. It runs at
 * most one buffer ahead of the socket.
 */
final class Outflow {
  private final Channel channel;
  private final Replies replies = new Replies();
  private CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);

  Outflow(Channel channel) {
    this.channel = channel;
  }

  Replies replies() {
    return replies;
  }

  void sendIfFull() {
    if (replies.isFull()) {
      send();
    }
  }

  /** Sends what is left, and waits so that nothing that the event loop sends can overtake it. */
  void finish() {
    send();
    awaitWritten();
  }

  private void send() {
    awaitWritten();
    CompletableFuture<Boolean> next = new CompletableFuture<>();
    replies.sendTo(channel).addListener(write -> next.complete(write.isSuccess()));
    written = next;
  }

  void awaitWritten() {
    if (!written.join()) {
      throw Conversation.connectionLost();
    }
  }
}
