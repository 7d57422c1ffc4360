package io.isochron.sql.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isochron.core.batch.LongVector;
import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.pgvalues.ValueFormats;
import io.isochron.sql.lex.Token;
import io.isochron.sql.lex.Tokens;
import io.isochron.sql.lex.TypeNames;
import io.isochron.sql.statement.SequenceClauses.Option;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads CREATE, ALTER and DROP SEQUENCE, and the same options of an identity column. */
final class SequenceStatements {
  private final Tokens tokens;
  private final Map<Option, OptionalLong> numbers = new EnumMap<>(Option.class);
  private @Nullable DataType type;
  private @Nullable Boolean cycles;
  private @Nullable List<String> ownedBy;
  private @Nullable TableName name;

  SequenceStatements(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Returns null, having taken nothing, if the statement is of another kind. */
  static @Nullable Statement read(Tokens tokens) {
    boolean temporary = TableStatements.acceptTemporary(tokens, "sequence", "create");
    if (temporary || tokens.accept("create", "sequence")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return new Statement.OfSequences(
          new SequenceStatement.CreateSequence(
              TableStatements.newName(tokens, temporary), ifNotExists, options(tokens, false)));
    }
    if (tokens.accept("alter", "sequence")) {
      return alter(tokens);
    }
    if (!tokens.accept("drop", "sequence")) {
      return null;
    }
    boolean ifExists = tokens.accept("if", "exists");
    return new Statement.OfSequences(
        new SequenceStatement.DropSequences(
            tokens.list(() -> Statements.tableName(tokens)),
            ifExists,
            TableStatements.cascade(tokens)));
  }

  private static Statement alter(Tokens tokens) {
    boolean ifExists = tokens.accept("if", "exists");
    TableName name = Statements.tableName(tokens);
    if (tokens.accept("owner", "to")) {
      return new Statement.SetOwner(name, ifExists, UserStatements.user(tokens));
    }
    if (tokens.atEnd() || tokens.at("set")) {
      throw tokens.atEnd()
          ? tokens.syntaxError()
          : tokens.unsupported("this form of ALTER SEQUENCE");
    }
    SequenceClauses clauses =
        tokens.accept("rename", "to")
            ? SequenceClauses.renaming(tokens.name())
            : options(tokens, false);
    return new Statement.OfSequences(new SequenceStatement.AlterSequence(name, ifExists, clauses));
  }

  /** Reads options up to the end of the statement, or of their parentheses. */
  static SequenceClauses options(Tokens tokens, boolean ofIdentity) {
    SequenceStatements reader = new SequenceStatements(tokens);
    while (!tokens.atEnd() && !tokens.at(")")) {
      if (ofIdentity && tokens.accept("sequence", "name")) {
        reader.name = once(reader.name, TableStatements.newName(tokens));
      } else {
        reader.option();
      }
    }
    return reader.clauses();
  }

  SequenceClauses clauses() {
    return new SequenceClauses(type, Map.copyOf(numbers), cycles, ownedBy, name);
  }

  void option() {
    if (tokens.accept("as")) {
      type = once(type, TypeNames.read(tokens));
    } else if (tokens.accept("cycle")) {
      cycles = once(cycles, true);
    } else if (tokens.accept("no", "cycle")) {
      cycles = once(cycles, false);
    } else if (tokens.accept("owned", "by")) {
      ownedBy = once(ownedBy, tokens.accept("none") ? List.of() : dottedName());
    } else if (tokens.accept("no", "minvalue")) {
      put(Option.MINVALUE, OptionalLong.empty());
    } else if (tokens.accept("no", "maxvalue")) {
      put(Option.MAXVALUE, OptionalLong.empty());
    } else {
      Option option =
          Stream.of(Option.values())
              .filter(it -> tokens.at(it.name().toLowerCase(Locale.ROOT)))
              .findFirst()
              .orElseThrow(tokens::syntaxError);
      tokens.next();
      boolean hasNumber =
          tokens.accept(option == Option.INCREMENT ? "by" : "with")
              || option != Option.RESTART
              || tokens.at("-")
              || tokens.peek().kind() == Token.Kind.NUMBER;
      put(option, hasNumber ? OptionalLong.of(number()) : OptionalLong.empty());
    }
  }

  private void put(Option option, OptionalLong number) {
    numbers.put(option, once(numbers.get(option), number));
  }

  private long number() {
    if (!tokens.at("-") && !tokens.at("+") && tokens.peek().kind() != Token.Kind.NUMBER) {
      throw tokens.syntaxError();
    }
    byte[] text = tokens.value().getBytes(UTF_8);
    LongVector value = new LongVector(1);
    ValueFormats.text(DataType.BIGINT, ZoneOffset.UTC).parse(text, 0, text.length, value);
    return value.get(0);
  }

  private List<String> dottedName() {
    List<String> parts = new ArrayList<>(List.of(tokens.name()));
    do {
      tokens.expect(".");
      parts.add(tokens.label());
    } while (tokens.at("."));
    return parts;
  }

  private static <T> T once(@Nullable Object earlier, T value) {
    if (earlier != null) {
      throw SqlState.SYNTAX_ERROR.error("conflicting or redundant options");
    }
    return value;
  }
}
