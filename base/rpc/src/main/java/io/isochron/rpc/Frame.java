package io.isochron.rpc;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.bytes.Codec;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.BufferPool;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** One message on its way out: its length, its checksum, its kind, then what the kind calls for. */
final class Frame {
  enum Kind {
    HELLO,
    CHALLENGE,
    PROOF,
    WELCOME,
    REFUSAL,
    REQUEST,
    REPLY,
    FAILURE,
    HEARTBEAT;

    private static final List<Kind> BY_CODE = List.of(values());

    static Kind read(ByteSource in) {
      int code = in.readByte();
      if (code >= BY_CODE.size()) {
        throw SqlState.PROTOCOL_VIOLATION.error("a frame is of the unknown kind " + code);
      }
      return BY_CODE.get(code);
    }

    IsochronException outOfTurn() {
      return SqlState.PROTOCOL_VIOLATION.error("a frame of kind " + this + " came out of turn");
    }
  }

  static final int HEADER_BYTES = 8;

  /** The largest message, with room for what precedes it. */
  static final int MOST_BYTES = Method.MAX_MESSAGE_BYTES + 1024;

  private static final int LARGEST_SPARE_BYTES = 4 << 20;
  private static final int LEAST_BORROWED_BYTES = 8 << 10;

  /** An array that belongs at a place among the frame's own bytes. */
  private record Borrowed(int at, byte[] array) {}

  /** Takes a range of an array. */
  interface Parts {
    void accept(byte[] array, int from, int length);
  }

  /** Buffers that have already grown, so that rows are not copied again while one grows. */
  private static final BufferPool<ByteSink> SPARE =
      new BufferPool<>(Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32));

  private final ByteSink bytes;
  private final boolean bulk;
  private List<Borrowed> borrowed = List.of();
  private long borrowedBytes;

  Frame(Kind kind) {
    this(kind, Lane.CONTROL);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the format.
  Frame(Kind kind, Lane lane) {
    bulk = lane == Lane.BULK;
    ByteSink spare = bulk ? SPARE.take() : null;
    bytes = spare != null ? spare : new ByteSink(256);
    bytes.truncate(0);
    bytes.extend(HEADER_BYTES);
    bytes.writeByte(kind.ordinal());
  }

  ByteSink bytes() {
    return bytes;
  }

  /** Ends the frame with a value. Throws {@code LIMIT_EXCEEDED} if the value is too large. */
  <T> Frame finish(Codec<T> codec, T value) {
    int from = bytes.size();
    if (value instanceof LendsArrays) {
      borrowed = new ArrayList<>();
      bytes.lendTo(this::borrow);
    }
    codec.write(value, bytes);
    bytes.lendTo(null);
    if (size() - from > Method.MAX_MESSAGE_BYTES) {
      throw SqlState.LIMIT_EXCEEDED.error(
          "a message of %d bytes is over the limit of %d between nodes"
              .formatted(size() - from, Method.MAX_MESSAGE_BYTES));
    }
    return finish();
  }

  private boolean borrow(int at, byte[] array) {
    if (array.length < LEAST_BORROWED_BYTES) {
      return false;
    }
    borrowedBytes += array.length;
    return borrowed.add(new Borrowed(at, array));
  }

  long size() {
    return bytes.size() + borrowedBytes;
  }

  /** Gives its bytes in order, from a place in or just after the header. */
  void forEachPart(int from, Parts out) {
    int at = from;
    for (Borrowed next : borrowed) {
      out.accept(bytes.array(), at, next.at - at);
      out.accept(next.array, 0, next.array.length);
      at = next.at;
    }
    out.accept(bytes.array(), at, bytes.size() - at);
  }

  Frame finish() {
    CRC32C crc = new CRC32C();
    forEachPart(HEADER_BYTES, crc::update);
    Bytes.setInt(bytes.array(), 0, (int) size() - HEADER_BYTES);
    Bytes.setInt(bytes.array(), Integer.BYTES, (int) crc.getValue());
    return this;
  }

  /** The frame must not be used after this. */
  void recycle() {
    if (bulk && bytes.array().length <= LARGEST_SPARE_BYTES) {
      SPARE.give(bytes, bytes.array().length);
    }
  }

  static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
