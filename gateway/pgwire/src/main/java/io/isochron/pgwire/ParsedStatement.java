package io.isochron.pgwire;

import io.isochron.core.batch.Vector;
import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.MemoryBudget.Account.Hold;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.PgTypes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What a Parse message made.
 *
 * @param oids of the parameters: as the client declared them, or else as the statement has them
 * @param told the columns that the client last had described, for it or for a portal of it
 * @param unseen whether it is the unnamed statement, and has been neither described nor run. Its
 *     columns are then those that it has when it runs.
 * @param parse the body of that message, if it is the unnamed statement
 */
record ParsedStatement(
    Prepared prepared,
    int[] oids,
    AtomicReference<@Nullable List<ResultColumn>> told,
    AtomicBoolean unseen,
    byte @Nullable [] parse,
    Hold memory) {
  private static final int UNSPECIFIED = 0;
  private static final int UNKNOWN = 705;

  // A type of PostgreSQL's that no column has here, but a parameter may.
  private static final int NAME = 19;

  private static final int NAME_BYTES = 63;

  /** Where a parameter lies in its message. The length of NULL is -1. */
  private record Sent(byte[] body, int from, int length, boolean binary) {}

  static ParsedStatement of(
      Prepared prepared, byte @Nullable [] parse, int[] declared, Hold memory) {
    int[] oids = prepared.parameterTypes().stream().mapToInt(PgTypes::oid).toArray();
    for (int i = 0; i < Math.min(oids.length, declared.length); i++) {
      oids[i] = declaredType(declared[i]) == null ? oids[i] : declared[i];
    }
    return new ParsedStatement(
        prepared,
        oids,
        new AtomicReference<>(prepared.columns()),
        new AtomicBoolean(parse != null),
        parse,
        memory);
  }

  /**
   * The type that a client declared for a parameter, or null if it left that to the server. An enum
   * is left to its use too.
   */
  static @Nullable DataType declaredType(int oid) {
    DataType type = oid == NAME ? DataType.TEXT : PgTypes.fromOid(oid);
    if (type == null && oid != UNSPECIFIED && oid != UNKNOWN && oid < PgTypes.FIRST_ENUM_OID) {
      throw SqlState.NOT_SUPPORTED.error(
          "parameters of the type with OID "
              + Integer.toUnsignedString(oid)
              + " are not supported");
    }
    return type;
  }

  boolean isMadeAgainBy(Message message) {
    return Arrays.equals(parse, message.body());
  }

  private Sent[] readParameters(Message message) {
    FormatCodes formats = FormatCodes.read(message);
    int count = message.readShort();
    formats.requireFit(count, "parameters");
    if (count != oids.length) {
      throw SqlState.PROTOCOL_VIOLATION.error(
          "bind message supplies %d parameters, but the prepared statement requires %d"
              .formatted(count, oids.length));
    }
    Sent[] sent = new Sent[count];
    for (int i = 0; i < count; i++) {
      int length = message.readInt();
      int from = length == -1 ? -1 : message.skip(length);
      sent[i] = new Sent(message.body(), from, length, formats.isBinary(i));
    }
    return sent;
  }

  boolean mayRunTogether() {
    return prepared.mayRunTogether() && ResultColumn.describeAlike(prepared.columns(), told.get());
  }

  /**
   * Adds the parameters of a Bind to some vectors, and returns the formats of its result. Returns
   * null unless it binds this statement to the unnamed portal without an error.
   */
  @Nullable FormatCodes append(Message bind, String name, Session session, Vector[] values) {
    Message message = new Message(bind.type(), bind.body());
    try {
      if (!message.readString().isEmpty() || !message.readString().equals(name)) {
        return null;
      }
      Sent[] sent = readParameters(message);
      FormatCodes formats = FormatCodes.read(message);
      message.end();
      for (int i = 0; i < sent.length; i++) {
        var _ = read(sent[i], i, prepared, session, values[i]);
      }
      List<ResultColumn> columns = prepared.columns();
      return columns == null || formats.fit(columns.size()) ? formats : null;
    } catch (IsochronException _) {
      return null; // The message is read again in its turn, and refused then.
    }
  }

  /** A portal for a run that has been done with others. */
  Portal answered(Session.Step answer, FormatCodes formats, Hold held) {
    unseen.set(false);
    Portal portal =
        new Portal(answer, prepared.columns(), formats, this::noteTold, () -> false, held);
    portal.ranAhead = true;
    return portal;
  }

  /** Reads the rest of a Bind message, after the two names. */
  CompletableFuture<Portal> bind(Message message, Session session, Hold held) {
    Sent[] sent = readParameters(message);
    FormatCodes resultFormats = FormatCodes.read(message);
    message.end();
    return prepared
        .boundTo(i -> read(sent[i], i, prepared, session))
        .thenApply(
            bound -> {
              Vector[] values = new Vector[sent.length];
              Arrays.setAll(values, i -> read(sent[i], i, bound, session));
              return portal(bound, values, resultFormats, held);
            });
  }

  private Portal portal(Prepared bound, Vector[] values, FormatCodes formats, Hold held) {
    List<ResultColumn> columns = bound.columns();
    if (columns != null
        && !formats.fit(columns.size())
        && !ResultColumn.describeAlike(columns, told.get())) {
      throw Prepared.columnsChanged();
    }
    if (columns != null) {
      formats.requireFit(columns.size(), "result columns");
    }
    Session.Step step =
        () -> {
          if (unseen.getAndSet(false) && formats.fitAny()) {
            return bound.executeUndescribed(values);
          }
          if (!ResultColumn.describeAlike(columns, told.get())) {
            throw Prepared.columnsChanged();
          }
          return bound.execute(values);
        };
    Portal portal = new Portal(step, columns, formats, this::noteTold, unseen::get, held);
    portal.needsSync = bound::needsSync;
    portal.names = bound::noteNames;
    return portal;
  }

  private void noteTold(@Nullable List<ResultColumn> columns) {
    told.set(columns);
    unseen.set(false);
  }

  void describe(Replies replies) {
    replies.parameterDescription(oids);
    replies.rowDescription(prepared.columns(), FormatCodes.TEXT);
    noteTold(prepared.columns());
  }

  /** A parameter in the type that {@code bound} has for it. */
  private Vector read(Sent sent, int index, Prepared bound, Session session) {
    return read(sent, index, bound, session, bound.parameterTypes().get(index).newVector(1));
  }

  private Vector read(Sent sent, int index, Prepared bound, Session session, Vector value) {
    DataType type = bound.parameterTypes().get(index);
    if (sent.length == -1) {
      value.appendNull();
      return value;
    }
    if (sent.binary && PgTypes.oid(type) != PgTypes.oid(prepared.parameterTypes().get(index))) {
      throw SqlState.NOT_SUPPORTED.error(
          "parameter $%d is of type %s at this delta; declare its type, or send it as text"
              .formatted(index + 1, type));
    }
    int to = endOfValue(oids[index], sent.body, sent.from, sent.from + sent.length);
    try {
      session.format(type, sent.binary).parse(sent.body, sent.from, to, value);
    } catch (IsochronException e) {
      throw e.with(IsochronException.Field.CONTEXT, "portal parameter $" + (index + 1));
    }
    return value;
  }

  /** A {@code name} ends with the last letter that fits. */
  private static int endOfValue(int oid, byte[] bytes, int from, int to) {
    int end = oid == NAME ? Math.min(to, from + NAME_BYTES) : to;
    while (end > from && end < to && (bytes[end] & 0xC0) == 0x80) {
      end--;
    }
    return end;
  }
}
