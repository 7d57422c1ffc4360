package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.run.Scheduler;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ways in which a connection ends early. */
final class Hangups {
  private static final Logger LOG = LoggerFactory.getLogger(Hangups.class);

  private Hangups() {}

  /** Sends a fatal error after the other replies, as far as the socket takes it, and closes. */
  static void fatal(Channel channel, Replies replies, IsochronException reason) {
    replies.fatal(reason);
    var _ = replies.sendTo(channel);
    var _ = channel.close();
  }

  /** Deals with an exception from the pipeline. Any but a broken socket's goes to {@code fatal}. */
  static void handle(
      Channel channel, Throwable thrown, Scheduler scheduler, Consumer<IsochronException> fatal) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause instanceof IsochronException error) {
      fatal.accept(error);
    } else if (cause instanceof IOException || thrown instanceof DecoderException) {
      LOG.debug("connection from {} broke: {}", channel.remoteAddress(), cause.toString());
      var _ = channel.close();
    } else {
      fatal.accept(scheduler.errorFor(cause));
    }
  }

  /** Runs a task on the connection's event loop, unless the whole server has stopped. */
  static void execute(Channel channel, Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("a statement ended after its event loop", e);
    }
  }
}
