package io.isochron.gateway.change;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.isochron.catalog.Command;
import io.isochron.catalog.state.CatalogState;
import io.isochron.catalog.state.Right;
import io.isochron.catalog.state.Sequence;
import io.isochron.catalog.state.Table;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.ComputedDefault;
import io.isochron.core.schema.DataType;
import io.isochron.core.schema.KeyCodec;
import io.isochron.core.schema.StoredExpression;
import io.isochron.executor.plan.Types;
import io.isochron.gateway.read.ReadRules;
import io.isochron.gateway.read.VolatileCalls;
import io.isochron.gateway.session.SessionState;
import io.isochron.pgwire.Result;
import io.isochron.sql.statement.DefaultDefinition;
import io.isochron.sql.statement.SequenceClauses;
import io.isochron.sql.statement.SequenceClauses.Option;
import io.isochron.sql.statement.SequenceStatement;
import io.isochron.sql.statement.TableName;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * CREATE, ALTER and DROP SEQUENCE, and the sequences of serial and identity columns. They block.
 */
public final class SequenceDefinitions {
  /** The default of a serial or an identity column, which keeps its sequence by id. */
  static final String DRAW = "nextval('s'::regclass)";

  private SequenceDefinitions() {}

  public static Result run(SessionState session, SequenceStatement statement) {
    CatalogState state = session.fresh();
    Predicate<TableName> exists = name -> state.hasRelation(session.searchPath().find(state, name));
    return new Result.Completed(
        switch (statement) {
          case SequenceStatement.CreateSequence(
                  TableName name,
                  boolean ifNotExists,
                  SequenceClauses clauses) -> {
            String stored = session.searchPath().place(state, name);
            if (!ifNotExists || !IndexDefinitions.isTaken(state, stored)) {
              IndexDefinitions.requireNoIndex(state, stored);
              Definitions.submit(
                  session,
                  new Command.CreateSequence(
                      stored,
                      options(clauses, DataType.BIGINT, null),
                      owner(session, state, clauses.ownedBy())));
            }
            yield "CREATE SEQUENCE";
          }
          case SequenceStatement.AlterSequence(
                  TableName name,
                  boolean ifExists,
                  SequenceClauses clauses) -> {
            if (!ifExists || exists.test(name)) {
              alter(session, state, VolatileCalls.sequenceNamed(session, state, name), clauses);
            }
            yield "ALTER SEQUENCE";
          }
          case SequenceStatement.DropSequences(
                  List<TableName> names,
                  boolean ifExists,
                  boolean cascade) -> {
            if (cascade) {
              session.definitions().takeLabel(); // Defaults may go with them.
            }
            List<String> stored =
                names.stream()
                    .filter(name -> !ifExists || exists.test(name))
                    .map(name -> VolatileCalls.sequenceNamed(session, state, name).name())
                    .distinct()
                    .toList();
            if (!stored.isEmpty()) {
              Definitions.submit(session, new Command.DropSequences(stored, cascade));
              NamingStrings.afterDrop(session, state, cascade);
            }
            yield "DROP SEQUENCE";
          }
        });
  }

  static void alter(
      SessionState session, CatalogState state, Sequence old, SequenceClauses clauses) {
    Sequence.Options options = options(clauses, old.options().type(), old.options());
    OptionalLong restart = clauses.numbers().get(Option.RESTART);
    TableName renamed = clauses.name();
    String name =
        renamed == null
            ? old.name()
            : session
                .searchPath()
                .place(state, new TableName(state.access().schemaOf(old.name()), renamed.name()));
    if (renamed != null) {
      session.rights(state).require(Right.OWNER, old.securable());
      IndexDefinitions.requireFree(state, name);
    }
    Sequence.Owner owner = old.ownedBy();
    if (clauses.ownedBy() != null) {
      if (owner != null && isIdentity(state, owner, old)) {
        throw SqlState.NOT_SUPPORTED.error("cannot change ownership of identity sequence");
      }
      owner = owner(session, state, clauses.ownedBy());
    }
    Long next = restart == null ? null : restart.orElse(options.start());
    Definitions.submit(session, new Command.AlterSequence(old, name, options, owner, next));
    NamingStrings.follow(session, old.name(), name);
  }

