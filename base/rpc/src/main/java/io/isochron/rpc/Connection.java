package io.isochron.rpc;

import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.BufferPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Frames over one socket, at either end. Only the socket's event loop may touch it. */
abstract class Connection extends ChannelInboundHandlerAdapter {
  /** All that a peer can make us allocate before it has proved itself. */
  private static final int MOST_HANDSHAKE_BYTES = 1024;

  private static final int SMALL_BUFFER_BYTES = 4 << 10;
  private static final int LARGE_BUFFER_BYTES = 512 << 10;
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(1 << 20, 2 << 20);

  /**
   * Frames of rows arrive in arrays of this size, which are used again while still in the cache.
   */
  private static final int POOLED_BYTES = 1 << 20;

  private static final BufferPool<byte[]> SPARE_BODIES =
      new BufferPool<>(Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128));

  final Channel channel;
  private final Consumer<Throwable> halt;
  private boolean trusted;
  private boolean ended;

  private final byte[] header = new byte[Frame.HEADER_BYTES];
  private byte @Nullable [] arriving;
  private int arrivingBytes;
  private int filled;

  private final Runnable flush = this::flush;
  private @Nullable ByteBuf outgoing;
  private boolean flushDue;
  private final Frame.Parts copy = this::copy;

  /** Of the frame that is being sent. */
  private long uncopied;

  Connection(Channel channel, Consumer<Throwable> halt) {
    this.channel = channel;
    this.halt = halt;
    channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
  }

  /** A whole frame has come. The array under {@code body} may be used again after the call. */
  abstract void receive(Frame.Kind kind, ByteSource body);

  /** Bytes have come, though perhaps not yet a whole frame. */
  abstract void heard();

  /** Called once, when the connection is over. */
  abstract void ended(String reason);

  final boolean isWithinFrame() {
    return arriving != null || filled > 0;
  }

  final boolean isFlushDue() {
    return flushDue;
  }

  final boolean isTrusted() {
    return trusted;
  }

  /** The peer has proved itself, and may now send frames of any size. */
  final void trust() {
    trusted = true;
  }

  /** Sends a frame, in one write with all the others of this turn of the event loop. */
  final void send(Frame frame) {
    uncopied = frame.size();
    frame.forEachPart(0, copy);
    frame.recycle();
    if (!flushDue && !ended) {
      flushDue = true;
      channel.eventLoop().execute(flush);
    }
  }

  private void copy(byte[] bytes, int from, int length) {
    for (int done = 0; done < length && !ended; ) {
      if (outgoing == null) {
        int capacity = Math.clamp(uncopied, SMALL_BUFFER_BYTES, LARGE_BUFFER_BYTES);
        outgoing = channel.alloc().directBuffer(capacity, capacity);
      }
      int count = Math.min(length - done, outgoing.writableBytes());
      outgoing.writeBytes(bytes, from + done, count);
      done += count;
      uncopied -= count;
      if (!outgoing.isWritable()) {
        handOver();
      }
    }
  }

  private void handOver() {
    ByteBuf full = outgoing;
    outgoing = null;
    if (full != null) {
      var _ = channel.write(full, channel.voidPromise());
    }
  }

  private void flush() {
    flushDue = false;
    handOver();
    channel.flush();
  }

  /** Closes the socket, after one try at sending what is waiting. */
  final void end(String reason) {
    if (!ended) {
      ended = true;
      flush();
      // From the head of the pipeline, since TLS would first wait for a silent peer to read.
      ChannelHandlerContext first = channel.pipeline().firstContext();
      var _ = first != null ? first.close() : channel.close();
      ended(reason);
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      heard();
      while (in.isReadable() && !ended) {
        byte[] filling = arriving == null ? header : arriving;
        int length = arriving == null ? header.length : arrivingBytes;
        int count = Math.min(in.readableBytes(), length - filled);
        in.readBytes(filling, filled, count);
        filled += count;
        if (filled == length) {
          filled = 0;
          if (arriving == null) {
            beginBody();
          } else {
            endBody(arriving);
          }
        }
      }
    } finally {
      in.release();
    }
  }

  private void beginBody() {
    int length = Bytes.getInt(header, 0);
    if (length < 1 || length > (trusted ? Frame.MOST_BYTES : MOST_HANDSHAKE_BYTES)) {
      throw SqlState.PROTOCOL_VIOLATION.error(
          "a frame claims " + length + " bytes; check that both ends are nodes, and agree on TLS");
    }
    arrivingBytes = length;
    boolean isPooled = length > POOLED_BYTES / 8 && length <= POOLED_BYTES;
    byte[] spare = isPooled ? SPARE_BODIES.take() : null;
    arriving = spare != null ? spare : new byte[isPooled ? POOLED_BYTES : length];
  }

  private void endBody(byte[] body) {
    arriving = null;
    if (Frame.checksum(body, 0, arrivingBytes) != Bytes.getInt(header, Integer.BYTES)) {
      throw SqlState.DAMAGED.error("a frame does not match its checksum");
    }
    ByteSource in = new ByteSource(body, 0, arrivingBytes);
    receive(Frame.Kind.read(in), in);
    if (body.length == POOLED_BYTES) {
      SPARE_BODIES.give(body, POOLED_BYTES);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    end("the connection was closed");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean expected =
        cause instanceof IOException
            || cause instanceof IsochronException
            || cause instanceof DecoderException;
    if (!expected) {
      halt.accept(cause);
    }
    end(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }
}
