package io.isochron.gateway.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Rights;
import io.isochron.catalog.state.Securable;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.LongVector;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.Bytes;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.executor.rows.Rows;
import io.isochron.gateway.session.SessionState;
import io.isochron.sql.VolatileFunction;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.statement.Source;
import io.isochron.sql.statement.Statement;
import io.isochron.sql.statement.TableName;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link VolatileFunction}s. Thread-safe; those of sequences block.
 *
 * @param named the sequence that the call's name meant as its statement began, if known
 */
public record VolatileCalls(SessionState session, @Nullable Sequence named) {
  private static final SecureRandom UNGUESSABLE = new SecureRandom();
  private static final int UUID_BYTES = 16;

  /** The sequence that a literal names, as {@code regclass} reads it. */
  public static Sequence sequenceNamed(SessionState session, CatalogState state, String literal) {
    return sequenceNamed(session, state, nameIn(literal));
  }

  static TableName nameIn(String literal) {
    Tokens tokens = new Source(literal, 0).tokens();
    List<String> parts = new ArrayList<>();
    do {
      parts.add(tokens.label());
    } while (tokens.accept("."));
    tokens.expect(Token.Kind.END);
    return TableName.of(parts);
  }

  public static Sequence sequenceNamed(SessionState session, CatalogState state, TableName name) {
    String stored = session.searchPath().find(state, name);
    Sequence sequence = state.sequences().byName().get(stored);
    if (sequence == null) {
      throw state.hasRelation(stored)
          ? SqlState.WRONG_OBJECT_TYPE.error("\"%s\" is not a sequence".formatted(name))
          : ReadRules.undefined(name.toString());
    }
    return sequence;
  }

  /** {@code pg_get_serial_sequence}. */
  static @Nullable String serialSequence(SessionState session, String table, String column) {
    CatalogState state = session.fresh();
    Table owner = ReadRules.toDefine(session, state, nameIn(table));
    if (!session.rights(state).sees(owner)) {
      session.rights(state).require(Right.SELECT, owner);
    }
    return state
        .sequences()
        .ownedBy(owner.id(), owner.column(column).id())
        .map(
            it ->
                Statement.identifier(state.access().schemaOf(it.name()))
                    + "."
                    + Statement.identifier(state.access().bareName(it.name())))
        .orElse(null);
  }

  Vector answer(VolatileFunction function, Rows in) {
    Scheduler scheduler = session.cluster().scheduler();
    return switch (function) {
      case NEXTVAL -> next((BytesVector) in.column(0));
      case CURRVAL ->
          each(
              in,
              row ->
                  session
                      .sequences()
                      .current(find(session.fresh(), name(in, row), Right.USAGE, Right.SELECT)));
      case SETVAL -> each(in, row -> set(in, row));
      case LASTVAL -> each(in, _ -> last());
      case RANDOM -> each(in, _ -> Double.doubleToLongBits(scheduler.random().nextDouble()));
      case CLOCK_TIMESTAMP -> each(in, _ -> micros());
      case GEN_RANDOM_UUID -> randomUuids(in.count());
      case SYS_NEW_ROW -> rowIds(in.count());
    };
  }

  private long last() {
    String name = VolatileFunction.BY_ID + session.sequences().last().id();
    return session
        .sequences()
        .current(find(session.freshForStatement(), name, Right.USAGE, Right.SELECT));
  }

