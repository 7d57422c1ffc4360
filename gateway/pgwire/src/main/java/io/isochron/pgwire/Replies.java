package io.isochron.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.IsochronException;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PgTypes;
import io.isochron.pgvalues.ValueFormat;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages to the client, gathered until they are sent. One thread at a time. */
final class Replies {
  /** The size at which a buffer should be sent without waiting for more. */
  static final int FULL_BYTES = 128 << 10;

  private static final int INITIAL_BYTES = 1024;

  private ByteSink out = ByteSink.forPrinting(INITIAL_BYTES);
  private int lengthAt;

  /** Many clients ask for the same description with every query. */
  private record Description(List<ResultColumn> columns, FormatCodes formats, byte[] message) {}

  private @Nullable Description described;

  boolean isEmpty() {
    return out.size() == 0;
  }

  boolean isFull() {
    return out.size() >= FULL_BYTES;
  }

  /** Whether more rows should be written only as the client takes them. */
  boolean isOverfull() {
    return out.size() >= 8 * FULL_BYTES;
  }

  /** Sends all that has been gathered. */
  ChannelFuture sendTo(Channel channel) {
    ByteBuf bytes = channel.alloc().ioBuffer(out.size()).writeBytes(out.array(), 0, out.size());
    if (out.array().length > 2 * FULL_BYTES) {
      out = ByteSink.forPrinting(INITIAL_BYTES);
    }
    out.truncate(0);
    return channel.writeAndFlush(bytes);
  }

  /** The one-byte answer to a request for encryption. */
  void encryption(boolean accepted) {
    out.writeByte(accepted ? 'S' : 'N');
  }

  void negotiateVersion(int version, List<String> unknownOptions) {
    begin('v').int32(version).int32(unknownOptions.size());
    unknownOptions.forEach(this::string);
    end();
  }

  void authenticationOk() {
    begin('R').int32(0).end();
  }

  void saslMechanisms(List<String> mechanisms) {
    begin('R').int32(10);
    mechanisms.forEach(this::string);
    string("").end();
  }

  void saslContinue(byte[] challenge) {
    begin('R').int32(11).out.write(challenge);
    end();
  }

  void saslFinal(byte[] signature) {
    begin('R').int32(12).out.write(signature);
    end();
  }

  void backendKey(long key) {
    begin('K').int32((int) (key >>> 32)).int32((int) key).end();
  }

  void parameterStatus(String name, String value) {
    begin('S').string(name).string(value).end();
  }

  void readyForQuery(Session.Status status) {
    begin('Z');
    out.writeByte(
        switch (status) {
          case IDLE -> 'I';
          case IN_TRANSACTION -> 'T';
          case FAILED -> 'E';
        });
    end();
  }

  void parseComplete() {
    begin('1').end();
  }

  void bindComplete() {
    begin('2').end();
  }

  void closeComplete() {
    begin('3').end();
  }

  void portalSuspended() {
    begin('s').end();
  }

  void emptyQuery() {
    begin('I').end();
  }

  void commandComplete(String tag) {
    begin('C').string(tag).end();
  }

  void parameterDescription(int[] oids) {
    begin('t').int16(oids.length);
    Arrays.stream(oids).forEach(this::int32);
    end();
  }

  /** RowDescription, or NoData if there are no columns to describe. */
  @SuppressWarnings("ReferenceEquality") // A statement keeps its list of columns.
  void rowDescription(@Nullable List<ResultColumn> columns, FormatCodes formats) {
    if (columns == null) {
      begin('n').end();
      return;
    }
    if (described != null
        && described.columns() == columns
        && described.formats().isSameAs(formats)) {
      out.write(described.message());
      return;
    }
    int start = out.size();
    begin('T').int16(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      DataType type = columns.get(i).type();
      string(columns.get(i).name()).int32(0).int16(0);
      int32(PgTypes.oid(type)).int16(PgTypes.size(type)).int32(PgTypes.typmod(type));
      int16(formats.isBinary(i) ? 1 : 0);
    }
    end();
    described =
        new Description(columns, formats, Arrays.copyOfRange(out.array(), start, out.size()));
  }

  /** If a value cannot be written, nothing is. */
  void dataRow(Vector[] columns, int row, ValueFormat[] formats) {
    int start = out.size();
    begin('D').int16(formats.length);
    try {
      for (int i = 0; i < formats.length; i++) {
        if (columns[i].isNull(row)) {
          int32(-1);
        } else {
          int at = out.extend(Integer.BYTES);
          formats[i].write(columns[i], row, out);
          setInt32(at, out.size() - at - Integer.BYTES);
        }
      }
    } catch (RuntimeException | Error e) {
      out.truncate(start);
      throw e;
    }
    end();
  }

  void copyInResponse(boolean binary, int columns) {
    copyResponse('G', binary, columns);
  }

  void copyOutResponse(boolean binary, int columns) {
    copyResponse('H', binary, columns);
  }

  private void copyResponse(char type, boolean binary, int columns) {
    int format = binary ? 1 : 0;
    begin(type).out.writeByte(format);
    int16(columns);
    for (int i = 0; i < columns; i++) {
      int16(format);
    }
    end();
  }

  /** Starts a CopyData message, whose contents go to the sink that is returned. */
  ByteSink beginCopyData() {
    return begin('d').out;
  }

  void copyDone() {
    begin('c').end();
  }

  void warning(IsochronException warning) {
    report('N', "WARNING", warning);
  }

  void error(IsochronException error) {
    report('E', "ERROR", error);
  }

  void fatal(IsochronException error) {
    report('E', "FATAL", error);
  }

  private void report(char type, String severity, IsochronException error) {
    begin(type).field('S', severity).field('V', severity);
    field('C', error.state().code()).field('M', error.getMessage());
    error.fields().forEach((field, value) -> field(code(field), value));
    string("").end();
  }

  private static char code(IsochronException.Field field) {
    return switch (field) {
      case DETAIL -> 'D';
      case HINT -> 'H';
      case POSITION -> 'P';
      case CONTEXT -> 'W';
      case TABLE -> 't';
      case COLUMN -> 'c';
      case CONSTRAINT -> 'n';
      case ROUTINE -> 'R';
    };
  }

  private Replies field(char code, String value) {
    out.writeByte(code);
    return string(value);
  }

  private Replies begin(char type) {
    out.writeByte(type);
    lengthAt = out.extend(Integer.BYTES);
    return this;
  }

  /** Ends the message that was begun last. */
  void end() {
    setInt32(lengthAt, out.size() - lengthAt);
  }

  private Replies int16(int value) {
    out.writeByte(value >> 8);
    out.writeByte(value);
    return this;
  }

  private Replies int32(int value) {
    out.writeInt(Integer.reverseBytes(value));
    return this;
  }

  private void setInt32(int at, int value) {
    Bytes.setInt(out.array(), at, Integer.reverseBytes(value));
  }

  /** A zero, which an error may quote from bad input, would end the string early. */
  private Replies string(String text) {
    out.write(text.replace('\0', '?').getBytes(UTF_8));
    out.writeByte(0);
    return this;
  }
}