  private static boolean isIdentity(CatalogState state, Sequence.Owner owner, Sequence sequence) {
    ComputedDefault computed =
        requireNonNull(state.tables().get(owner.table())).schema().defaults().get(owner.column());
    return computed != null && computed.isIdentity() && computed.uses(sequence.id());
  }

  /** Creates the sequence of a column, and returns the default that draws on it. */
  static ComputedDefault createFor(
      HeldTable held, Column column, DefaultDefinition.Numbered given) {
    if (!Types.isInteger(column.type().kind())) {
      throw SqlState.INVALID_PARAMETER.error(
          "identity column type must be smallint, integer, or bigint");
    } else if (given.sequence().type() != null) {
      throw SqlState.SYNTAX_ERROR.error("conflicting or redundant options");
    }
    TableName name = given.sequence().name();
    String stored =
        held.beside(name != null ? name.name() : held.freeName(List.of(column.name()), "seq"));
    held.submit(
        new Command.CreateSequence(
            stored,
            options(given.sequence(), column.type(), null),
            new Sequence.Owner(held.table().id(), column.id())));
    int id = requireNonNull(held.state().sequences().byName().get(stored)).id();
    StoredExpression next = new StoredExpression(DRAW, "UTC", Map.of(), Map.of("s", id));
    return new ComputedDefault(next, given.identity());
  }

  private static Sequence.@Nullable Owner owner(
      SessionState session, CatalogState state, @Nullable List<String> column) {
    if (column == null || column.isEmpty()) {
      return null;
    }
    Table table =
        ReadRules.toDefine(session, state, TableName.of(column.subList(0, column.size() - 1)));
    session.rights(state).require(Right.OWNER, table);
    return new Sequence.Owner(table.id(), table.column(column.getLast()).id());
  }

  /** Fills in what the clauses do not say, from the old options or else as PostgreSQL does. */
  private static Sequence.Options options(
      SequenceClauses clauses, DataType usualType, Sequence.@Nullable Options old) {
    DataType type = requireNonNullElse(clauses.type(), usualType);
    long most = greatest(type);
    long increment = number(clauses, Option.INCREMENT, old == null ? 1 : old.increment(), 1);
    long usualMin = increment > 0 ? 1 : -most - 1;
    long usualMax = increment > 0 ? most : -1;
    // A bound that was its type's moves with the type.
    long oldMost = greatest(usualType);
    long min =
        number(
            clauses,
            Option.MINVALUE,
            old == null ? usualMin : old.min() == -oldMost - 1 ? -most - 1 : old.min(),
            usualMin);
    long max =
        number(
            clauses,
            Option.MAXVALUE,
            old == null ? usualMax : old.max() == oldMost ? most : old.max(),
            usualMax);
    long start =
        number(clauses, Option.START, old != null ? old.start() : increment > 0 ? min : max, 0);
    long cache = number(clauses, Option.CACHE, old == null ? 1 : old.cache(), 1);
    require(increment != 0, "INCREMENT must not be zero");
    require(
        max <= most && min >= -most - 1,
        "MINVALUE or MAXVALUE is out of range for sequence data type " + type);
    require(min < max, "MINVALUE (%d) must be less than MAXVALUE (%d)".formatted(min, max));
    require(
        start >= min, "START value (%d) cannot be less than MINVALUE (%d)".formatted(start, min));
    require(
        start <= max,
        "START value (%d) cannot be greater than MAXVALUE (%d)".formatted(start, max));
    require(cache > 0, "CACHE (%d) must be greater than zero".formatted(cache));
    boolean cycles = requireNonNullElse(clauses.cycles(), old != null && old.cycles());
    return new Sequence.Options(type, start, increment, min, max, cache, cycles);
  }

  private static long number(SequenceClauses clauses, Option option, long ifUnsaid, long ifEmpty) {
    return clauses.numbers().getOrDefault(option, OptionalLong.of(ifUnsaid)).orElse(ifEmpty);
  }

  private static long greatest(DataType type) {
    require(Types.isInteger(type.kind()), "sequence type must be smallint, integer, or bigint");
    return Long.MAX_VALUE >> Byte.SIZE * (Long.BYTES - KeyCodec.width(type));
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw SqlState.INVALID_PARAMETER.error(message);
    }
  }
}
