package io.isochron.pgwire;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.rpc.PendingHandshakes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the client's bytes into {@link Message}s. The contents of CopyData pass on as plain buffers
 * as they arrive, so they are never gathered here and may be of any length.
 */
final class Frames extends ByteToMessageDecoder {
  /** PostgreSQL's limit on a startup packet. It also holds for the rest of the login. */
  private static final int MAX_LOGIN_BYTES = 10_000;

  /** Any session may be midway through a message of this size. Larger ones share a budget. */
  static final int SMALL_BYTES = 16 << 10;

  /** PostgreSQL's limit on any message. A greater length shows a client that is out of step. */
  private static final int MOST_PLAUSIBLE_BYTES = 1 << 30;

  private enum Phase {
    STARTUP,
    AUTHENTICATION,
    SESSION,
    BROKEN
  }

  private final PendingHandshakes arriving;
  private final Account memory;
  private final Hold unread;
  private PendingHandshakes.@Nullable Place place;
  private Phase phase = Phase.STARTUP;
  private int copyBytesLeft;

  /** Of a refused message. Closing the socket with them unread would lose the error in a reset. */
  private int droppedBytesLeft;

  /** Numbers the messages that have waited for a place, so that a late eviction hits no other. */
  private long placed;

  private boolean evicted;

  Frames(PendingHandshakes arriving, Account memory) {
    this.arriving = arriving;
    this.memory = memory;
    unread = memory.hold("a message");
  }

  /** The connection's account. Only a session ever holds anything in it, and must close it. */
  Account memory() {
    return memory;
  }

  /** A message has left the queue, and whatever is made from it now counts for itself. */
  void taken(Message message) {
    if (message.body().length > SMALL_BYTES) {
      unread.add(-message.body().length);
    }
  }

  void beginAuthentication() {
    phase = Phase.AUTHENTICATION;
  }

  void beginSession() {
    phase = Phase.SESSION;
  }

  /** Whether bytes have arrived beyond the last message. */
  boolean hasMore() {
    return actualReadableBytes() > 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (phase == Phase.BROKEN) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (droppedBytesLeft > 0) {
      int count = Math.min(droppedBytesLeft, in.readableBytes());
      droppedBytesLeft -= count;
      in.skipBytes(count);
      return;
    }
    if (copyBytesLeft > 0) {
      int count = Math.min(copyBytesLeft, in.readableBytes());
      copyBytesLeft -= count;
      out.add(in.readRetainedSlice(count));
      return;
    }
    int header = phase == Phase.STARTUP ? Integer.BYTES : 1 + Integer.BYTES;
    if (in.readableBytes() < header) {
      return;
    }
    char type =
        phase == Phase.STARTUP ? Message.UNTYPED : (char) in.getUnsignedByte(in.readerIndex());
    long length = (long) in.getInt(in.readerIndex() + header - Integer.BYTES) - Integer.BYTES;
    int limit = phase == Phase.SESSION ? MOST_PLAUSIBLE_BYTES : MAX_LOGIN_BYTES;
    if (phase == Phase.SESSION && type == 'd' && length >= 0) {
      in.skipBytes(header);
      copyBytesLeft = (int) length;
    } else if (length < 0 || length > limit) {
      phase = Phase.BROKEN;
      throw SqlState.PROTOCOL_VIOLATION.error(
          "invalid message length " + length + "; the limit is " + limit + " bytes");
    } else if (length > PgServer.MAX_MESSAGE_BYTES || evicted) {
      out.add(new Message(type, evicted ? crowdedOut() : tooLong(length)));
      in.skipBytes(header);
      droppedBytesLeft = (int) length;
      leave();
    } else if (in.readableBytes() >= header + length) {
      out.add(message(type, in.skipBytes(header).readSlice((int) length)));
      leave();
    } else if (length > SMALL_BYTES && place == null) {
      long number = ++placed;
      place =
          arriving.enter(
              length, () -> Hangups.execute(context.channel(), () -> evict(context, number)));
    }
  }

  /** Decodes again, since a client that has stalled sends nothing that would free its bytes. */
  private void evict(ChannelHandlerContext context, long number) {
    if (place != null && number == placed) {
      evicted = true;
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
        channelReadComplete(context);
      } catch (Exception e) {
        context.fireExceptionCaught(e);
      }
    }
  }

  private static IsochronException tooLong(long length) {
    return SqlState.LIMIT_EXCEEDED.error(
        "a message of %d bytes is over the limit of %d; send fewer rows at a time, or use COPY"
            .formatted(length, PgServer.MAX_MESSAGE_BYTES));
  }

  private static IsochronException crowdedOut() {
    return SqlState.OUT_OF_MEMORY.error(
        "too many large messages are arriving at once, and this one has taken longest; retry, or use COPY");
  }

  private Message message(char type, ByteBuf bytes) {
    int length = bytes.readableBytes();
    if (length > SMALL_BYTES) {
      try {
        unread.add(length);
      } catch (IsochronException refusal) {
        return new Message(type, refusal);
      }
    }
    byte[] body = length == 0 ? Bytes.EMPTY : new byte[length];
    bytes.readBytes(body);
    return new Message(type, body);
  }

  private void leave() {
    if (place != null) {
      place.leave();
      place = null;
      evicted = false;
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    leave();
  }
}
