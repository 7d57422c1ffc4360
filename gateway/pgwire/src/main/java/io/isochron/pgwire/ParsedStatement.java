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
 */
record ParsedStatement(
    Prepared prepared,
    int[] oids,
    AtomicReference<@Nullable List<ResultColumn>> told,
    AtomicBoolean unseen,
    Hold memory) {
  private static final int UNSPECIFIED = 0;
  private static final int UNKNOWN = 705;

  // A type of PostgreSQL's that no column has here, but a parameter may.
  private static final int NAME = 19;

  private static final int NAME_BYTES = 63;

  /** Where a parameter lies in its message. The length of NULL is -1. */
  private record Sent(byte[] body, int from, int length, boolean binary) {}

  static ParsedStatement of(Prepared prepared, boolean unnamed, int[] declared, Hold memory) {
    int[] oids = prepared.parameterTypes().stream().mapToInt(PgTypes::oid).toArray();
    for (int i = 0; i < Math.min(oids.length, declared.length); i++) {
      oids[i] = declaredType(declared[i]) == null ? oids[i] : declared[i];
    }
    return new ParsedStatement(
        prepared,
        oids,
        new AtomicReference<>(prepared.columns()),
        new AtomicBoolean(unnamed),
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

  /** Reads the rest of a Bind message, after the two names. */
  CompletableFuture<Portal> bind(Message message, Session session, Hold held) {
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
    FormatCodes resultFormats = FormatCodes.read(message);
    message.end();
    return prepared
        .boundTo(i -> read(sent[i], i, prepared, session))
        .thenApply(
            bound -> {
              Vector[] values = new Vector[count];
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
    DataType type = bound.parameterTypes().get(index);
    Vector value = type.newVector(1);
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