  private long micros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, session.cluster().scheduler().now());
  }

  private static LongVector each(Rows in, IntToLongFunction function) {
    LongVector values = new LongVector(in.count());
    for (int row = 0; row < in.count(); row++) {
      int at = row;
      if (Stream.of(in.columns()).anyMatch(it -> it.isNull(at))) {
        values.appendNull();
      } else {
        values.append(function.applyAsLong(row));
      }
    }
    return values;
  }

  private static String name(Rows in, int row) {
    return new String(((BytesVector) in.column(0)).get(row), UTF_8);
  }

  /** Each run of one name takes its numbers at once. */
  private LongVector next(BytesVector names) {
    LongVector numbers = new LongVector(names.size());
    for (int first = 0; first < names.size(); first = numbers.size()) {
      if (names.isNull(first)) {
        numbers.appendNull();
        continue;
      }
      int end = first + 1;
      while (end < names.size() && !names.isNull(end) && names.compare(end, names, first) == 0) {
        end++;
      }
      String name = new String(names.get(first), UTF_8);
      session.sequences().fill(numbers, end, state -> find(state, name, Right.USAGE, Right.UPDATE));
    }
    return numbers;
  }

  private long set(Rows in, int row) {
    long value = ((LongVector) in.column(1)).get(row);
    boolean isCalled = ((LongVector) in.column(2)).get(row) != 0;
    session
        .sequences()
        .set(value, isCalled, state -> find(state, name(in, row), Right.UPDATE, Right.UPDATE));
    return value;
  }

  /**
   * Refuses unless the user has either right. Whoever may insert into a table has USAGE of its own.
   */
  private Sequence find(CatalogState state, String name, Right needed, Right orElse) {
    boolean isOfDefault = name.startsWith(VolatileFunction.BY_ID);
    Sequence sequence =
        isOfDefault
            ? state.sequences().byName().values().stream()
                .filter(it -> name.equals(VolatileFunction.BY_ID + it.id()))
                .findAny()
                .orElseThrow(() -> ReadRules.undefined(name))
            : stillNamed(state).orElseGet(() -> sequenceNamed(session, state, name));
    Rights rights = session.rights(state);
    if (!rights.has(orElse, sequence.securable())
        && !(needed == Right.USAGE
            && (mayInsertWith(sequence, rights)
                || isOfDefault && mayUpdateIdentity(state, sequence, rights)))) {
      rights.require(needed, sequence.securable());
    }
    return sequence;
  }

  private Optional<Sequence> stillNamed(CatalogState state) {
    return Optional.ofNullable(named)
        .flatMap(
            then ->
                Optional.ofNullable(state.sequences().byName().get(then.name()))
                    .filter(it -> it.id() == then.id())
                    .or(() -> state.sequences().find(then.id())));
  }

  private static boolean mayInsertWith(Sequence sequence, Rights rights) {
    Sequence.Owner owner = sequence.ownedBy();
    return owner != null && rights.has(Right.INSERT, Securable.table(owner.table()));
  }

  private static boolean mayUpdateIdentity(CatalogState state, Sequence sequence, Rights rights) {
    Sequence.Owner owner = sequence.ownedBy();
    return owner != null
        && rights.has(Right.UPDATE, Securable.table(owner.table()))
        && Optional.ofNullable(state.tables().get(owner.table()))
            .map(it -> it.schema().defaults().get(owner.column()))
            .filter(ComputedDefault::isIdentity)
            .isPresent();
  }

  /** Of version 4. */
  private static BytesVector randomUuids(int count) {
    byte[] bytes = new byte[count * UUID_BYTES];
    UNGUESSABLE.nextBytes(bytes);
    BytesVector ids = new BytesVector(count);
    for (int at = 0; at < bytes.length; at += UUID_BYTES) {
      bytes[at + 6] = (byte) (bytes[at + 6] & 0x0F | 0x40);
      bytes[at + 8] = (byte) (bytes[at + 8] & 0x3F | 0x80);
      ids.append(bytes, at, UUID_BYTES);
    }
    return ids;
  }

  /**
   * The time, and a count from a random start. So a batch's keys ascend and pack well, and
   * another's can equal them only if it has the same microsecond and all but the same 63 random
   * bits.
   */
  private BytesVector rowIds(int count) {
    long first = session.cluster().scheduler().random().nextLong() >>> 1;
    byte[] id = new byte[UUID_BYTES];
    Bytes.setBigEndian(id, 0, micros());
    BytesVector ids = new BytesVector(count);
    for (int row = 0; row < count; row++) {
      Bytes.setBigEndian(id, Long.BYTES, first + row);
      ids.append(id);
    }
    return ids;
  }
}
