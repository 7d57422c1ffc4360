package io.isochron.pgwire;

import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.rpc.PendingHandshakes;
import io.netty.buffer.ByteBuf;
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
    int limit = phase == Phase.SESSION ? PgServer.MAX_MESSAGE_BYTES : MAX_LOGIN_BYTES;
    if (phase == Phase.SESSION && type == 'd' && length >= 0) {
      in.skipBytes(header);
      copyBytesLeft = (int) length;
    } else if (length < 0 || length > limit) {
      phase = Phase.BROKEN;
      throw SqlState.PROTOCOL_VIOLATION.error(
          "invalid message length " + length + "; the limit is " + limit + " bytes");
    } else if (in.readableBytes() >= header + length) {
      out.add(message(type, in.skipBytes(header).readSlice((int) length)));
      leave();
    } else if (length > SMALL_BYTES && place == null) {
      place =
          arriving.enter(
              length,
              () ->
                  context.fireExceptionCaught(
                      SqlState.OUT_OF_MEMORY.error(
                          "too many large messages are arriving at once, and this one has taken longest; retry, or use COPY")));
    }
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
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    leave();
  }
}
